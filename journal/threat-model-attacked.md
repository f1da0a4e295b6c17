# An attack on the threat model

Somebody who wrote none of the fixes went through [the threat model](../docs/operating/threat-model.md) at 82d8948, in about a quarter of an hour on a busy host.
**Not every line holds, and many had no new attack.** Every test case that it names was run again, and passed. The fuzzers were not run.
The line about the status, and etcd's password, were attacked again at 60c4de4. The three broken lines are still broken.

- *Held* means that the line also bore the attack that is named, with real processes unless it says otherwise. A *reproducer* is the script that broke the line at c223497.
- *Tests only* means that its own tests passed, and nothing else was tried.

## Since c223497

No line of a table was taken out or weakened, and no more is trusted. The line about reading the status has lost its conditions. The known limits have gained four entries, each for an open bug or an old setting:
an application that forces switchovers, a flood of `hitless exec`, an old arbiter's key file, and etcd without TLS. The first takes something from a line of the tables.
The last now needs `password_in_clear`: a file of c223497 without it was refused by `check` and by `drain`.

## A stranger on the peers' network

The *flood* was 54,000 packets in 6 s at both machines. Half were INITs from 40 forged addresses. Half were chunks of 14 types with a live association's address and ports, and a wrong tag.

| it cannot | verdict |
| --- | --- |
| make us keep state for an INIT | held: the flood, in which the primary grew by 1.6 MB |
| get past `allow` | held: an address just beside those listed |
| touch an association | held: the flood. ICMP by tests only |
| move a peer's UDP port | held: the flood came from random ports |
| make a cut-off machine seem healthy, or force a switchover | held: the rogue drill with a new seed, at 20 Mbit/s in place of 6 |
| use up a peer's share | held: in the flood, the forged peer's slowest echo took 70 ms |
| hold up associations | held: the same |
| hold up another address's handshakes | held: an association opened in the flood |
| fill the link or the log | held for the log: the flood, during which it grew by 13 lines. The link by tests only |
| keep the mate or an application out | held: the reproducer, and junk on each TCP port |
| draw answers by multicast | tests only |
| reach the admin port by routing | held: also with the mate's address as the source |

## A hostile peer

| it cannot | verdict |
| --- | --- |
| crash the gateway | held: 4,000 new seeds of the hostile peers, and faults planted in a dial and in a restart, all in the engine alone. [A memory error would still take both machines](bug-one-packet-crashes-both.md) |
| end another's association by feigning an old WAL | tests only |
| exceed an association's bounds | tests only |
| buy unbounded work | tests only |
| take more than its share | **broken** for the application's queue: [the others wait behind it](bug-one-peer-takes-more-than-its-share.md). Held for the loop: that rogue drill |
| try that unnoticed | tests only |
| take all the associations | tests only |
| take all of `receive_memory` | tests only |
| take all of `send_memory` | **broken** [where the application's library does not keep the limit](bug-one-application-locks-out-another.md), for that application's part |
| lock out another by naming its address | tests only |
| take another's association or address | held: a bystander lived through those 4,000 seeds |
| have DATA sent to an address that is not its own | tests only |
| keep a broken primary in its role | tests only |
| have more than one vote | tests only. But with adoption [its one vote forces a switchover](bug-one-peer-passes-for-many.md) |
| keep a cut-off machine in service | tests only |
| come back once it is blocked | held: it dialled again after the primary was killed |
| read the status on a shared interface | held: a caller outside `monitors`; without them, one in the service's subnet and one behind a router. One in a subnet that is only for management still can, as the known limits say |
| stop the echo examples | tests only |

## Someone on the link or the management network

| it cannot | verdict |
| --- | --- |
| read the log | tests only |
| change the log | tests only |
| make a node hold more datagrams | tests only |
| join, or keep the mate from joining | held: a follower with the arbiter's key, and junk on the link's port |
| forge or reflect a heartbeat | held against 9,000 random datagrams; otherwise tests only |
| delay a takeover by replay | tests only |
| have an earlier process's heartbeat believed | held: the reproducer |
| give a command, or repeat one | held: the reproducer, the arbiter's key, and nine paths without a signature, by TCP and by the Unix socket |
| have a command signed, or move one | held: the reproducer, with `doctor` and with `reload` |
| crash the admin port | held against 100 connections of junk; otherwise tests only |
| keep the admin port busy | tests only |

## Another pair

| it cannot | verdict |
| --- | --- |
| be taken for the mate | tests only |
| change this pair's record | tests only |

## An application

| it cannot | verdict |
| --- | --- |
| attach as another over TCP | tests only |
| send on, or close, another's association | tests only: the library refused the attempt before it reached the gateway |
| end a lineage that others use | held: the reproducer, in both its forms |
| attach as another over the Unix socket | held: one application's `user` gave another's name |
| go on with a replaced key | held: the reproducer |
| use up another's send memory or connections | held: both reproducers |
| keep the role moving | **broken** in part: it [still forces switchovers](bug-one-application-moves-the-role.md), ever more rarely |
| hang the gateway by what it encloses | tests only |
| change anything with a malformed frame | tests only |

## A local user without a key

| it cannot | verdict |
| --- | --- |
| hang `hitless exec`, or use up its descriptors | held: the reproducer, in its three forms. [A flood can delay it](bug-local-users.md) |
| have bird announce the addresses | held: the reproducer |
| attach as an application whose `user` it is not | held: a member of the socket's group, also as root of its own user namespace. But spares.md [gave that group the keys](bug-local-users.md), which is mended |
| read a capture | held: it was written over a file that all could read |

What is trusted, and the known limits, were only read.
