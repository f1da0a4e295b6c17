# The outside tests of 3.0.0, and of its mends

Three tests tried version 3.0.0 (a88c4fc7) from outside, and five more tried the changes made since. Each find has its own `bug-*.md` or its row in the known issues, and the scripts are in `tests/outside/`.
This file keeps the verdict on each promise, and the leads that nobody has shown. Both are as they were written at the commit named, so some have been mended since.
P, C, N, L and K numbers are those of the lists of promises, limits and known bugs that the tests were given, and are not those of `tests/promises/promises.md`.

## Verdicts at a88c4fc7

The record is what the peers, the applications and a capture have logged. `tests/outside/core/kit/play.py ROOT OUT SEED KIND` makes it, and `audit.cc` judges it.

| set | runs | faults | SACKed messages | accepted sends | associations |
| --- | --- | --- | --- | --- | --- |
| single: one fault at a time (one run with long ones) | 31 | 325 | 1,177,493 | 1,467,187 | 20,446 |
| pairs: two faults that calls should outlast | 5 | 32 | 90,553 | 134,754 | 1,610 |
| storms: overlapping faults, intact disks | 15 | 30 storms | 261,715 | 305,079 | 5,399 |
| a single gateway | 6 | 90 | 192,895 | 195,889 | 2,782 |
| a single gateway, storms | 5 | 13 storms | 49,960 | 50,472 | 1,850 |
| hung threads, one after another | 3 | 3 scripts | 115,301 | 149,612 | 2,175 |
| **all** | 65 | 493 | 1,887,917 | 2,302,993 | 34,262 |

The applications were plain, twins, remote twins, workers and relays, over UDP or IP; 21 runs had etcd. About 40 had random limits, windows and WAL settings. The load was 600 to 1,500 messages a second, on four cores of a busy host.

Five more were discarded. In 9111 to 9113 the harness gave the second application a wrong key. 9224 and 9225 ran while 200 workers starved the cores. They had stalls of up to 30 s, two failed closes, and one message that a killed peer had sent and not logged. Both seeds were clean when run again, and those runs are counted above. Three starts failed on an existing folder.

Two counted runs had an audit's line that is no breach. In 9233 a peer was killed before it logged a close. In 9234 commits got `kTableFull` on a full disk, which configuration.md allows.

Other runs:

- **`two_pairs.py`, a pair as the peer: 12 runs.** None lost, repeated or reordered a message. Six were clean: IPv4 twice, IPv6 twice, both families twice, with a longest wait of 0.9 s. In four the harness itself was starved, for up to 16 s. In one, associations that had only IPv6 stalled while that was cut. In one with plain steering, connects that named a single address took over 3 s around that machine's faults.
- **The project's `tests/promises`, seed 4711, at 1,500 a second: 19 finished runs.** 17 passed: corruption, stutter, wraps, closed-windows, little-memory, notices, impostor, resume-both, half-dead, lossy-port, narrow-way, disks, spool-twins, nat, firewalls, clocks, no-fence. `dials` failed: a shuffled step came before its peer existed, and a spool was `damaged` after a disk was emptied (L4). An earlier `impostor` failed on the starved cores, with one unSACKed message undelivered. We interrupted an earlier `resume-both`, and `long-stop`.
- **`library_limits.py`: 2 runs.** The first had three errors of the harness (P79, P196, P25). The second passed.
- The finds' scripts are not counted here. One more run of `play.py` only checked that it works after formatting.

### Broken

| id | verdict |
| --- | --- |
| P195, P41 | Broken by one cut or short pause (core-1). In all: 5 forbidden repeats, in one run, against 6,137 allowed ones. |
| P45 | Broken by a peer that repeats its tag (core-2). Names were stable and unique in all. |
| P1, P29, P30, P69, C1, C3 | Broken by core-2 with the loss of both machines' power; P1's "once" and C1 also by core-1. Otherwise held: no loss or disorder in all, with 34,298 messages from spools. |
| P78, P66 | Broken by a dialled peer's restart (core-3). Otherwise dials were opened again in `dials`, and two applications kept their own messages. |
| P44, P25, P37 | Broken by dead workers' connections (core-4). Otherwise held: 402 ownerships and 173 depositions, and every run became whole unaided. |
| P2, P36, P46 | Still broken for notices that are uncommitted at `Lost` (record-1, 1 of 1). Otherwise each accepted send arrived once and in order, or was listed (407,578). |
| P49 | Still broken at `Lost` (record-4, 1 of 1). Otherwise held, for 6,564 accepted connects. |
| P31 | Still broken by a slow exit (record-3): 8 associations ended in each of 9206, 9215 and 9238. Held in the other restarts, apart from one failed close in 9220. |
| P6, P12 | Over 3 s in three single runs with `receive_window = 4096` (up to 7.6 s; not traced). Two of 5 s were while the application reached neither machine. Held in the other 26. |

### Held

| id | evidence |
| --- | --- |
| P3–5, P14, P16, P76 | No association ended unasked in 325 single faults. record-6's late refusal was not tried. |
| P7 | Storms: every SACKed message came, live or from one of 49 spools. |
| P8, P62 | No TSN had two contents, and no SACK covered unsent data. `clocks` and `no-fence` passed. |
| P93 | No SACKed message or accepted send vanished in any power cut. |
| C2, P15, P33, P121 | Single returns with an empty or old disk cost nothing. No storm had such disks. |
| P17, P71 | With one of the lesser threads hung the pair still said "protected", and the loss of a machine was then hitless (9302, 9303). |
| P23, P90, P127 | A hung loop or pool was taken over with no loss (9301). `stutter` passed. |
| P18, P20, P21, P75 | Deaf, mute, lossy and narrow ports and links ended no association. The stated times were not measured. |
| P22, P35 | An arbiter that was killed, paused or cut off affected no call. |
| P24, P34, P92 | One frozen, full or broken disk cost no message. `disks` passed. The 2 ms were not measured. |
| P26, P27 | 10,920 aborts affected no other association. The loss of one family of two ended nothing. |
| P28 | `impostor` passed on free cores. |
| P32 | Calls outlasted both processes in the pairs, `resume-both` and `library_limits.py`. One graceful close failed then (9232). |
| P68, P94 | No stop lost a message. record-2's script was not run again. |
| P171, P172–174, P48, P107, P112 | Nothing came again after 109 releases. `spool-twins` passed. record-5's script was not run again. |
| P38, P39, P170, N6 | None of 213,646 *never sent* was on the wire. Events kept their order. No id of 34,151 was zero or reused. |
| P40, P144, P141, N19 | `closed-windows` passed. `Writable` followed `kQueueFull`. `stalled_ms` was 1.93 s after 2 s. |
| P42, P73, P74, P145 | 927,202 commits and 25,923 refused ones, which had no effect. The largest commit outlasted a crash, a power cut and a switchover, and one more was refused. |
| P43, P97 | A twin took over, and unaccepted sends came back. But see core-1. |
| P98, P143 | `Finish` consumed nothing, and events that were not taken came again. |
| P128–130 | Relayed sends kept their order in 8 runs. The order of shared keys was not checked. |
| P50, P88 | Large messages arrived whole, also under small memory limits. `little-memory` passed. |
| P136, P137 | IP and UDP, with IPv4, IPv6 or both; IPv6 only between two pairs. A SACK's median delay was 11 ms, and its worst 18. |
| P79, P99 | `Reachability` came after 2.02 s. Another pair's name was refused. |
| P147, P196 | A deadly message was set aside after 2 crashes. NGAP was shut down after 4.1 s, and other associations stayed. |

### Not reached

- Core: P9, P10, P11, P13, P19, P72, P116, P123, P117, N1, N2.
- Disks: P47 and P105 (no spool of these runs was `exact`), P175, P114, P176, P100, N3, P122, P134 (no run was checked for the loss of both disks), N4, P108, P109.
- Libraries: P146, N5.
- All of `hitless exec`, the proxy, the verdict's other promises and the networks', the commands, upgrades, the fleet, the rest of security, and the figures.

## Leads, not shown

### The core and the client libraries, at a88c4fc7

Seen, and not traced:

- 200 workers that start at once on overfull cores hardly get in: 44 after 30 s, against all in 2 s on free cores. The
  library seems to give up each TLS handshake after 500 ms and begin again, which would feed the overload.
- With `receive_window = 4096`, bursts or loss stall for up to 7.6 s (seeds 9202, 9209, 9213). We took that for the limit of so small a window.
- A pair with private IPv4 and IPv6 addresses that dials only an IPv6 address stalls while IPv6 is cut.
  `InScopeOfPeer` leaves the private addresses out on purpose, but we found no word of that in the manual.
- The project's scenario `dials` failed with `--seed 4711 --set seconds=35`: its shuffled steps ask for a dial before the peer exists.

Only read:

- core-1 may also follow from a reset of the owner's TCP connection, or from a cut of only its sending side. By the code,
  an instance beside an isolated primary gets no `Reachability` either.
- types.h says that a single gateway lists all of a backlog as unknown, but `RecordClose` never sets `may_be_undone`.
- `HoldDial` is not released through another address of the same dial.
- `Paths::DataPathTo` may fail its assertion with two families, if a heartbeat and DATA time out at the same instant.
  Three runs with both families did not crash.

### The connectors, at a88c4fc7

- With random *dynamic* registrations, routes often differed after a succession. Those that we read came from ASs that osmo-stp keeps after ASP Down,
  or from one point code registered twice. We did not trace all.
- The proxy shuts down an ASP that has sent ASP Down, at a move (seen three times). The guide says that M3UA peers keep their associations.
- SIP under `answer`: a CANCEL is finished while its INVITE is open, so a successor would be given the INVITE alone, and ring again.
- A relay's second forward, after a redirect or "too busy", is not followed, so a successor repeats it.
- The proxy tells no ASP of one that has ended during a move. Exec does (`IsEndNews`).
- osmo-stp spins on `accept` with EAGAIN, and logs each, at the end of a planned restart.
- `--replay none` also turns Diameter's keys off, so under `answer` its open requests would be neither repeated nor set aside.
- Not tried: Kamailio, Linux's SCTP at the far ends, and free5GC's module.

### The operator's tools, at a88c4fc7

Seen once:
- `reload --dry-run` passes an unknown `user`, which `reload` refuses. `fleet reload` rehearses with that.
- `spool remove` of a `.damaged` file that was renamed as the runbook says fails after 15 s, since a gateway without spools never looks at its folder.
- After a `give-up`, removal of the `DAMAGED` notice and a boot, the spool waits for that machine again. Probably operator-4's cause.
- The export of a stale `NAME/aside` spool warns on standard error, but its lines lack `maybe_seen`.
- `drain` refuses once the file has new management addresses, since it asks the mate at its new one.
- With no fault, a pool listed only 11,500 to 12,400 of 15,000 acknowledged messages after its backend's death, in 3 of 7 runs on busy cores. Probably proxy-1 or K3.

Only read:
- A pool never reads its spool, but counts as attached, so `status` can exit 0 while one waits (src/cli/pair.cc, `AbsentReaderOfSpool`).
- If the backend loses power with the pair, nothing notes its death, so its last minute is exported as `retained`.
- A blackout forgets which twins are paused, so `feed` no longer refuses.
- For a second after a takeover, `drop --retained` may take a pool's running copies for ended ones.
- `spool remove` cannot remove a spool that is only in memory, though `export` gives it.
- Each unreleased lineage lengthens the record, and the embedded arbiter's datagrams then need IP fragments.

Not tried: the fleet's commands and etcd (only read), the rated load, packages, systemd, a gateway that is not root, and certificates.

### The changes to the proxy, at 5dff993d

- pools-1 with freeDiameterd's watchdog: the proxy replays the CER and answers the first watchdog for the hung peer, so its replacement may be refused as a duplicate.
- A core that closes one of a live node's two associations now causes a Reset of all that node's UEs.
- One unreachable association of a node holds its sound ones after a core's death, until it times out; under exec too.
- Takeovers seem to restart a check's count, so a dead backend is found late (see pools-7).
- pools-6 under exec, when the successor's own successor or a feed comes between.
- A mid-roll takeover by a88c4fc7 during a Reset's flush: the Reset is never sent.
- `balance` from together to spread and back leaves `follows_others` set, so the next peer may move the first ones, against "moves nobody".

### The changes to `hitless exec`, at 84e7baa7

- NGAP sends about UEs are now set aside as `unsent`, and `feed --all` sent 2,407 of them on the node's *new* association, with no `--force` (seen once).
  Their identifiers may be other UEs' by then. Void reads are refused for that reason.
- By the code, the sidecar's own Resets and probes are set aside as `unsent` too, and could be fed.
- A child process that `SIGTERM` ends while `SIGCHLD` is ignored has no status, and so counts as a death, as in programs-3.
- A notice of a failed write that has no gateway's event, and whose read a death undoes, is neither given again nor set aside.
- Not tried: Java, Erlang, real load, old gateways with a new `hitless exec`, and the Reset's barrier under loss.

### The changes to spools, spares and retained reads

- A removal that is followed by a cold start under a 3.0.0 primary still turns into a `DAMAGED` spool (operator-4; seen once in a roll). It is the old primary's bug.
- Only drops are stored. A returning machine can still bring files of an ended run that its ring had released, or one later than any that the pair had at the drop.
- `ReplyToOffer` never wants a sound copy of a file that the primary has damaged, and the replaced machine then offers it for ever.
- An export that runs during a hand-in of retained reads says `whole` without the files on their way.
- `SpoolDispatch::TendArchive` opens the archive and reads the configuration under the mutex that `SetServed` needs, so a hung disk could hold up a claim.
- `spool remove` now writes its marker first. A gateway that sees it in that instant keeps a damaged spool under another name.
- A file of fragments (`is_for_joining`) is in no list and is never removed, so it keeps the folder as a trace does.

### The changes to the core and the client library, at aabab8de

- Nothing overtakes a flood below `k3_1`, though 3.0.0 let it. So one flooding peer holds up the others all through a roll, or a maintenance that keeps the way back open.
- A pause of 20 to 30 ms now holds deliveries until a `Verify` is answered, also without a twin. If pauses come more often than a commit takes, deliveries may starve.
- Parked copies use the 65,536 places of set-aside messages, so meanwhile a deadly message may find no room.
- A peer's ABORT that waits in `CostlyPackets` can be overtaken by its next INIT.
- A `Connect` whose owner is deposed before `Lost` seems to get no answer: `unanswered_` ends with the session.
- The fix of engine-2 ends one association for each `Connect`. That is too few if a reload has lowered the limit.

### The changes to the verdict and the commands, at 11b6df27

- reports-7's script passes, but the pair stays partly protected and `drain` refuses for an "exposed" association (63 s), though the crash stalls it for 1 s.
- `AwaitSafety` now gives up at the first `OnLoop` that fails, and that fails at once while the node stands still. A short pause may fail a command that would have succeeded.
- `CheckNewPoolsTakeNothingOver` reports a loop that does not respond as "still has messages".
- A retired pool with set-aside messages never ends, by `HoldsAnythingFor`.
- A firewall that accepts `untracked` before its list of peers now admits any stranger's non-INIT packets.
- verdicts-4 with a floating address: each association is then a walled entry, with four rounds a second and a loan of its own.
- Not tried: the seal, certificates, `check` of other pairs, a renamed pair's retained reads, the change to the witnesses, and the rated load.
