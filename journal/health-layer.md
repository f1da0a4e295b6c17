# The probes and the verdict have a layer of their own

`src/health/` now has the probes, the checks and the verdict. `SelfTest` takes the samples, and `Conclude` draws the one verdict. The layer cannot include `node/`, and sees its node only through `health::Context`.

**It changed nothing.** The simulator's digests were the same before and after, for 100 ordinary seeds, 40 of `verdicts` and 20 of `guards`.

**It removed no lines,** though that was an aim: `src/` has about 50 more, for the context and for `pair::Judgement`.

| what stayed outside | why |
| --- | --- |
| `pair/checks.h`, `samples.h`, `fitness.h` | Heartbeats carry them, and `pair` lies below. |
| `HoldDown` and `Loan` | They decide who has an address, which is steering. |
| `node::DiskTrial` | It reads the WAL. The node hands in its finding. |

**The two trials share a file, and not yet an algorithm.** `AdoptionCheck` asks its own small questions, and convicts by the answers to its own address. `WayInCheck` has no such control, since its peers ignore that address, so it watches the ordinary rounds.
One class would ask every way from the mate's address, with the mate's answers as the control for both. That would remove about 80 lines, and move the timings that `walls_test.cc` pins.

`Status::is_protected` still means `redundant`.

## What is open about hosts and health

**A choked log does not move yet.** `pair::Detour` could also begin when `in_transit` has made up a delay of over 100 ms for half a second. The danger is a management network that is slower still. The backlog was sized for the link, and each move sends it again, so the trial could cost the standby.
The rule needs a way back within about 100 ms, and `chokes` needs seeds with a slow management network first. Nothing of it is built.

**The soak's stall of 2.9 s is not traced.** Its records are gone. A drill with 35 such pauses of the primary, ten times the traffic and eight times the churn had a worst stall of 315 ms. That was after [DATA kept its address](one-source-address.md).
The figure fits a pause of 0.8 s and then three of our own timeouts, of 0.3, 0.6 and 1.2 s. That is a guess.

**Closes behind a NAT** that has forgotten the second path are still a known issue (`*DataFollowsARepeatedShutdown*`). With adoption our DATA no longer takes that path after a switchover, which may have made it rarer. That is not measured.

**`hitless-sim --stall nat --control` fails about one seed in forty** (21 and 24 at b74236b9, 48 at 0b238558). The primary takes both addresses to test a new peer while the standby has its address on loan. A packet reaches the standby 0.1 ms after it has given that up, and the model drops it.
A real host still receives for 0.5 s (`AddressKeeper`). Either the model should linger too, or the core should keep a borrowed address until the lender has announced it.

**A VRF** is found once, when the sockets are opened. It is tested with a single gateway on Debian's user-mode kernel, without nftables. No pair and no routed site has run in one.
