# The outside tests of 3.1.0

Three tests tried 11088ba9 from outside, and more then tried the fixes of what those had found. Models that wrote none of the code made them, on a host whose load was mostly 70 to 170.
Each find has its `bug-*.md`, and the scripts are in `tests/outside/`. This file has what found nothing, and what was not tried.

| test | of | finds | caused by a recent change |
| --- | --- | --- | --- |
| the core at its limits (`peak`) | 11088ba9 | 3, all of which ended healthy calls | one, by the pacing of filled holes |
| the record and the operator's tools (`record`) | 11088ba9 | 5, of which 3 repeated messages | two, by the parked copies |
| the connectors (`connect`) | 11088ba9 | 15, of which 5 lost messages, 2 misdirected and 1 repeated them | one |
| the connectors' fixes (`succession`) | 6158f817 and later | 4, of which 1 lost messages | three |
| the libraries' fixes (`copies`) | 7f17aaa0, df6ae19a | 7, of which 2 lost sends | two |
| the engine's and the verdict's fixes (`limits2`) | up to cb50a7e5 | 4 | one, and a new way to an old bug |
| the second fixes of the libraries, `hitless exec` and the proxy (`last`) | c67ee864 | 7, of which 2 lost sends | one |

So seven of the 22 finds in the fixes were the fixes' own. The fixes of the last two tests' finds have had no tester.

## The record at 11088ba9

No run lost a SACKed message or an accepted send while the disks were intact. The load was light, on four cores.

| set | runs | faults | SACKed messages | result |
| --- | --- | --- | --- | --- |
| `storms/storm.py`, with the operator's commands | 39 | 651 | 372,063 | 36 clean. One showed record-1, one a batch in hand, and in one the harness never restarted a renamed primary. |
| `core/kit/play.py`, single faults | 17 | 174 | 742,402 | two waits of 3.8 and 4.7 s under packet loss; one untraced message from a peer that was being killed |
| the same, two faults | 6 | 36 | 98,486 | one failed graceful close, with both processes killed |
| the same, storms | 11 | 23 storms | 221,388 | clean |
| `overlap.py --wipes`, begun on 3.0.0 | 6 | 157 | 91,033 | nothing lost or repeated; four left a spool of parked copies |
| `run.py` | 37 | 313 | 4,103,853 | **11 failed** |

Seven of those 11 ran four sites on four cores, and **associations ended in three,** untraced. `spares`, `upgrade` and `old-arbiter` then passed with another seed and two sites. `roll` and `upgrade-spool` never passed, since etcd or the old gateway did not answer in time. `put-back` twice left an empty `damaged` spool, which is a known issue.

The finds broke P2, P14, P37, P41, P54, P55, P159, P180 and P195. The rated load, `hitless exec`, the proxy, the networks and security were not part of that record.

## What else found nothing

- A roll from 3.0.0 at 240,000 messages/s, and 150,000 associations through three faults.
- 62 rounds of faults and commands on a pool with Linux's SCTP, and 28 of blackouts. A pool's roll from 3.0.0.
- Kamailio, with 14,874 requests through 32 restarts and kills.
- 19 of 20 storms after the libraries' fixes, with 3.0.0's library and mixed pairs too. The other led to copies-5.
- 44 faults while messages behind a filled hole were owed, 80 mixed faults mostly behind stateful firewalls, and 90 rounds of ends amid a snapshot. One of those rounds stopped since `/metrics` did not answer, which is untraced.
- 20,000 fresh seeds of the simulator's class `proxy`, at 6158f817.

## Not tried

IPv6, NATs and steering hooks. freeDiameterd, Go, Java and Erlang. Rolls of `hitless exec` itself, and its credit under load. Spools made from a copy with blanks or owed messages. The refusal of handshakes. Two filling WALs, and unreadable blocks.

## Leads

**The limits.** A switchover drops the ABORTs and last packets of closes that wait for the pace. `block`, `reset` and an absent application end associations outside it. A fault in the reassembler can strike again while its association closes.
A firewall in front of each machine may drop the pair's packets after an address has moved. `dead_workers_lock_out.py` failed once on a very full host.

**The libraries.** With `auto_commit`, a late notice's copy is withdrawn when it is taken, and not at the next `Receive`. Two libraries that park one notice replace each other's copy. 200,000 notices held live messages up for 4.1 s.

**The proxy.** A late notice of an association that it does not know is listed without its peer. A fed Diameter request keeps older ones from expiring. After a rejected replay, waiting messages are listed ahead of owed ones.
Messages in flight when a Linux backend calls `close` may be discarded and not listed. A peer that redials while one leg of its backend hangs waits without limit. A pool's spool without messages fails `spool export | mailbox import`.

**`hitless exec`.** With gateways of 3.0.0, withheld answers are in no export until the successor has read something. Items that are both in the local file and in the list may come back after they were fed.

**The commands.** A rename of the nodes by rolling restarts parts the machines until the second, and the commands fail meanwhile. `feed --all` succeeds while a part of the list is in a spool. `status` says that the standby "does not reach the peers" when it misses one.
