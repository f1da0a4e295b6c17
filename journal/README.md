# Journal

There is one entry for each decision. It begins with the decision in three sentences, and goes on to the problem, what was tried, the numbers, and what we guessed wrong. The most important
come first. Figures and settings are those of the day on which an entry was written; [docs/](../docs) describes the system as it is.
Older entries say `shards` for today's `io_threads`. The WAL is the gateway's write-ahead log on the disk.
The [glossary](../docs/glossary.md) has our words, and [workloads/](../workloads/README.md) the peer profiles such as `tuned` and `bare`.

- [worst-stall](worst-stall.md): What sets the worst stall after a failure, and how we lengthened it ourselves.
- [hot-standby](hot-standby.md): Where the milliseconds of a takeover went, what a standby now has ready, and what it still does not do early.
- [payload-replication](payload-replication.md): Replicate payloads before the SACK, or SACK once the application has committed: both built and measured.
- [more-load](more-load.md): Doubling the highest load: the cost of each peer, cache misses, and a collapse that we misread.
- [highest-rate](highest-rate.md): Towards 600,000 messages a second, where the packets are the limit: fewer of them, and a third sender.
- [overload](overload.md): Who waits when there is too much, and why it must not be the peers' packets.
- [fair-shares](fair-shares.md): What a peer is, and how one that floods or hoards is kept from harming the others.
- [one-log](one-log.md): Why there is one log and one state-machine thread, and not one for each shard.
- [snapshots-are-facts](snapshots-are-facts.md): Copying gigabytes to a follower without pausing: a snapshot is facts, mixed into the live log.
- [rejoining](rejoining.md): Keeping every copy, and making a rejoin cost what has changed: the kept log, and payloads reused by their digests.
- [held-state](held-state.md): What made turns long with gigabytes held, and where the memory went.
- [draining](draining.md): Why delivering a 4 GB backlog was slow, and why a mate could not catch up meanwhile.
- [application-protocol](application-protocol.md): Exactly once between the gateway and its application.
- [simulator](simulator.md): The simulator and the model, and the bugs that they found.
- [spool](spool.md): What is left of an ended lineage goes to the disk, and not into the event stream; and three losses that a stricter check found.
- [unreplicated-commits](unreplicated-commits.md): A commit frees its messages only once it is replicated; and what else stood between the simulator and a million clean seeds.
- [late-bids](late-bids.md): Each bid for a mailbox has its own name, because a late one revived an ownership; and what else workers met in several faults.
- [spent-copies](spent-copies.md): Replaced by the spool. How a stale copy learns from the record not to repeat what was committed after it.
- [salvage](salvage.md): Replaced by the spool. Two copies of a lost lineage, and the one rule that keeps their messages in order.
- [link-transport](link-transport.md): A link that bears loss and distance: CUBIC, BBR, several streams and our own datagrams, all measured.
- [back-pressure](back-pressure.md): Making messages wait before giving up the standby, knowing for how long, and moving a log that stands still.
- [packet-io](packet-io.md): What a packet costs, and batched system calls against io_uring: both built and measured.
- [packet-rings](packet-rings.md): Packet rings against ordinary sockets: both built and measured, and why sockets are the default.
- [latency-and-cpu](latency-and-cpu.md): The p99 against processor time at the rated load, spinning, and what an idle pair spends.
- [load-controller](load-controller.md): One place for the rules about load, a measurement for each kind of thread, and ThreadSanitizer.
- [event-loop](event-loop.md): A loop that must never look dead: its priority, its turns, and letting input gather.
- [death-watch](death-watch.md): Telling the mate at once when only the process has died.
- [paths](paths.md): Two signaling networks, and paths that run through the standby: what has a timer, which way a SACK goes, and how the judge still knows a stale primary.
- [detection](detection.md): Telling a mate that is gone from a late loop and from a network that stalls.
- [late-standby](late-standby.md): Why the log was late on separate machines, and how long a standby is waited for.
- [switchover](switchover.md): Swap the roles first, and hand over afterwards.
- [catching-up](catching-up.md): How a successor finds its place in each association, and reopens its window.
- [fence](fence.md): The kernel's fence around a stale primary, and why it is eBPF.
- [arbiter](arbiter.md): Reaching the arbiter in milliseconds, when the same failure may have taken one of its members.
- [moving-addresses](moving-addresses.md): Adopting, giving back and sharing a service address.
- [bad-cable](bad-cable.md): Why loss cost the standby, and how the link now tells a bad cable from a full queue.
- [hold-down](hold-down.md): Adopting the address of a standby that misses some peers, and other rare stalls of peers with slow timers.
- [spares](spares.md): Replacing a dead machine: an offer in the record, one claim at a time, and addresses that go with the side.
- [routed-sites](routed-sites.md): Moving an address by BGP: announcing all the time against announcing on takeover, and routes that die with the gateway.
- [half-dead](half-dead.md): Machines that fail halfway, witnesses before a swap, and a standby that proves that it could serve.
- [witnesses-and-handshakes](witnesses-and-handshakes.md): Faults that strike while an association opens or closes.
- [half-working-ports](half-working-ports.md): A port that loses packets or drops large ones, and a standby that reaches only some peers.
- [probation](probation.md): Noticing a WAL that is a moment old, with the peers as witnesses.
- [bad-disk](bad-disk.md): Why a lone primary with a bad disk waits.
- [losing-a-site](losing-a-site.md): 300 takeovers within a second, when etcd's leader is lost with the primaries.
- [etcd-on-two-cores](etcd-on-two-cores.md): The same on a small etcd, whose load turned out not to be the limit.
- [soak-and-fleet](soak-and-fleet.md): What random workloads, the soak, separate machines and a fleet found.
- [twins-after-a-loss](twins-after-a-loss.md): What happens to twins when every copy is lost, and what the drill had made of it.
- [cookies](cookies.md): Cookies that work on either machine, and only once.
- [peers-timers](peers-timers.md): What a gateway can truthfully do about the peer's timers, and what it cannot.
- [avalanche](avalanche.md): 128,000 handshakes at once, and why we aborted some of them.
- [early-retransmit](early-retransmit.md): Losses behind a peer's narrow window, which added up to long waits.
- [forgotten-holes](forgotten-holes.md): A peer that forgets to fill a hole, and how to remind it.
- [drill](drill.md): Making the faults real, and checking the drill against a stack that we did not write.
- [lean-load](lean-load.md): A cheap peer and a network of cards, so that high rates measure the gateway and not the rig.
- [judge](judge.md): Judging 100 million messages in seconds.
- [reference-peer](reference-peer.md): The test peer, whose code is frozen, and the faults that we found in it first.
- [engine-speed](engine-speed.md): What the SCTP engine costs for each message.
- [steady-path](steady-path.md): A shorter way for the ordinary message, and the huge pages that we built and removed.
- [streams-thread](streams-thread.md): One thread for the busy connections, and a busy application that decodes for itself.
- [exec](exec.md): Running programs that were written for sockets, and handing their associations to a successor.
- [commit-per-association](commit-per-association.md): Letting each association go at its own pace, with one cursor.
- [workers](workers.md): Sharing the associations among several instances, a generation at a time.
- [client-library](client-library.md): The client library's threads.
- [m3ua](m3ua.md): A real signaling program through a failover.
- [operator-commands](operator-commands.md): Commands that never hold up the loop.
- [structure](structure.md): A type for each role, the models' rules as assertions, two clocks, and what the whole legal range of the timers broke.
- [mutants](mutants.md): Planting bugs to find out what the tests miss.
- [packaging](packaging.md): Packaging, and fitting the build and the tests on two cores.
- [baseline](baseline.md): The commit that speed work is measured against.
