# The bugs that the documents admitted

At c223497 the documents, the journal and the commit messages admitted these 127 faults and limits. Each row says where it ends.

- **B12:** it is part of that bug of the review. The entry that has `Review: B12` says whether that is mended: `grep -l 'Review:.*B12\b' journal/bug-*.md`.
- **Impossible,** or **no promise** is broken: the reason follows. These are arguments, and no fix was tried.
- **Open,** or **mended:** it belongs to no bug of the review, and has an entry and a test of its own.

## Confirmed data is lost

| | what happens | where it ends |
| --- | --- | --- |
| L1 | Both machines die, and take what was unread. | B9 |
| L2 | The standby fails, and then the primary with its disk. | Impossible: no copy is left. The application is told |
| L3 | After an old WAL the only instance is deposed, and a send vanishes. | B30 |
| L4 | A paused primary removes its WAL on waking. | B79: [the checker's fault](bug-restored-record-in-the-simulator.md) |
| L5 | An old WAL's spool is called exact. | B11 |
| L6 | An association that an old WAL forgot is lost untold. | B11 |
| L7 | A commit that it forgot is undone untold. | B11 |
| L8 | After 16 bare SHUTDOWNs a TSN is used again. | B11 |
| L9 | With `wal.optional`, a crash after a bad disk loses messages. | No promise: the operator asks for just that |
| L10 | A slow disk is given up with no alert. | B9 |
| L11 | SIGTERM loses a spool that is only in memory. | B3 |
| L12 | The 33rd abandoned catch-up frees a partial copy. | B12 |
| L13 | An old copy is freed before a commit is synced. | B12 |
| L14 | A message that is split between two copies is in neither spool. | B12 |
| L15 | A lone primary that is cut off SACKs on after its lineage has ended, and may then lose its disk. | Impossible. Its memory and its disk are the only copies, as in L2. It cannot tell its isolation from the loss of its mate and the arbiter, in which it must go on, and the application has had `Lost` |
| L16 | A crash while the WAL fills ends the associations. | No promise: it takes two failures, and the messages are spooled |
| L17 | After a total loss a new instance cannot list its predecessor's sends. | Impossible: every copy of the list is gone. It gets `fresh` |
| L18 | A bit that flips in a held payload is delivered. | No promise: the promises are about machines that stop, and a bit can flip before any checksum is taken, or in the code. The machines need ECC memory, and deployment.md says so |
| L19 | Under `hitless exec`, last reads and writes die with the program or its machine. | B47 |
| L20 | A program that sleeps for 30 ms is taken to have finished. | B47 |
| L21 | A Diameter relay loses the answers in flight. | No promise: the table of requests is the program's own |
| L22 | A write fails after the end of file, untold. | B47 |
| L23 | A worker's plain send is lost when another comes. | B30 |
| L24 | A library from before d92880b can have a request acknowledged in vain. | No promise: no release has such a library. That of 1.0.0 has the fix, and that of 0.1.0 speaks an earlier protocol, which is refused |
| L25 | A WAL without its last entries passes for whole. | B10 |
| L26 | A late packet defeats the probation. | B11 |

## Wrong answers

| | what happens | where it ends |
| --- | --- | --- |
| W1, W2 | After an old WAL, `maybe_seen` is missing. | B11 |
| W3 | After an old WAL and a lost ABORT, a send listed as never sent arrives. | [Mended](bug-never-sent-is-revived.md): its outcome is called unknown |
| W4 | A spool that is not exact repeats what was committed. | B35, where it can be known. The rest is flagged, and has the same name |
| W5 | A deposed owner reads on in a spool. | Impossible: it may be paused with the messages in hand |
| W6 | Both twins keep a commit that was open; a spool's checkpoint never took effect. | Impossible for the first: no gateway has that commit. B35 for the second |
| W7 | A single gateway whose WAL was put back serves an ended lineage. | Impossible: it has no other witness |
| W8 | `Down` says that messages may be missing, and none are. | No promise: it says "may" |
| W9 | A close that the peer gave up is reported as graceful. | Impossible: the packets are the same, and all was acknowledged |
| W10 to W15, W17 | "Protected" is said of a port that is broken, lossy, forgotten or not probed. | B61 |
| W16 | A removed fence is no flaw. | B59 |
| W18 | "Protected" is said for a second after the arbiter was wiped. | Impossible to know before the next read. With the record and the primary both gone, the standby cannot know that it was not dropped, and two failures excuse the restart |
| W19 | "Unprotected" is said of a sound pair. | No promise: it errs on the safe side |
| W20 | `status` trusts routes that the router may have refused. | [Partly mended](bug-routes-taken-on-trust.md) |
| W21 | A stock Linux peer is shown as exposed, and a truly exposed one late. | Impossible for the first: a peer's timers cannot be seen. The second is [mended](bug-exposed-too-late.md) |
| W22 | `PathChanged` is missing, and `Answered` goes to the wrong worker. | No promise: the guide says both |
| W23 | A spare is named for two sides. | [Open](bug-spare-claims-in-vain.md) |
| W24 | The role hook misses a short role, or a kill. | The first is [mended](bug-hook-misses-a-short-role.md). No promise for the second: `stopped` follows only an orderly stop |
| W25 | A duplicated COOKIE ECHO reopens a dial that we aborted. | No promise: nothing was accepted on it |
| W26 | An arbiter that is restored without `--new-identity` is believed. | B11 |

## An association ends, or service stops

| | what happens | where it ends |
| --- | --- | --- |
| E1, E2 | Load, or one large message, costs the standby. | B69 |
| E3 | Without `link.fallback`, a log that stands still costs the standby, and the primary then dies. | No promise: the link and the primary may cause a reported restart |
| E4 | A host that stops for 20 ms causes a needless takeover. | Impossible: slow cannot be told from dead. It is hitless |
| E5 | usrsctp aborts its own close at a takeover. | B64 |
| E6 | An association that opened during one fault is aborted at the next. | B71 |
| E7 | A way that drops large packets ends in an ABORT. | B68 |
| E8 | A dial whose answers are all lost ends in an ABORT. | No promise: RFC 9260, 5.1 prescribes it, and the application never had it |
| E9 | With several cuts of one machine the wrong node wins: with no known peer, a firewall on port 9, or distant peers. | [Partly mended](bug-wrong-node-wins.md) |
| E10 | The arbiter and then the primary: traffic stops. | Impossible: a standby in failsafe mode cannot know that it has everything |
| E11 | The arbiter and the standby within a second: traffic stops. | Impossible: the primary cannot tell that from being deposed |
| E12, E13 | A full disk keeps spools from being read, and spools can fill it. | B14 |
| E14 | The library waits for ever for a machine's spool. | B37 |
| E15 to E17 | A repeated COOKIE ECHO gets no answer; a peer with an old association stays silent. | B72 |
| E18 | A peer that has forgotten its last chunks never sends them. | Impossible: a hole that nothing follows cannot be seen. They were not SACKed |
| E19 | A late Stale Cookie error leaves an association half open. | No promise: RFC 9260, 5.2.4 C, and it is reported |
| E20 | The library ends a lineage that was revived. | No promise: it takes three faults, and is reported |
| E21, E22 | A site that goes dark slowly, or a slow election of etcd's, costs associations. | No promise at the default timers: a site is many machines. deployment.md has the settings |
| E23 | With spares, two nodes that hear nobody meet again only through the arbiter. | No promise: two failures, and nothing is lost |
| E24 | A spare whose gateway cannot start keeps a good one out. | [Open](bug-spare-claims-in-vain.md) |
| E25 | Slow BGP, or a link of 75 ms, never becomes protected. | No promise: the pair says so |
| E26 | A second machine with a live node's addresses may cause a takeover. | Impossible to prevent from here. It is hitless |
| E27 | An INIT between the same ports is refused; an address taken out of `service` strands its associations. | No promise for the first. B57 for the second |
| E28 | Fragmented memory, or two copies, can pass the stated limit. | [Open](bug-fragmented-memory.md) |
| E29 | A successor freeDiameterd looks restarted, and may reject data. | B47 |
| E30 | Without the fence a woken primary sends one old batch. | Impossible in user space. To the peer they are duplicates |
| E31 | A lone primary that wakes claims its successor's addresses. | B8 |

## Stalls over 3 s

| | what happens | where it ends |
| --- | --- | --- |
| S1, S3, S18 | A peer with factory timers waits a minute without adoption, and nothing warns of it. | B67 |
| S2, S9 | It waits when a whole signaling network fails. | No promise: that is no machine's failure |
| S4 | A peer that lately found the survivor dead waits 3 to 27 s. | B67: only adoption moves it |
| S5 | A peer that also loses a packet on the live path waits up to 9 s. | B67: only adoption spares it the second timeout |
| S6 | usrsctp after a slow handshake, or Linux that has sent nothing, waits for its first timeout. | Impossible without shadowing: it is the peer's timer. B71 has the first |
| S7, S8 | A lossy port, or one lost peer, stalls for over 3 s even with adoption. | B68 |
| S10, S15 | A small window waits for each commit; a woken primary spoils round trips. | B73 |
| S11 | Back-pressure's estimate runs low. | B69 |
| S12 | A saturated machine stalls for minutes. | B74 |
| S13 | 128,000 associations stall for 3.1 to 7.7 s. | No promise: the rated load is 2,000 |
| S14 | A stopped reader's backlog takes seconds to drain. | No promise: that wait is the reader's own |
| S16 | An uplink that fails before BFD is up takes 3 s. | [Open](bug-routes-taken-on-trust.md) |
| S17 | A successor freeDiameterd waits up to 4 s of its own accord. | No promise: it is the program's failure and timer. B80 has its test |
| S19 | A stock peer waited 3.1 s at a standby's trial. | B68 |

## Security

| | what happens | where it ends |
| --- | --- | --- |
| X1 | A packet that crashes the primary crashes the survivor. | B16 |
| X2 | After a resumption one peer can end every association. | B17 |
| X3 | One peer can fill a slow application or link. | B23 |
| X4 | One peer can keep the pair unprotected. | B22 |
| X5 | Forged INITs crowd out honest handshakes. | Impossible here: they look the same. It takes a firewall |
| X6 | One packet can cost several milliseconds. | No promise: its sender is charged for it |
| X7 | The Unix socket attaches as any application. | B25 |
| X8 | Peers may be able to read the status. | B28 |
| X9 | Only the library limits a peer's `send_memory`. | B24 |
| X10 | `packet_rings` passes by the firewall. | No promise: it is off, and says so. B26 has its reload |
| X11 | Blocks end with the lineage, and maintenance with the disk. | No promise: operations.md says so of blocks, and promises maintenance through restarts and reboots, but not on a new disk |

## Seen, and never traced

| | what was seen | where it ends |
| --- | --- | --- |
| U1, U2 | On a starved host, messages had not arrived, and a peer aborted. | B74; B80 for [the drill's impatience](bug-drills-that-could-not-fail.md) |
| U3 | `drills/etcd` had no takeover. | B55 |
| U4 | A peer waited 6.8 s when the standby lost its way to it. | B68 |
| U5 to U9 | Stalls in `many-associations`, `workers`, `lossy-link`, `two-sites` and on busy cores. | B76 |
| U10 | A run at 500,000 messages/s fell a second behind. | No promise: that is speed, far above the rated load |
| U11 | Three workloads missed their own limits, by up to 0.2 s. | No promise: all were within 3 s |
| U12, U14 | Failures of seeds, and five missed sends, that ceased before they were traced. | Nothing is left to trace: they were of the salvage that the spool replaced. The simulator still draws those faults, and 3,500 new `rollback` seeds pass. That is no proof |
| U13 | A dropped standby had not caught up after 52 s. | Nothing is left to trace, and its likely causes were mended. `sim.rejoins_by_difference` and the drills' `redundant_s` would show it again. That is no proof |
