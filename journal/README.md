# Journal

There is one entry for each decision. It begins with the decision in three sentences, and goes on to the problem, what was tried, the numbers, and what we guessed wrong.
Figures and settings are those of the day on which an entry was written; [docs/](../docs) describes the system as it is.
Entries before [shards](shards.md) say `shards` or `io_threads` for today's `threads`. The WAL is the gateway's write-ahead log on the disk.
The [glossary](../docs/concepts/glossary.md) has our words, and [workloads/](../workloads/README.md) the peer profiles such as `tuned` and `bare`.

## Twenty decisions that explain the design

Read these first. The lists below have the other entries, and mark those that a later design has replaced.

| subject | entry | the decision |
| --- | --- | --- |
| Keeping messages | [payload-replication](payload-replication.md) | The standby has each payload before the peer gets its SACK. |
| | [two-disks](two-disks.md) | Both machines always write the same log, and output waits for a disk. |
| | [snapshots-are-facts](snapshots-are-facts.md) | A snapshot is facts mixed into the live log, so the primary never pauses. |
| | [link-transport](link-transport.md) | The log travels in our own datagrams, so a bad cable costs no bandwidth. |
| Changing the primary | [arbiter](arbiter.md) | A third party decides, and gets a new identity if it goes back in time. |
| | [detection](detection.md) | A mate is gone after 20 ms of silence, and a late loop gets 250 ms. |
| | [fence](fence.md) | The kernel drops a machine's packets once its lease has run out. |
| | [moving-addresses](moving-addresses.md) | The survivor adopts its mate's address, or has shadowed it all along. |
| | [one-verdict](one-verdict.md) | Each node measures, the primary judges, and one rule moves the role. |
| After two failures | [proof-only](proof-only.md) | A log is resumed only with proof that it is the latest. |
| | [seal](seal.md) | A spool is offered only once no machine can have a later copy. |
| Applications | [application-protocol](application-protocol.md) | Both directions are numbered, so either end can repeat itself after a takeover. |
| | [exec-receipts](exec-receipts.md) | Under `hitless exec`, only the program's word finishes a message. |
| | [proxy](proxy.md) | The proxy is an ordinary application, with all its state in the table. |
| Speed | [shards](shards.md) | Associations are divided among shards, which still write one log. |
| | [one-pool](one-pool.md) | There is one thread for each core, and any of them takes any work. |
| | [rings-behind-the-firewall](rings-behind-the-firewall.md) | Packets arrive in shared memory, after the host's firewall. |
| | [one-policy](one-policy.md) | In an overload applications wait first, then output, and the peers last. |
| Changing the product | [format-level](format-level.md) | The log has one format level, which rises when an upgrade is complete. |
| | [simulator](simulator.md) | The real nodes run on virtual time, so one seed replays a whole run. |

## The designs of 3.1.0

- [overtaking-in-one-pass](overtaking-in-one-pass.md): Deliveries overtake a flood in one pass.
- [proxy-copies-by-leg](proxy-copies-by-leg.md): A proxy's copies go by leg, and by the backend's window.
- [reset-as-a-barrier](reset-as-a-barrier.md): A Reset is a barrier, both ways, for the whole node.
- [changed-tests-3.1.0](changed-tests-3.1.0.md): Tests that changed for 3.1.0.
- [leads-after-3.1.0](leads-after-3.1.0.md): What the fixes of 3.1.0 left undone.
- [outside-tests-of-3.0.0](outside-tests-of-3.0.0.md): The outside tests of 3.0.0, and of its mends.
- [cost-of-3.1.0](cost-of-3.1.0.md): What the bug fixes of 3.1.0 cost.
- [changed-tests-at-the-peak](changed-tests-at-the-peak.md): The tests that changed during the work on the peak.
- [cheaper-packets](cheaper-packets.md): Small savings in the kernel's path.
- [commit-at-the-peak](commit-at-the-peak.md): What a commit consists of, and what is left in it.
- [early-stock](early-stock.md): The WAL's files are made as the associations open.
- [lines-and-instructions](lines-and-instructions.md): Fewer lines and instructions for each message.
- [old-deliveries](old-deliveries.md): The deliveries of a worker that lags.
- [open-bugs-weighed](open-bugs-weighed.md): Open bugs whose fixes were weighed, and not built.
- [proxy-inside-the-gate](proxy-inside-the-gate.md): The proxy inside the gate.
- [rounds-at-the-peak](rounds-at-the-peak.md): The threads at the peak, and with stolen cores.
- [sends-wait-for-sacks](sends-wait-for-sacks.md): A node that falls behind sends fewer packets.
- [standby-sends-sacks](standby-sends-sacks.md): The standby sends the routine SACKs.
- [takeover-and-rejoin-with-a-reserve](takeover-and-rejoin-with-a-reserve.md): A takeover and a rejoin with a reserve.
- [turns-have-a-price](turns-have-a-price.md): The simulator prices each turn.
- [workloads-at-full-scale](workloads-at-full-scale.md): Every workload at its full scale, and two rolls.
- [writer-in-real-time](writer-in-real-time.md): The WAL's writer runs in real time.
- [contradictions-of-3.0.0](contradictions-of-3.0.0.md): Where the documents of 3.0.0 contradicted each other.
- [changed-tests-after-11088ba9](changed-tests-after-11088ba9.md): Are the tests that changed after 11088ba9 as strict as before?.
- [open-bugs-of-spools-and-libraries](open-bugs-of-spools-and-libraries.md): What is still open in spools and libraries.
- [mutants-settled](mutants-settled.md): The planted bugs that had never been settled.
- [outside-tests-of-3.1.0](outside-tests-of-3.1.0.md): The outside tests of 3.1.0.
- [tests-made-strict-again](tests-made-strict-again.md): The tests that were made strict again, and the old leads.
- [what-the-fixes-of-3.1.0-cost](what-the-fixes-of-3.1.0-cost.md): What the fixes of 3.1.0 cost in speed.

## The designs of 3.0.0

- [where-the-time-goes](where-the-time-goes.md): The limit at ten pairs' load, and the phases of a power cut.
- [repeats-in-an-overload](repeats-in-an-overload.md): Why a deep overload ended associations, what was the rig's fault, and the goodput beyond the capacity.
- [rings-behind-the-firewall](rings-behind-the-firewall.md): The peers' packets arrive in shared memory, after the host's firewall.
- [cards](cards.md): Why the peak stalled with the rig's cards, and a longer backlog of packets that was tried and removed.
- [fewer-packets](fewer-packets.md): When a SACK goes alone, and what a packet costs the kernel.
- [standby-fork](standby-fork.md): Snapshots in shards, and the standby's forks.
- [gathering-syncs](gathering-syncs.md): Small batches share a sync.
- [takeover-at-the-peak](takeover-at-the-peak.md): A takeover and a rejoin at the highest load.
- [cold-wal](cold-wal.md): What the peak's p99 consists of: a cold WAL, and a linger that adds to it.
- [shard-by-tag](shard-by-tag.md): A packet's tag names its shard.
- [sctp-work-per-message](sctp-work-per-message.md): What a shard no longer waits for.
- [work-for-each-message](work-for-each-message.md): Stores to cold lines, the loop's own work, and rules of the pool that lost.
- [huge-pages](huge-pages.md): A busy gateway's buffers stay in huge pages.
- [streams-in-use](streams-in-use.md): Sequence numbers only for the streams in use.
- [proxy](proxy.md): A pool of backends in place of an application.
- [containers](containers.md): The image, the folder for `hitless exec`, and why one peer is slow.
- [newcomers-trial](newcomers-trial.md): The guides, followed on fresh machines from the packages.
- [the-manual](the-manual.md): The manual's folders, and how the packages ship it.
- [runs](runs.md): Runs in the mailbox, and commits that only clear marks.
- [table-ahead](table-ahead.md): A worker that joins no longer stalls the others for the table.
- [seal](seal.md): A spool is offered only once no machine can have a later copy.
- [proof-only](proof-only.md): Nothing resumes without proof, so a boot of both machines restarts the associations.
- [wal-manifest](wal-manifest.md): How a missing file of the WAL is noticed.
- [library-doubts](library-doubts.md): The library waits for a gateway's word after a silence, and for the record of a release.
- [exec-receipts](exec-receipts.md): `hitless exec` finishes a message only on a receipt.
- [breaking-the-receipts](breaking-the-receipts.md): What a tester who had not written them found in the receipts.
- [ring-of-copies](ring-of-copies.md): The copies of reads are a ring that says what it covers.
- [exec-reset](exec-reset.md): A successor tells its peers that its state is gone.
- [absent-applications](absent-applications.md): The peers of an application that is gone are told.
- [verdict-in-every-form](verdict-in-every-form.md): `protected` and the exit status follow the verdict.
- [adopted-address-is-tried](adopted-address-is-tried.md): Each machine tries the address that it would adopt.
- [format-level](format-level.md): One format level, in place of guesses at a mate's version.
- [firewalls](firewalls.md): Rules that a firewall's reload cannot remove.
- [logins](logins.md): A fleet's logins to etcd drain by themselves.
- [shipped-settings](shipped-settings.md): Most tests run with the settings that ship.
- [exec-log](exec-log.md): No log blocks `hitless exec`.
- [exec-sequence-numbers](exec-sequence-numbers.md): Stream sequence numbers go on for a successor.
- [notices-that-came-twice](notices-that-came-twice.md): Failure notices that came twice, or for a send that arrived.
- [one-source-address](one-source-address.md): DATA keeps the address of the handshake, and a listener may have no other.
- [health-layer](health-layer.md): The probes and the verdict in `src/health/`, and what is open about hosts and health.
- [must-holds-3.0.0](must-holds-3.0.0.md): What had to hold for 3.0.0, and whether it does.
- [seeds-of-3.0.0](seeds-of-3.0.0.md): The last sweeps of the simulator, and each kind of failure.
- [must-holds-of-the-data-path](must-holds-of-the-data-path.md): Busy cores, sanitizers, mutants, workloads and the roll, with every run.
- [names-of-spares](names-of-spares.md): A spare is known by its name and its address.
- [radio-network](radio-network.md): The verdict with 6,000 hosts that come and go.
- [bug-lucky-answer](bug-lucky-answer.md): One answer made a lossy port protected.
- [bug-trials-with-thousands-of-peers](bug-trials-with-thousands-of-peers.md): Why a short cut cost a minute of protection.
- [cost-of-the-redesigns](cost-of-the-redesigns.md): What these designs cost, and where the speed work begins.
- [breaking-the-seal](breaking-the-seal.md), [breaking-the-receipts](breaking-the-receipts.md), [breaking-the-data-path](breaking-the-data-path.md), [breaking-the-last-copies](breaking-the-last-copies.md) and [breaking-the-release](breaking-the-release.md): What testers who had not written them found. [runs-of-69486e1d](runs-of-69486e1d.md) has the last one's runs.
- [changed-tests-3.0.0](changed-tests-3.0.0.md): The tests that changed, and who checked them.
- [sends-in-doubt](sends-in-doubt.md): A send whose notice another owner may have had waits for the seal.
- [closing-the-seal](closing-the-seal.md): The last wrong answers of spools.
- [changed-tests-3.0.0-closing](changed-tests-3.0.0-closing.md): The tests that changed with those two.
- [open-after-the-redesigns](open-after-the-redesigns.md): The causes of what is still open, and the leads.

## Earlier decisions

These are in alphabetical order.

- [application-protocol](application-protocol.md): Exactly once between the gateway and its application.
- [arbiter](arbiter.md): Reaching the arbiter in milliseconds, when the same failure may have taken one of its members.
- [avalanche](avalanche.md): 128,000 handshakes at once, and why we aborted some of them.
- [back-pressure](back-pressure.md): Making messages wait before giving up the standby, knowing for how long, and moving a log that stands still. **Partly replaced** by [one-policy](one-policy.md).
- [bad-cable](bad-cable.md): Why loss cost the standby, and how the link now tells a bad cable from a full queue.
- [bad-disk](bad-disk.md): Why a lone primary with a bad disk waits.
- [baseline](baseline.md): The commit that speed work is measured against.
- [catching-up](catching-up.md): How a successor finds its place in each association, and reopens its window.
- [changed-tests](changed-tests.md): Tests that changed with the redesigns.
- [changed-tests-2.0.1](changed-tests-2.0.1.md): Tests that changed between 2.0.0 and 2.0.1.
- [restored-tests](restored-tests.md): The fault tests that were eased since 1.0.0, and what became of them.
- [quick-tests-of-slow-stalls](quick-tests-of-slow-stalls.md): Quick tests of stalls that take minutes to show.
- [cheap-mailbox](cheap-mailbox.md): The loop touches no payload of the mailbox. **Partly replaced** by [runs](runs.md).
- [client-library](client-library.md): The client library's threads.
- [commit-per-association](commit-per-association.md): Letting each association go at its own pace, with one cursor.
- [cookies](cookies.md): Cookies that work on either machine, and only once.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 2.0.1 cost.
- [cut-off-primary](cut-off-primary.md): A cut-off primary takes messages only for applications that it hears. **Replaced** by [seal](seal.md).
- [death-watch](death-watch.md): Telling the mate at once when only the process has died.
- [detection](detection.md): Telling a mate that is gone from a late loop and from a network that stalls.
- [draining](draining.md): Why delivering a 4 GB backlog was slow, and why a mate could not catch up meanwhile.
- [drill](drill.md): Making the faults real, and checking the drill against a stack that we did not write.
- [early-retransmit](early-retransmit.md): Losses behind a peer's narrow window, which added up to long waits.
- [engine-speed](engine-speed.md): What the SCTP engine costs for each message.
- [etcd-on-two-cores](etcd-on-two-cores.md): The same on a small etcd, whose load turned out not to be the limit.
- [event-loop](event-loop.md): A loop that must never look dead: its priority, its turns, and letting input gather.
- [exec](exec.md): Running programs that were written for sockets, and handing their associations to a successor.
- [exec-answers-in-turn](exec-answers-in-turn.md): Which read a write answers. **Replaced** by [exec-receipts](exec-receipts.md).
- [exec-at-the-rated-load](exec-at-the-rated-load.md): `hitless exec`: the roofline, writes through shared memory, and a selective poll.
- [exec-diameter-forwards](exec-diameter-forwards.md): A relay's forwards pass to its successor.
- [exec-fence](exec-fence.md): Keeping a program's effects behind its sends.
- [exec-frequent-deaths](exec-frequent-deaths.md): A program that is killed every second.
- [exec-go](exec-go.md): Two ways to serve Go programs.
- [exec-output-commit](exec-output-commit.md): `hitless exec`: commit when the whole program rests. **Partly replaced** by [exec-receipts](exec-receipts.md).
- [exec-set-aside](exec-set-aside.md): Messages that can be neither given again nor dropped. **Partly replaced** by [pair-holds-set-aside](pair-holds-set-aside.md).
- [exec-succession-at-scale](exec-succession-at-scale.md): A successor with 2,000 associations.
- [exec-unanswered-reads](exec-unanswered-reads.md): A read is finished by its answer. **Replaced** by [exec-receipts](exec-receipts.md).
- [fair-order](fair-order.md): Quiet peers overtake a flood. **Replaced** by [overtaking-in-one-pass](overtaking-in-one-pass.md).
- [fair-shares](fair-shares.md): What a peer is, and how one that floods or hoards is kept from harming the others.
- [fence](fence.md): The kernel's fence around a stale primary, and why it is eBPF.
- [fewer-lines](fewer-lines.md): The search for code that can go, which found little; and `make check`.
- [files-and-settings](files-and-settings.md): What `check` calls good must work.
- [first-packets](first-packets.md): What a successor sends first, and why the rated p99 stays.
- [fleet-from-one-place](fleet-from-one-place.md): Keys, sites, and sampled queue ages.
- [floor-of-a-commit](floor-of-a-commit.md): The disks' floor, a dozen variants, and where the CPU went.
- [forgotten-holes](forgotten-holes.md): A peer that forgets to fill a hole, and how to remind it.
- [half-dead](half-dead.md): Machines that fail halfway, witnesses before a swap, and a standby that proves that it could serve.
- [half-working-ports](half-working-ports.md): A port that loses packets or drops large ones, and a standby that reaches only some peers.
- [handshakes-last](handshakes-last.md): Why 128,000 dials failed and stalled.
- [held-state](held-state.md): What made turns long with gigabytes held, and where the memory went.
- [highest-rate](highest-rate.md): Towards 600,000 messages a second, where the packets are the limit: fewer of them, and a third sender. **Partly replaced** by [one-pool](one-pool.md).
- [hold-down](hold-down.md): Adopting the address of a standby that misses some peers, and other rare stalls of peers with slow timers.
- [sending-as-the-mate](sending-as-the-mate.md): When a busy primary may send from its mate's address.
- [hot-standby](hot-standby.md): Where the milliseconds of a takeover went, what a standby now has ready, and what it still does not do early.
- [judge](judge.md): Judging 100 million messages in seconds.
- [keyed-table](keyed-table.md): An application's replicated table.
- [late-bids](late-bids.md): Each bid for a mailbox has its own name, because a late one revived an ownership; and what else workers met in several faults.
- [late-standby](late-standby.md): Why the log was late on separate machines, and how long a standby is waited for.
- [late-wal](late-wal.md): A late WAL catches up, and a new one first writes what no disk has.
- [latency-and-cpu](latency-and-cpu.md): The p99 against processor time at the rated load, spinning, and what an idle pair spends.
- [lean-load](lean-load.md): A cheap peer and a network of cards, so that high rates measure the gateway and not the rig.
- [lending-the-dialled-address](lending-the-dialled-address.md): Testing the way in from a peer that takes one address.
- [limits](limits.md): What no design can remove.
- [limits-challenged](limits-challenged.md): The claimed limits, challenged.
- [link-transport](link-transport.md): A link that bears loss and distance: CUBIC, BBR, several streams and our own datagrams, all measured.
- [load-controller](load-controller.md): One place for the rules about load, a measurement for each kind of thread, and ThreadSanitizer. **Replaced** by [one-policy](one-policy.md).
- [losing-a-site](losing-a-site.md): 300 takeovers within a second, when etcd's leader is lost with the primaries.
- [m3ua](m3ua.md): A real signaling program through a failover.
- [more-load](more-load.md): Doubling the highest load: the cost of each peer, cache misses, and a collapse that we misread.
- [moving-addresses](moving-addresses.md): Adopting, giving back and sharing a service address.
- [mutants](mutants.md): Planting bugs to find out what the tests miss.
- [nats-and-firewalls](nats-and-firewalls.md): NATs, firewalls and paths that drop large packets.
- [one-log](one-log.md): Why there is one log and one state-machine thread, and not one for each shard. **Partly replaced** by [shards](shards.md).
- [one-policy](one-policy.md): One policy for overload, which shares the wait.
- [one-table-of-samples](one-table-of-samples.md): One prober and one table; telling a NAT from a broken port.
- [one-verdict](one-verdict.md): One verdict on health.
- [operator-commands](operator-commands.md): Commands that never hold up the loop.
- [overload](overload.md): Who waits when there is too much, and why it must not be the peers' packets. **Partly replaced** by [one-policy](one-policy.md).
- [own-lateness](own-lateness.md): Timers that allow for the gateway's own lateness.
- [packaging](packaging.md): Packaging, and fitting the build and the tests on two cores.
- [packet-io](packet-io.md): What a packet costs, and batched system calls against io_uring: both built and measured. **Partly replaced** by [one-pool](one-pool.md).
- [packet-path](packet-path.md): Huge pages, packets by reference, and heartbeats.
- [packet-rings](packet-rings.md): Packet rings against ordinary sockets: both built and measured, and why sockets are the default. **Replaced** by [rings-behind-the-firewall](rings-behind-the-firewall.md).
- [pair-at-rest](pair-at-rest.md): What an idle pair costs etcd.
- [pair-holds-set-aside](pair-holds-set-aside.md): A second mailbox holds what is set aside.
- [pair-owns-its-spools](pair-owns-its-spools.md): The pair owns its spools. **Partly replaced** by [seal](seal.md).
- [paths](paths.md): Two signaling networks, and paths that run through the standby: what has a timer, which way a SACK goes, and how the judge still knows a stale primary.
- [payload-checksums](payload-checksums.md): A held message keeps a checksum.
- [payload-replication](payload-replication.md): Replicate payloads before the SACK, or SACK once the application has committed: both built and measured.
- [peers-timers](peers-timers.md): What a gateway can truthfully do about the peer's timers, and what it cannot.
- [probation](probation.md): Noticing a WAL that is a moment old, with the peers as witnesses. **Replaced** by [proof-only](proof-only.md).
- [procedures-followed](procedures-followed.md): The documented procedures, followed under load.
- [python-batches](python-batches.md): What a Python program has received.
- [recycled-wal-files](recycled-wal-files.md): The WAL lies in recycled files.
- [reference-peer](reference-peer.md): The test peer, whose code is frozen, and the faults that we found in it first.
- [rejoining](rejoining.md): Keeping every copy, and making a rejoin cost what has changed: the kept log, and payloads reused by their digests.
- [relaying-workers](relaying-workers.md): Sends on another worker's associations.
- [releases-are-kept](releases-are-kept.md): Every released name is kept until no machine can hold its lineage. **Partly replaced** by [seal](seal.md).
- [one-check-of-removals](one-check-of-removals.md): A segment or a spool leaves the disk only with a permit.
- [request-window](request-window.md): Few sends wait ahead of a commit.
- [resumption](resumption.md): Which log may be resumed. **Partly replaced** by [proof-only](proof-only.md).
- [revealed](revealed.md): A machine remembers how much it has revealed. **Partly replaced** by [proof-only](proof-only.md).
- [routed-probes](routed-probes.md): Why no trial of a route moves the role.
- [routed-sites](routed-sites.md): Moving an address by BGP: announcing all the time against announcing on takeover, and routes that die with the gateway.
- [salvage](salvage.md): Two copies of a lost lineage, and the one rule that keeps their messages in order. **Replaced** by [spool](spool.md).
- [second-fault-in-an-outage](second-fault-in-an-outage.md): Second faults that still drop calls, and why.
- [shards](shards.md): Dividing the associations among threads, and what limits them.
- [shared-bytes](shared-bytes.md): The log's bytes are written once, and what compaction costs.
- [sharing-a-slow-link](sharing-a-slow-link.md): On a slow link, sends yield first.
- [signs-of-life](signs-of-life.md): Signs of life while output is held.
- [simulator](simulator.md): The simulator and the model, and the bugs that they found.
- [sixty-six](sixty-six.md): The 66 items that lost data or answered wrongly.
- [snapshots-are-facts](snapshots-are-facts.md): Copying gigabytes to a follower without pausing: a snapshot is facts, mixed into the live log.
- [soak-and-fleet](soak-and-fleet.md): What random workloads, the soak, separate machines and a fleet found.
- [spares](spares.md): Replacing a dead machine: an offer in the record, one claim at a time, and addresses that go with the side.
- [spent-copies](spent-copies.md): How a stale copy learns from the record not to repeat what was committed after it. **Replaced** by [spool](spool.md).
- [spool](spool.md): What is left of an ended lineage goes to the disk, and not into the event stream; and three losses that a stricter check found. **Partly replaced** by [seal](seal.md).
- [starved-or-overloaded](starved-or-overloaded.md): Starved or overloaded.
- [steady-path](steady-path.md): A shorter way for the ordinary message, and the huge pages that we built and removed.
- [one-pool](one-pool.md): One pool of threads for the shards, the packets and the streams.
- [streams-thread](streams-thread.md): One thread for the busy connections, and a busy application that decodes for itself. **Partly replaced** by [one-pool](one-pool.md).
- [copies-of-a-message](copies-of-a-message.md): What the streams' copies cost, and why TLS stays with libssl.
- [rated-rounds](rated-rounds.md): How long a round should be at the rated load.
- [idle-turns](idle-turns.md): A sign of life needs no turn.
- [structure](structure.md): A type for each role, the models' rules as assertions, two clocks, and what the whole legal range of the timers broke.
- [stuck-applications](stuck-applications.md): An application that hangs.
- [switchover](switchover.md): Swap the roles first, and hand over afterwards.
- [taking-no-more](taking-no-more.md): A node takes on no more than it can finish. **Partly replaced** by [one-policy](one-policy.md).
- [testing-passes](testing-passes.md): The passes of outside tests.
- [threat-model-attacked](threat-model-attacked.md): An attack on the threat model.
- [triage](triage.md): Sorting packets by urgency was built, lost, and was removed.
- [twins-after-a-loss](twins-after-a-loss.md): What happens to twins when every copy is lost, and what the drill had made of it.
- [two-disks](two-disks.md): Two disks, one log. **Partly replaced** by [proof-only](proof-only.md).
- [unreplicated-commits](unreplicated-commits.md): A commit frees its messages only once it is replicated; and what else stood between the simulator and a million clean seeds.
- [windows-of-one-packet](windows-of-one-packet.md): Goodput and sends in overload. **Partly replaced** by [one-policy](one-policy.md).
- [witnesses-and-handshakes](witnesses-and-handshakes.md): Faults that strike while an association opens or closes.
- [workers](workers.md): Sharing the associations among several instances, a generation at a time.
- [worst-stall](worst-stall.md): What sets the worst stall after a failure, and how we lengthened it ourselves.
- [yielding-workers](yielding-workers.md): Workers yield before their shares change.

## Bugs

Each file says how a bug showed, its cause, the fix and its cost, and the test. Its `Review` line has the bug's number in the outside review of 1.0.0, and says who found it.
[The ledger](ledger.md) says what became of each bug that the documents of that version admitted.

### Open

- [burst-passes-for-a-fault](bug-burst-passes-for-a-fault.md): A burst at the rated load stalls sends, and passes for a fault.
- [choked-link-stalls-the-peers](bug-choked-link-stalls-the-peers.md): A choked link stalls the peers.
- [deposition-is-not-heard-in-time](bug-deposition-is-not-heard-in-time.md): A deposed owner begins more batches before it hears of that.
- [exec-catches-up-slowly](bug-exec-catches-up-slowly.md): A program under `hitless exec` is slow to catch up.
- [exec-erlang-never-rests](bug-exec-erlang-never-rests.md): An Erlang program never rests.
- [exec-full-peer-stops-receipts](bug-exec-full-peer-stops-receipts.md): One peer that does not read stops all receipts of `rest`.
- [factory-timers-without-adoption](bug-factory-timers-without-adoption.md): Without adoption, a peer with factory timers waits for longer than 3 s.
- [filling-wal-passes-for-damage](bug-filling-wal-passes-for-damage.md): Without `wal.always`, a WAL that was filling passes for damage.
- [forced-drain-waits-for-a-hung-close](bug-forced-drain-waits-for-a-hung-close.md): A forced drain waits for ever for a leg that is closing at a hung backend.
- [former-owners-copies-have-no-peer](bug-former-owners-copies-have-no-peer.md): The parked copies of a former owner name no peer.
- [orderly-stop-lists-sends-twice](bug-orderly-stop-lists-sends-twice.md): An orderly stop of `hitless exec` lists each held send twice.
- [planned-restart-sets-requests-aside](bug-planned-restart-sets-requests-aside.md): A planned restart once set two open Diameter requests aside.
- [third-twin-repeats-notices](bug-third-twin-repeats-notices.md): With three twins, a hand-over can repeat failure notices.

### Partly mended

- [admission-meets-a-dead-arbiter](bug-admission-meets-a-dead-arbiter.md): An admission that was sent to an arbiter that had just died bound the primary for the whole outage.
- [arbiter-reset-twice](bug-arbiter-reset-twice.md): An arbiter that was reset twice could leave two primaries, or no protection for ever.
- [audit-aborts-a-sound-primary](bug-audit-aborts-a-sound-primary.md): The audit aborted a primary, and a last machine never started.
- [auto-commit-loses-late-notices](bug-auto-commit-loses-late-notices.md): With `auto_commit`, a late notice died with the owner that had just taken it.
- [backlog-fills-the-disks](bug-backlog-fills-the-disks.md): A backlog filled both disks, and could then not be read.
- [blame-outlasts-the-repair](bug-blame-outlasts-the-repair.md): A mended port stayed blamed for one more hold-down.
- [closes-that-meet-a-dead-path](bug-closes-that-meet-a-dead-path.md): A peer aborts its graceful close when our answer takes a dead path, or waits.
- [commands-that-a-disk-missed](bug-commands-that-a-disk-missed.md): A machine whose disk had missed a block, or was new, went on without the command.
- [damage-told-in-vain](bug-damage-told-in-vain.md): A spool said `damaged` though nothing was lost.
- [dead-programs-kernel-acknowledges](bug-dead-programs-kernel-acknowledges.md): A killed program's kernel went on acknowledging, and those copies expired.
- [exec-clocks-of-twins](bug-exec-clocks-of-twins.md): A successor judged the age of open requests by another machine's clock.
- [exec-done-messages-are-set-aside](bug-exec-done-messages-are-set-aside.md): `hitless exec` set aside messages that were done.
- [exec-exit-drops-the-queue](bug-exec-exit-drops-the-queue.md): A program that exits with 0 loses the messages in its queue, and nothing says so.
- [exec-file-of-two-pairs](bug-exec-file-of-two-pairs.md): One pair's set-aside messages were passed to another.
- [exec-last-reads](bug-exec-last-reads.md): What a program had read, and not acted on, is lost with it.
- [exec-planned-restart](bug-exec-planned-restart.md): A planned restart lost an answer, and writes at a shutdown went untold.
- [exec-signal-goes-to-another-thread](bug-exec-signal-goes-to-another-thread.md): A signal can miss the main thread, so that a Python server does not end.
- [exec-sleeping-threads](bug-exec-sleeping-threads.md): A thread that sleeps over a message loses it, or has hundreds set aside. **Replaced** by [exec-receipts](exec-receipts.md).
- [exec-stp-false-contract](bug-exec-stp-false-contract.md): The packaged osmo-stp lost its queue at a planned restart.
- [exec-two-way-relay](bug-exec-two-way-relay.md): A planned restart lost the last answers of a Diameter relay with requests both ways.
- [failed-wal-eats-the-room](bug-failed-wal-eats-the-room.md): A failed WAL ate the room that was made for it.
- [failsafe-mode-after-one-late-read](bug-failsafe-mode-after-one-late-read.md): One late read cost the pair its takeover.
- [feed-gives-a-ue-anothers-message](bug-feed-gives-a-ue-anothers-message.md): `feed` gave a message about a UE to a later association.
- [feed-on-another-link](bug-feed-on-another-link.md): `mailbox feed` delivered on another link.
- [firewall-keeps-a-brief-associations-tag](bug-firewall-keeps-a-brief-associations-tag.md): A firewall kept the tag of a brief association, and its successor had only one path.
- [forgotten-send-takes-a-tsn](bug-forgotten-send-takes-a-tsn.md): A send that an old WAL forgot took a new send's TSN.
- [frozen-adopter-keeps-the-route](bug-frozen-adopter-keeps-the-route.md): A frozen machine kept the route to its successor's own address.
- [full-memory-costs-associations](bug-full-memory-costs-associations.md): With `receive_memory` full for long, usrsctp peers abort.
- [handshake-and-close](bug-handshake-and-close.md): Wrong answers in the handshake and the close.
- [hiccup-collapses-the-peak](bug-hiccup-collapses-the-peak.md): A short shortage of processor time cost many times its size.
- [inherited-backlog-is-not-timed](bug-inherited-backlog-is-not-timed.md): Each loss in an inherited backlog cost a whole timeout.
- [key-without-a-secret](bug-key-without-a-secret.md): A key file with no secret was accepted.
- [killed-backend-keeps-its-legs](bug-killed-backend-keeps-its-legs.md): A killed backend kept its peers for as long as its kernel kept their legs.
- [late-host-passes-for-silent-segment](bug-late-host-passes-for-silent-segment.md): A standby took its own wait for a silent segment.
- [late-radio-node-taken-for-deaf](bug-late-radio-node-taken-for-deaf.md): A radio node that was 3 s late had its void messages delivered.
- [late-samples-lengthen-the-timeout](bug-late-samples-lengthen-the-timeout.md): One slow sync after a handshake made a later power cut stall for over 3 s.
- [later-copy-follows-a-stale-primary](bug-later-copy-follows-a-stale-primary.md): A node gave up its later copy, and followed a stale primary.
- [later-wal-is-called-corrupt](bug-later-wal-is-called-corrupt.md): A release that is gone back to calls the WAL corrupt.
- [lineage-name-used-twice](bug-lineage-name-used-twice.md): An older arbiter made a cold start use a lineage's name again.
- [load-costs-the-standby](bug-load-costs-the-standby.md): Load alone cost the standby, and starved gateways lose associations.
- [local-users](bug-local-users.md): A local user could harm the sidecar, announce the addresses, or be any application.
- [log-moves-unprotected](bug-log-moves-unprotected.md): The pair was unprotected while its log returned to the link.
- [machines-differ-yet-protected](bug-machines-differ-yet-protected.md): Machines that differed stayed "protected".
- [mailbox-fails-mid-upgrade](bug-mailbox-fails-mid-upgrade.md): Half-way through an upgrade, `hitless mailbox` on the standby failed without saying why.
- [missed-key-makes-a-second-primary](bug-missed-key-makes-a-second-primary.md): A machine that had missed a change of the key deposed the primary.
- [namesake-takes-the-record](bug-namesake-takes-the-record.md): A second pair of the same name took a live pair's record.
- [nat-passes-only-heartbeats](bug-nat-passes-only-heartbeats.md): A NAT's rejection of the second path ended associations.
- [never-sent-is-not-forwarded](bug-never-sent-is-not-forwarded.md): Messages that were never sent were listed as in doubt, and twice.
- [one-address-peer-gives-up](bug-one-address-peer-gives-up.md): A peer that takes one address gave up before that address moved.
- [one-application-hides-another](bug-one-application-hides-another.md): One application hid another, and a "protected" pair stood still.
- [one-application-locks-out-another](bug-one-application-locks-out-another.md): One application locked out another.
- [one-packet-crashes-both](bug-one-packet-crashes-both.md): A bug that a packet reaches cost both machines.
- [one-peer-takes-more-than-its-share](bug-one-peer-takes-more-than-its-share.md): One peer could take all of the memory, or of the loop.
- [peers-that-come-and-go-mislead-the-checks](bug-peers-that-come-and-go-mislead-the-checks.md): Two wrong conclusions from peers that come and go.
- [plain-protected](bug-plain-protected.md): The pair said plain "protected" though it knew better.
- [port-fails-again](bug-port-fails-again.md): A port that failed a second time kept its address.
- [private-addresses](bug-private-addresses.md): We named private addresses to peers that could not use them.
- [probation-leaves-a-hole](bug-probation-leaves-a-hole.md): After a resumption, SACKed messages wait behind a hole.
- [protected-without-a-disk](bug-protected-without-a-disk.md): A pair said "protected", and `drain` let the standby go, while the primary had given up its disk.
- [registration-is-swallowed](bug-registration-is-swallowed.md): An ASP's successor was given the answer to another registration.
- [reload-splits-the-pair](bug-reload-splits-the-pair.md): A reload split the pair while the mate could not be asked.
- [renumbering-splits-the-segment](bug-renumbering-splits-the-segment.md): While the service addresses were changed, the machines missed each other.
- [replayed-rejection](bug-replayed-rejection.md): A successor replayed an old rejection, and ended the association.
- [routes-taken-on-trust](bug-routes-taken-on-trust.md): A routed pair said "protected" though its router refuses its routes, or BFD was not up.
- [shared-faults](bug-shared-faults.md): A standby blamed for what both machines share.
- [shutdown-ack-behind-a-firewall](bug-shutdown-ack-behind-a-firewall.md): A stateful firewall dropped every SHUTDOWN ACK of some closes.
- [silent-peer-lives-on](bug-silent-peer-lives-on.md): A silent peer's association was still up after 30 minutes.
- [site-loss-of-300-pairs](site-loss-of-300-pairs.md): The roll, the loss and the return of a site on separate machines; why reads wait longer for a slow etcd.
- [site-loss-on-full-hosts](bug-site-loss-on-full-hosts.md): The loss of a site stalled pairs on overloaded hosts.
- [slow-core-stays-behind](bug-slow-core-stays-behind.md): One overloaded core stays behind the peers' timers.
- [slow-handshake-spoils-round-trips](bug-slow-handshake-spoils-round-trips.md): An association whose handshake met one fault stalled for up to 11 s at the next.
- [spare-deaf-after-an-older-arbiter](bug-spare-deaf-after-an-older-arbiter.md): A spare ignored every offer once the arbiter had gone back in time.
- [starved-primary-keeps-its-role](bug-starved-primary-keeps-its-role.md): A flaw of a starved primary's own kept the role in place.
- [steering-hook-is-trusted](bug-steering-hook-is-trusted.md): The pair took a steering hook's work for done.
- [steering-keeps-a-back-off](bug-steering-keeps-a-back-off.md): Steering kept a peer's timeout doubled, up to 16 s.
- [successor-forgets-a-refusal](bug-successor-forgets-a-refusal.md): A successor accepted an INIT that the pair had just refused.
- [trial-omits-the-history](bug-trial-omits-the-history.md): The arbiter's trial did not try what a takeover writes.
- [trial-strands-handshakes](bug-trial-strands-handshakes.md): A trial stranded handshakes behind a stateful firewall.
- [trials-of-a-bad-port](bug-trials-of-a-bad-port.md): The standby's trials caused the stalls behind a bad port.
- [two-primaries](bug-two-primaries.md): A cut-off primary went on beside its successor.
- [unconfirmed-survivor](bug-unconfirmed-survivor.md): An association whose peer has not confirmed the survivor's address is aborted.
- [upgrade-sticks-on-a-spool](bug-upgrade-sticks-on-a-spool.md): The upgrade from 1.0.0 stuck half-way if a spool waited.
- [values-that-widen-a-command](bug-values-that-widen-a-command.md): `mailbox drop --all=false` deleted everything.
- [wrong-node-wins](bug-wrong-node-wins.md): A machine that had lost its mate and its peers could keep the role.

### Mended

- [A deaf standby that takes over can end an association](bug-deaf-standby-ends-a-call.md)
- [A lone primary withholds its messages without end](bug-lone-primary-withholds.md)
- [A peer times out after a power cut in a storm](bug-power-cut-in-a-storm.md)
- [A rejection that waited in a cut link ends an association](bug-late-rejection.md)
- [A sound pair is unprotected while its only peer keeps reconnecting](bug-sound-pair-unprotected.md)
- [A spare waits without end for a side that is in use](bug-spare-waits-for-a-side.md)
- [A standby that is cut off as it is admitted takes over with too little](bug-admitted-standby-lacks-facts.md)
- [aborts-stop-the-loop](bug-aborts-stop-the-loop.md): Aborts of associations with full queues ended other peers' calls.
- [absent-machine-is-forgotten](bug-absent-machine-is-forgotten.md): An absent machine's disk and spools were forgotten.
- [allowed-backlog-fails-the-disk-trial](bug-allowed-backlog-fails-the-disk-trial.md): A backlog within the disk's own limits made the pair unprotected.
- [anothers-association-said-ended](bug-anothers-association-said-ended.md): Another worker's live association was said to have ended.
- [answer-overtakes-the-backlog](bug-answer-overtakes-the-backlog.md): The answer to an order overtook the backlog that `hitless exec` waits out by it.
- [answer-to-a-predecessors-request](bug-answer-to-a-predecessors-request.md): A Diameter request got the answer to another subscriber's.
- [answers-that-leave-messages-out](bug-answers-that-leave-messages-out.md): `export` and `status` left messages out without a word.
- [arbiter-from-a-service-address](bug-arbiter-from-a-service-address.md): Connections to etcd left from a service address.
- [arbiter-note-is-not-synced](bug-arbiter-note-is-not-synced.md): After a move of the arbiter, a power cut kept the primary from resuming.
- [arbiter-that-takes-no-writes](bug-arbiter-that-takes-no-writes.md): "Protected" while the arbiter took no writes.
- [arp-dropped-under-an-alternative-name](bug-arp-dropped-under-an-alternative-name.md): No ARP replies on an interface that is given by an alternative name.
- [backend-has-a-peers-limits](bug-backend-has-a-peers-limits.md): A backend was held to the limits of one peer.
- [backend-is-known-by-its-name](bug-backend-is-known-by-its-name.md): A backend was known by its name.
- [backends-hide-a-cut](bug-backends-hide-a-cut.md): A pool's backends hid that the primary was cut off from its peers.
- [bad-sector-costs-its-batch](bug-bad-sector-costs-its-batch.md): A bad sector cost its whole batch, and passed for a torn write at the end.
- [bad-sector-in-an-unused-file](bug-bad-sector-in-an-unused-file.md): A bad sector in an unused file of the WAL dropped every call.
- [block-hits-a-bystander](bug-block-hits-a-bystander.md): A block aborted a peer that had merely listed the address.
- [blocks-through-upgrades](bug-blocks-through-upgrades.md): An upgrade from 1.0.0 revived a lifted block, or lost a stored one.
- [both-machines-die](bug-both-machines-die.md): By default, the death of both machines lost what was unread.
- [brief-outage-closes-peers](bug-brief-outage-closes-peers.md): A backend that was cut off for 5.5 s rejected its peers' replays.
- [burst-costs-a-starved-standby](bug-burst-costs-a-starved-standby.md): A burst cost a standby that was short of cores, though it carried five times the rated load.
- [busy-machine-never-hands-in](bug-busy-machine-never-hands-in.md): A spool waited for a healthy machine that served another pair.
- [busy-primary-sends-by-its-cut-port](bug-busy-primary-sends-by-its-cut-port.md): A busy primary sent through its own cut port.
- [certificate-takes-a-pool](bug-certificate-takes-a-pool.md): A certificate that bore a pool's name was admitted to its mailbox.
- [chance-in-tests](bug-chance-in-tests.md): Tests that failed by chance.
- [check-straddles-a-restart](bug-check-straddles-a-restart.md): A check that straddled a restart had sound legs aborted.
- [checker-misorders-workers](bug-checker-misorders-workers.md): The check of the promises reported false disorder among workers.
- [checker-overlooks-narrow-disks](bug-checker-overlooks-narrow-disks.md): The simulator's checker overlooked disks that its own plan had made slow.
- [checkpoint-before-its-up](bug-checkpoint-before-its-up.md): A checkpoint was hidden until its association's `Up` had been consumed.
- [clean-gives-messages-to-another-pair](bug-clean-gives-messages-to-another-pair.md): A machine that changed pairs gave its former pair's messages to the new one.
- [close-after-a-crash](bug-close-after-a-crash.md): A peer that closed just after a crash aborted, or got its messages a minute late.
- [close-is-taken-for-a-death](bug-close-is-taken-for-a-death.md): A backend's close was always taken for its death.
- [cold-start-in-a-former-store](bug-cold-start-in-a-former-store.md): A cold start in a former store ran beside a later lineage.
- [cold-start-raises-no-alert](bug-cold-start-raises-no-alert.md): A cold start that ended every association raised no alert.
- [command-aborts-at-a-closed-pipe](bug-command-aborts-at-a-closed-pipe.md): A command aborts when its reader has gone.
- [commands-answer-early](bug-commands-answer-early.md): Commands said "done" before their change was safe.
- [commands-answer-too-soon](bug-commands-answer-too-soon.md): `drain` refused, and `fleet reload` succeeded, a moment too soon.
- [commands-destroy-a-spool](bug-commands-destroy-a-spool.md): Two commands could destroy the last copy of a spool.
- [committed-again-after-two-filling-wals](bug-committed-again-after-two-filling-wals.md): Committed messages came again after two filling WALs.
- [connect-behind-aborts](bug-connect-behind-aborts.md): A Connect was refused for room that earlier aborts had freed.
- [connect-is-never-answered](bug-connect-is-never-answered.md): An order that was open at `Lost` had no answer.
- [cookie-of-an-ended-lineage](bug-cookie-of-an-ended-lineage.md): usrsctp repeated the cookie of an ended lineage for minutes.
- [copies-freed-too-early](bug-copies-freed-too-early.md): Copies were freed too early.
- [crash-after-an-address-is-deleted](bug-crash-after-an-address-is-deleted.md): Four packets from any peer crashed both machines.
- [cut-off-primary-wins-the-race](bug-cut-off-primary-wins-the-race.md): A primary that was cut off won the race for the record.
- [damaged-record-is-believed](bug-damaged-record-is-believed.md): One flipped bit in the record renamed the living lineage.
- [damaged-spool-beside-an-old-wal](bug-damaged-spool-beside-an-old-wal.md): The simulator missed that damage had destroyed a message's last copy.
- [damaged-wal-is-deleted](bug-damaged-wal-is-deleted.md): A WAL that could not be read to its end was deleted.
- [data-goes-by-a-mate-that-misses-its-peer](bug-data-goes-by-a-mate-that-misses-its-peer.md): DATA went by a mate that missed its peer, and the association ended.
- [dead-workers-keep-successors-out](bug-dead-workers-keep-successors-out.md): The connections of a vanished machine kept its successor's out.
- [deposition-drops-sends](bug-deposition-drops-sends.md): A deposition dropped sends without a notice.
- [dial-waits-for-old-association](bug-dial-waits-for-old-association.md): A lone primary could not redial a peer that had missed its ABORT.
- [diameter-identity-and-state](bug-diameter-identity-and-state.md): Another Diameter identity went unnoticed, and the Origin-State-Id told the wrong thing.
- [directive-lost-at-an-admission](bug-directive-lost-at-an-admission.md): A directive that was called safe was lost at an admission.
- [disk-error-takes-the-fragments](bug-disk-error-takes-the-fragments.md): A disk error at a spool's release deleted its fragments.
- [disk-given-up](bug-disk-given-up.md): While the primary's disk was given up, the death of both machines lost all that was unread.
- [displaced-machine-forgets-its-reloads](bug-displaced-machine-forgets-its-reloads.md): A machine that lost its side asked the arbiter of its first start.
- [doubts-pass-for-finished](bug-doubts-pass-for-finished.md): A lineage's end turned a pool's messages in doubt into finished ones.
- [drain-of-a-joining-node](bug-drain-of-a-joining-node.md): `drain` consented to the loss of a copy that a joining node had yet to spool.
- [drain-refuses-for-a-new-association](bug-drain-refuses-for-a-new-association.md): `drain` refused because of an association that had just opened.
- [drawn-sites](bug-drawn-sites.md): What sites drawn at random showed of the verdict.
- [drill-counts-sends-by-rank](bug-drill-counts-sends-by-rank.md): The drill counted each association's sends under another's number.
- [drills-that-could-not-fail](bug-drills-that-could-not-fail.md): Drills that checked too little, or said too much.
- [drop-deletes-files-of-held-copies](bug-drop-deletes-files-of-held-copies.md): `mailbox drop --retained` deleted files with copies of unread messages.
- [drop-takes-held-copies](bug-drop-takes-held-copies.md): Just after a takeover, `mailbox drop --retained` took a pool's held copies.
- [dropped-reads-return](bug-dropped-reads-return.md): Dropped reads came back with a replaced machine.
- [earlier-proxy-releases-held-copies](bug-earlier-proxy-releases-held-copies.md): During a roll, the earlier release deleted a dead backend's copies.
- [earlier-sends-pile-up](bug-earlier-sends-pile-up.md): The library kept every copy of a send that failed again and again.
- [earlier-standby-says-protected](bug-earlier-standby-says-protected.md): A node of the earlier version says "protected" while its mate says not.
- [early-files-lose-unread-copies](bug-early-files-lose-unread-copies.md): Copies that moved to files within seconds were not held.
- [empty-table-is-full](bug-empty-table-is-full.md): An empty table is "full".
- [enclosed-socket-hangs-the-gateway](bug-enclosed-socket-hangs-the-gateway.md): A local application could hang the gateway.
- [end-restates-its-queue](bug-end-restates-its-queue.md): The end of an association owed a follower its whole send queue at once.
- [ended-overload-is-replayed](bug-ended-overload-is-replayed.md): A radio node's successor was replayed an overload that had ended.
- [ends-amid-a-rewrite](bug-ends-amid-a-rewrite.md): Long queues that ended amid a rewrite of the WALs stopped the whole pair.
- [examples-and-ordinary-peers](bug-examples-and-ordinary-peers.md): The examples died of ordinary peers, or harmed them.
- [exception-through-a-coroutine](bug-exception-through-a-coroutine.md): In Python, an exception that had passed a coroutine lost an untouched batch.
- [exec-abort-behind-a-full-socket](bug-exec-abort-behind-a-full-socket.md): A program could not abort the peer that had filled its socket.
- [exec-address-means-an-ended-association](bug-exec-address-means-an-ended-association.md): Under `hitless exec`, a successor's writes went to a peer's earlier association.
- [exec-backlog-uses-up-the-claim](bug-exec-backlog-uses-up-the-claim.md): Under `hitless exec`, a large backlog had every association aborted.
- [exec-calls-that-pass-by](bug-exec-calls-that-pass-by.md): Under `hitless exec`, a child with a clean environment read our header before each message.
- [exec-cancelled-invite](bug-exec-cancelled-invite.md): A successor was given an INVITE that had been cancelled.
- [exec-close-in-a-handover](bug-exec-close-in-a-handover.md): A close during a planned restart discarded messages that the program was never offered.
- [exec-connect-meets-the-peers](bug-exec-connect-meets-the-peers.md): Under `hitless exec`, the first writes to a peer vanished if its association came by itself.
- [exec-credit-is-granted-twice](bug-exec-credit-is-granted-twice.md): A program that outran its sidecar exceeded the reserve, and its death aborted a slow peer.
- [exec-daemon-outlived](bug-exec-daemon-outlived.md): `hitless exec` missed a daemon's failure.
- [exec-dead-helper](bug-exec-dead-helper.md): The death of a worker that never used a socket went unnoticed.
- [exec-descriptors](bug-exec-descriptors.md): The preloaded library confused descriptors.
- [exec-diameter-neighbours](bug-exec-diameter-neighbours.md): A planned restart ended freeDiameterd's link to another freeDiameterd.
- [exec-drawn-port](bug-exec-drawn-port.md): A port that was drawn by chance swapped two links.
- [exec-drops-the-last-copy](bug-exec-drops-the-last-copy.md): When the pair lost its state, `hitless exec` threw away messages of which it had the last copy.
- [exec-early-signal](bug-exec-early-signal.md): A signal early in a call did not interrupt it.
- [exec-ended-association-in-the-way](bug-exec-ended-association-in-the-way.md): An association that had ended swallowed sends, or killed each successor.
- [exec-error-erases-a-request](bug-exec-error-erases-a-request.md): An M3UA Error about another message kept an ASP Active out of the replay.
- [exec-exception-destroys-the-backlog](bug-exec-exception-destroys-the-backlog.md): A close destroyed the unread messages, and an uncaught exception closed everything.
- [exec-export-without-a-successor](bug-exec-export-without-a-successor.md): With no successor yet, the export hid all that was in doubt.
- [exec-failed-replay](bug-exec-failed-replay.md): A replay that failed cost the association's messages.
- [exec-failed-sends-vanish](bug-exec-failed-sends-vanish.md): Accepted sends vanished when no program read their notices.
- [exec-false-end-of-file](bug-exec-false-end-of-file.md): A program that had lost its place was shown a clean end of a stream that it had not had whole.
- [exec-false-random](bug-exec-false-random.md): The test of freeDiameterd changed the program.
- [exec-false-rest](bug-exec-false-rest.md): A program that waited for its sidecar was taken for idle.
- [exec-faults-and-poll-errors](bug-exec-faults-and-poll-errors.md): A bad buffer killed the program, and `poll` showed no error.
- [exec-fed-send-vanishes](bug-exec-fed-send-vanishes.md): A send that was fed back vanished under `hitless exec`.
- [exec-feed-makes-others-repeat](bug-exec-feed-makes-others-repeat.md): An unsent message that was fed back made others repeat.
- [exec-fenced-threads-are-starved](bug-exec-fenced-threads-are-starved.md): A program whose sends all wait is fed too slowly, however many threads it has.
- [exec-finishes-what-is-in-hand](bug-exec-finishes-what-is-in-hand.md): An answer finished a message that the program still had.
- [exec-go-readers](bug-exec-go-readers.md): Under `rest`, a Go program with several readers lost the messages in hand.
- [exec-held-request](bug-exec-held-request.md): A held request was set aside though it could be given again.
- [exec-inference-destroys](bug-exec-inference-destroys.md): A wrong guess about a finished message destroyed it, so the pair now retains each read.
- [exec-instant-replay](bug-exec-instant-replay.md): A replayed answer came too fast for freeDiameterd.
- [exec-killed-sidecar-leaves-things](bug-exec-killed-sidecar-leaves-things.md): A kill of `hitless exec` lost held lines, and left the program's children.
- [exec-last-writes](bug-exec-last-writes.md): `hitless exec` dropped writes that `send` had accepted.
- [exec-late-notices-lack-their-peer](bug-exec-late-notices-lack-their-peer.md): Late failure notices were set aside without their peer.
- [exec-late-receipt](bug-exec-late-receipt.md): A late `hitless_done` finished a successor's message.
- [exec-lingering-wrapper](bug-exec-lingering-wrapper.md): A wrapper that outlived its program cost the associations.
- [exec-links-swapped](bug-exec-links-swapped.md): A successor was given its links to one peer swapped.
- [exec-listed-address](bug-exec-listed-address.md): Under `hitless exec`, one peer's answers went to another that listed the same address.
- [exec-listener-turns-writable](bug-exec-listener-turns-writable.md): osmo-stp spun on `accept` at the end of a restart.
- [exec-message-kills-every-successor](bug-exec-message-kills-every-successor.md): One message killed every successor.
- [exec-open-bugs-tried](exec-open-bugs-tried.md): What was tried for each open bug of `hitless exec`.
- [exec-open-requests-uncounted](bug-exec-open-requests-uncounted.md): Under `hitless exec`, a Diameter relay that died lost more requests than were counted.
- [exec-orphan](bug-exec-orphan.md): `hitless exec` killed a daemon when an orphan of it failed.
- [exec-overload-aborts-associations](bug-exec-overload-aborts-associations.md): Under overload a successor aborted sound associations.
- [exec-owner-of-a-lost-lineage](bug-exec-owner-of-a-lost-lineage.md): Under `hitless exec`, a twin that had missed the end of its lineage stayed the owner.
- [exec-peek-answered-twice](bug-exec-peek-answered-twice.md): A message that was answered on a peek was answered twice.
- [exec-pieces-repeated](bug-exec-pieces-repeated.md): Under `hitless exec`, a relay that reads a message in pieces forwards some twice.
- [exec-port-taken-for-protocol](bug-exec-port-taken-for-protocol.md): A peer's port was taken for a protocol.
- [exec-recvmmsg-swallows-the-end](bug-exec-recvmmsg-swallows-the-end.md): Under `hitless exec`, `recvmmsg` swallowed the end of an aborted association.
- [exec-registration-is-guessed](bug-exec-registration-is-guessed.md): An ASP's successor got the answer to another registration.
- [exec-rejoin-read-before-the-end](bug-exec-rejoin-read-before-the-end.md): A successor read a peer's new association before the end of its old one.
- [exec-relay-repeats](bug-exec-relay-repeats.md): A relay under `hitless exec` forwarded messages twice.
- [exec-replaced-twin-lives](bug-exec-replaced-twin-lives.md): `feed` did not wait for a replaced twin that lived on.
- [exec-replay-changes-routes](bug-exec-replay-changes-routes.md): A replay gave osmo-stp other routes than it had had.
- [exec-replay-kills-every-successor](bug-exec-replay-kills-every-successor.md): A replayed request killed every successor.
- [exec-replay-renumbers-contexts](bug-exec-replay-renumbers-contexts.md): A planned restart of the guide's osmo-stp aborted its ASPs.
- [exec-replay-swallows-news](bug-exec-replay-swallows-news.md): A replay of M3UA swallowed announcements that were news to the peer.
- [exec-request-ends-with-its-association](bug-exec-request-ends-with-its-association.md): An open Diameter request was dropped when its association ended.
- [exec-request-recorded-twice](bug-exec-request-recorded-twice.md): A stopped program and its successor both acted on a Diameter request.
- [exec-restart-cuts-a-replay](bug-exec-restart-cuts-a-replay.md): Under `hitless exec`, a peer's restart cut a successor's replay short.
- [exec-restart-repeats-forwards](bug-exec-restart-repeats-forwards.md): A planned restart of a relay had requests served twice.
- [exec-restart-waits-in-vain](bug-exec-restart-waits-in-vain.md): A planned restart waited a second for answers that had failed.
- [exec-retained-reads-are-evicted](bug-exec-retained-reads-are-evicted.md): Retained reads were evicted at the bound.
- [exec-signal-handlers](bug-exec-signal-handlers.md): A signal's handler could hang a program under `hitless exec`.
- [exec-sigpipe-before-the-error](bug-exec-sigpipe-before-the-error.md): Under `hitless exec`, the first send after an ABORT could raise SIGPIPE.
- [exec-sip-link-numbers](bug-exec-sip-link-numbers.md): Kamailio gave one client's responses to another.
- [exec-slow-death](bug-exec-slow-death.md): A program that was slow to die lost its associations.
- [exec-small-send-buffer](bug-exec-small-send-buffer.md): With a small `send_buffer`, a program's death aborted a slow peer.
- [exec-splice-escapes-the-fence](bug-exec-splice-escapes-the-fence.md): A blocking `splice` carried out work that was then undone.
- [exec-stall-in-a-handover](bug-exec-stall-in-a-handover.md): Under `hitless exec`, a stall of the machine used up a program's time to finish.
- [exec-surviving-worker](bug-exec-surviving-worker.md): A worker stored a request that the successor was given too.
- [exec-test-counts-held-lines](bug-exec-test-counts-held-lines.md): `exec_pair/under_load` failed by chance.
- [exec-tests-by-chance](bug-exec-tests-by-chance.md): Tests of `hitless exec` that skipped themselves or failed by chance.
- [exec-transcript-misses-turns](bug-exec-transcript-misses-turns.md): A transcript missed seven turns that a session can take.
- [exec-twins-leftovers](bug-exec-twins-leftovers.md): A twin under `hitless exec` met the leftovers of an earlier turn.
- [exec-unread-of-ended](bug-exec-unread-of-ended.md): `hitless exec` discarded the messages of an association that had ended.
- [exec-unseen-close](bug-exec-unseen-close.md): Java's `close` was not seen.
- [exec-void-messages-in-no-export](bug-exec-void-messages-in-no-export.md): The export omitted void messages while the successor ran.
- [exec-wait-that-is-no-rest](bug-exec-wait-that-is-no-rest.md): A poll that did not wait finished the messages in hand.
- [exec-write-before-handshake](bug-exec-write-before-handshake.md): A write before the handshake could die with the machine.
- [exec-writes-that-meet-an-abort](bug-exec-writes-that-meet-an-abort.md): Under `hitless exec`, writes that met the peer's ABORT did not come back.
- [expired-authority-masks-a-reload](bug-expired-authority-masks-a-reload.md): An expired authority let `reload` take any invalid certificate.
- [expired-authority-unseen](bug-expired-authority-unseen.md): One valid authority hid another's expiry.
- [export-forgets-a-machine-that-was-given-up](bug-export-forgets-a-machine-that-was-given-up.md): An export passed for whole without another machine's retained reads.
- [export-is-not-synced](bug-export-is-not-synced.md): A power cut after `spool export` and `spool remove` lost the messages.
- [export-omits-what-waits-for-the-list](bug-export-omits-what-waits-for-the-list.md): An export said `whole` while thousands of messages waited for the list.
- [export-repeats-what-was-handled](bug-export-repeats-what-was-handled.md): `spool export` gave, with no flag, what the application had handled.
- [export-revives-messages](bug-export-revives-messages.md): The manual's restore from a spool repeated and reordered messages.
- [exposed-too-late](bug-exposed-too-late.md): An association whose idle path had failed was listed as exposed only after half a minute.
- [failsafe-mode-with-a-wal](bug-failsafe-mode-with-a-wal.md): With `wal.always`, failsafe mode did not work.
- [false-side-taken](bug-false-side-taken.md): A restarted standby that cannot hear a slower primary takes itself for a second machine.
- [farewell-outlives-the-core](bug-farewell-outlives-the-core.md): A core's farewell outlived it, so the node shunned its successor.
- [fed-message-is-voided](bug-fed-message-is-voided.md): `feed` succeeded, and a Reset voided the message.
- [fed-send-never-leaves](bug-fed-send-never-leaves.md): Unsent messages that were fed back never reached the peer.
- [fed-sends-share-one-name](bug-fed-sends-share-one-name.md): Sends that were fed to a pool's backend shared one name.
- [feed-reaches-another-peer](bug-feed-reaches-another-peer.md): `feed` gave one peer's messages to another, through a pool's source port.
- [feed-reverses-an-import](bug-feed-reverses-an-import.md): `feed` delivered imported copies behind later messages of their stream.
- [fence-refused-by-debians-kernel](bug-fence-refused-by-debians-kernel.md): The fence did not load on Debian 12's kernel.
- [fence-refused-by-newer-kernels](bug-fence-refused-by-newer-kernels.md): The fence did not load on Linux 7.
- [fence-that-was-not-there](bug-fence-that-was-not-there.md): A fence that faced the wrong way, was passed by, or was gone.
- [finish-before-the-news](bug-finish-before-the-news.md): `Finish` said yes for commits that no gateway had.
- [finish-consumes](bug-finish-consumes.md): `Finish` consumed events that the application was keeping.
- [finish-is-forgotten](bug-finish-is-forgotten.md): A rolling restart takes back the 60 s after `Finish`.
- [firewall-drops-our-own-packets](bug-firewall-drops-our-own-packets.md): A stateful firewall dropped the pair's own packets.
- [flapping-asp-is-left-inactive](bug-flapping-asp-is-left-inactive.md): An ASP that did not wait for its acknowledgements was left inactive.
- [fleet-commands-stop](bug-fleet-commands-stop.md): One pair stopped the fleet's commands, and one file a gateway.
- [fleet-passes-over-idle-spares](bug-fleet-passes-over-idle-spares.md): `fleet reload` and `fleet roll` passed over idle spares.
- [fleet-reload-refuses-a-password](bug-fleet-reload-refuses-a-password.md): `fleet reload` cannot change a pair's etcd password.
- [flipped-bit-in-the-last-batch](bug-flipped-bit-in-the-last-batch.md): A flipped bit in the WAL's last batch passed for a torn write.
- [floating-address-goes-back](bug-floating-address-goes-back.md): A floating address went back to a deaf primary.
- [floating-address-on-a-bad-port](bug-floating-address-on-a-bad-port.md): A floating address stayed on a bad port.
- [flood-keeps-the-standby-out](bug-flood-keeps-the-standby-out.md): A stranger's flood kept the standby from joining.
- [forbidden-wal-is-removed](bug-forbidden-wal-is-removed.md): A sound WAL that the gateway might not open was removed.
- [forged-command](bug-forged-command.md): A command could be forged, repeated, or moved to the other machine.
- [forged-segments-fill-memory](bug-forged-segments-fill-memory.md): Forged datagrams of the log could fill 512 MiB.
- [forgotten-hole-waits-five-seconds](bug-forgotten-hole-waits-five-seconds.md): One fault could make a hole that waited for 5 s.
- [forgotten-verdicts](bug-forgotten-verdicts.md): A broken port was forgotten, and the pair said "protected".
- [former-arbiter-returns](bug-former-arbiter-returns.md): A standby that had agreed to a restoration took over in the former store.
- [former-exec-drops-its-earlier-sends](bug-former-exec-drops-its-earlier-sends.md): A former owner under `hitless exec` dropped its last copies.
- [fragmented-memory](bug-fragmented-memory.md): Fragmented memory can exceed the limits that are set.
- [fragments-split-with-a-given-up-machine](bug-fragments-split-with-a-given-up-machine.md): A message that was split with a given-up machine was lost.
- [full-list-is-fed-twice](bug-full-list-is-fed-twice.md): Feeding a full list delivered some messages twice.
- [full-room-passes-without-copies](bug-full-room-passes-without-copies.md): Messages passed without copies while the copies' room was full.
- [full-standby-erases-its-wal](bug-full-standby-erases-its-wal.md): A standby with a full disk erased its WAL in vain.
- [gap-that-another-copy-closes](bug-gap-that-another-copy-closes.md): A spool was called damaged after two WALs had been filling.
- [guide-and-python-crash](bug-guide-and-python-crash.md): The guide's code for spools, and an older Python package, ended their process.
- [half-a-commit](bug-half-a-commit.md): A worker saw half of another's commit.
- [hand-over-repeats-notices](bug-hand-over-repeats-notices.md): After a hand-over, the twin's spool repeated what the former owner had had.
- [hidden-gap-blocks](bug-hidden-gap-blocks.md): Hiding the gap blocks made a stall of 2 s one of 3 to 19 s.
- [history-of-a-restored-arbiter](bug-history-of-a-restored-arbiter.md): `history` named the wrong primary after the arbiter was restored.
- [hitches-put-off-failsafe-mode](bug-hitches-put-off-failsafe-mode.md): Hitches in the heartbeats put failsafe mode off.
- [hoarders-keep-the-loans](bug-hoarders-keep-the-loans.md): A peer with a few addresses could keep the other peers' messages out.
- [holes-fill-at-once](bug-holes-fill-at-once.md): When many holes filled, healthy peers lost their calls.
- [hook-misses-a-short-role](bug-hook-misses-a-short-role.md): The role hook missed a short role.
- [hung-backend-stops-the-others](bug-hung-backend-stops-the-others.md): One hung Diameter server stopped the other backends' peers.
- [hung-packet-thread-is-borne-twice](bug-hung-packet-thread-is-borne-twice.md): A hung packet thread was waited for twice.
- [hung-peer-is-replayed](bug-hung-peer-is-replayed.md): A backend that closes its checks could not drop a hung peer.
- [idle-association-called-stalled](bug-idle-association-called-stalled.md): An association with an empty queue was called stalled.
- [idle-claim-hides-failed-sends](bug-idle-claim-hides-failed-sends.md): A program that reads no spools never heard of its failed sends.
- [idle-spare-hides-its-spool](bug-idle-spare-hides-its-spool.md): A spare's spool raised no alert, and reaches no application.
- [idle-worker-called-stuck](bug-idle-worker-called-stuck.md): An idle worker was deposed as stuck beside another's long backlog.
- [ignored-reset-floods-the-log](bug-ignored-reset-floods-the-log.md): An ignored Reset made every commit of the proxy rewrite all the node's UEs.
- [init-chose-plain-multihoming](bug-init-chose-plain-multihoming.md): `hitless init` chose plain multihoming without a word.
- [interface-made-anew](bug-interface-made-anew.md): An interface that was made anew was never used again.
- [interrupted-receive](bug-interrupted-receive.md): A polite exit lost a batch.
- [joins-count-as-crashes](bug-joins-count-as-crashes.md): Workers that merely started had good messages set aside as deadly.
- [judge-strikes-returned-sends](bug-judge-strikes-returned-sends.md): The judge failed `twins-apart` by chance.
- [judges-cry-wolf](bug-judges-cry-wolf.md): The outside judges failed sound storms, and excused two losses.
- [key-change-deposes](bug-key-change-deposes.md): A change of key gave the mailbox to the twin.
- [knock-hides-a-takeover](bug-knock-hides-a-takeover.md): A knock in an older arbiter kept the pair apart for good.
- [large-inheritance](bug-large-inheritance.md): With many checkpoints no instance could attach.
- [last-copies-die-with-the-process](bug-last-copies-die-with-the-process.md): What a library held back for the seal died with its process.
- [last-packet-of-a-former-primary](bug-last-packet-of-a-former-primary.md): A former primary's last packet.
- [late-init-in-the-judge](bug-late-init-in-the-judge.md): The judge took a late INIT for a restart.
- [late-notice-is-discarded](bug-late-notice-is-discarded.md): A program that discards its work at `Deposed` lost failure notices.
- [late-refusal-aborts-the-repeat](bug-late-refusal-aborts-the-repeat.md): A late refusal of an INIT ended the association that its repeat had opened.
- [later-copy-is-deleted-unread](bug-later-copy-is-deleted-unread.md): The only copy of a SACKed message was deleted as no longer needed.
- [lineage-ended-without-a-knock](bug-lineage-ended-without-a-knock.md): A follower ended the lineage of a live primary.
- [listen-holds-up-shares](bug-listen-holds-up-shares.md): `Listen` kept a stopped worker's share from being served.
- [lists-drawn-at-random](bug-lists-drawn-at-random.md): Among 1,000 peers, half of them just dead, a peer that only the standby missed could go unreported for 5 s.
- [lists-pass-over-spools](bug-lists-pass-over-spools.md): Two lists said nothing of what the gateway knew of its spools.
- [local-user-locks-out](bug-local-user-locks-out.md): An application's local user can keep a gateway from starting, and a spare from claiming.
- [long-drain-hid-lateness](bug-long-drain-hid-lateness.md): The rig's longer drain let late messages and notices pass.
- [lost-claim-blocks-a-spare](bug-lost-claim-blocks-a-spare.md): A spare that once lost a race serves nobody, and says `idle`.
- [lowered-limit-spends-the-reserve](bug-lowered-limit-spends-the-reserve.md): A lowered receive limit made peers abort.
- [mailbox-commands-in-clear](bug-mailbox-commands-in-clear.md): `hitless mailbox` sent messages over the network in clear.
- [mailbox-of-another-pair](bug-mailbox-of-another-pair.md): An application took another pair's mailbox.
- [maintenance-lost-as-a-spare](bug-maintenance-lost-as-a-spare.md): A machine in maintenance could lead another pair.
- [maintenance-on-a-hung-disk](bug-maintenance-on-a-hung-disk.md): `maintenance on` with a hung disk blocks the local commands.
- [maintenance-unreadable](bug-maintenance-unreadable.md): Maintenance that root gave an idle spare had no effect.
- [make-check-does-not-compile](bug-make-check-does-not-compile.md): `make check` did not compile.
- [message-split-by-old-wal](bug-message-split-by-old-wal.md): A message whose fragments an old WAL had split was in no spool.
- [messages-missing-in-surge](bug-messages-missing-in-surge.md): 1,164 messages were missing when a run of `surge` ended.
- [move-closes-an-asp-that-is-down](bug-move-closes-an-asp-that-is-down.md): A move shut down an ASP that had sent ASP Down.
- [move-overflows-the-accept-queue](bug-move-overflows-the-accept-queue.md): A move overflowed the survivor's accept queue, and lost DATA and peers.
- [names-repeat](bug-names-repeat.md): Two messages had one name.
- [narrow-paths](bug-narrow-paths.md): Why two tests of narrow paths failed by chance.
- [never-sent-is-revived](bug-never-sent-is-revived.md): A send that was called never sent arrived after a WAL was put back.
- [new-peer-is-not-tried](bug-new-peer-is-not-tried.md): A new peer's way to the mate's address went untested for ten minutes.
- [next-wal-lacks-the-gate](bug-next-wal-lacks-the-gate.md): A standby that was lost just after a WAL had been given up let messages be confirmed that no disk had.
- [no-offer-in-an-older-arbiter](bug-no-offer-in-an-older-arbiter.md): A lone primary with an older arbiter got no spare.
- [note-of-service-strands-a-wal](bug-note-of-service-strands-a-wal.md): A spare relied on its note of the side that it served.
- [notice-aborts-both-gateways](bug-notice-aborts-both-gateways.md): A peer's address came back in a burst, and both gateways aborted.
- [notices-repeat-after-many-boots](bug-notices-repeat-after-many-boots.md): Committed notices come again after many boots.
- [old-epoch-overtaken](bug-old-epoch-overtaken.md): After a switchover, the new epoch's packets overtook the old one's.
- [old-wal](bug-old-wal.md): After an old WAL, things vanished without a word.
- [old-write-error](bug-old-write-error.md): An old write error made the next process call its WAL corrupt.
- [one-abort-keeps-all-copies](bug-one-abort-keeps-all-copies.md): One peer's abort kept the whole pool's copies for 72 hours.
- [one-application-ends-the-lineage](bug-one-application-ends-the-lineage.md): Nine bytes from any application ended every association.
- [one-application-moves-the-role](bug-one-application-moves-the-role.md): One application kept the role moving.
- [one-association-vouches-for-its-peer](bug-one-association-vouches-for-its-peer.md): One association vouched for its whole peer.
- [one-id-for-two-peers](bug-one-id-for-two-peers.md): A former primary's probes took one peer for another.
- [one-init-two-tags](bug-one-init-two-tags.md): One INIT got two tags, and a peer behind a NAT could not reopen its associations.
- [one-peer-condemns-the-wal](bug-one-peer-condemns-the-wal.md): One peer's false SACK ended every association.
- [one-peer-passes-for-many](bug-one-peer-passes-for-many.md): One peer passed for many, and forced switchovers.
- [one-trouble-hides-the-flaws](bug-one-trouble-hides-the-flaws.md): One trouble hid every flaw from `drain`.
- [open-request-overtakes-data](bug-open-request-overtakes-data.md): A Disconnect-Peer or an ASP Inactive overtook earlier messages of its stream.
- [options-that-left-a-read-unkept](bug-options-that-left-a-read-unkept.md): Two sets of options left a read with neither a receipt nor a list.
- [outdated-machine-keeps-a-side](bug-outdated-machine-keeps-a-side.md): A machine that had missed the upgrade took a side, and kept it.
- [owner-reads-on-after-a-reset](bug-owner-reads-on-after-a-reset.md): An owner or a worker read on beside its successor.
- [parked-copies-lack-room](bug-parked-copies-lack-room.md): Last copies beyond the list's room died with the process.
- [parked-copies-stay-in-a-spool](bug-parked-copies-stay-in-a-spool.md): Parked notices stayed in a spool as unsent.
- [partial-spool-comes-first](bug-partial-spool-comes-first.md): A stream's newest messages were spooled out before its older ones.
- [pause-blamed-on-the-disk](bug-pause-blamed-on-the-disk.md): A node blamed its own pause on its disk, and erased its WAL.
- [pause-spoils-round-trips](bug-pause-spoils-round-trips.md): A pause spoiled the peers' round trips, and a crash soon after took over 3 s.
- [peer-gets-anothers-port](bug-peer-gets-anothers-port.md): A peer was given another's source port, or was denied its own.
- [peer-never-resends](bug-peer-never-resends.md): An association carried nothing inbound for 40 s, and nobody was told.
- [peer-stays-with-a-deaf-primary](bug-peer-stays-with-a-deaf-primary.md): A peer that timed out during a change of roles stayed with a primary that could not hear it.
- [plea-outlives-its-cause](bug-plea-outlives-its-cause.md): A standby that woke from a pause acted on the plea that its own pause had caused.
- [podman-refuses-the-fence](bug-podman-refuses-the-fence.md): Under Podman the gateway had no fence, and `doctor` blamed a capability.
- [pool-ends-free-diameter](bug-pool-ends-free-diameter.md): The pool brought down a healthy freeDiameterd.
- [pool-hides-open-reads](bug-pool-hides-open-reads.md): A pool that took an application's name hid the reads that `hitless exec` had left open.
- [pool-says-that-it-listens](bug-pool-says-that-it-listens.md): A pool said that it accepted peers though it could not listen.
- [pool-takes-an-applications-mailbox](bug-pool-takes-an-applications-mailbox.md): A pool discarded the messages of an application of its name.
- [pools-open-requests-stay-in-a-spool](bug-pools-open-requests-stay-in-a-spool.md): A pool's open requests were in no list after a blackout, and others under a wrong address.
- [primary-believes-the-former-store](bug-primary-believes-the-former-store.md): A former store came back, and the primary went on in it or resumed its WAL by it.
- [primary-outlived-by-its-predecessor](bug-primary-outlived-by-its-predecessor.md): A live primary was taken for restarted, on its dead predecessor's word.
- [probe-from-a-foreign-address](bug-probe-from-a-foreign-address.md): A probe from an address that its association lacks ends that association.
- [probe-shows-a-new-tag](bug-probe-shows-a-new-tag.md): A probe could show a peer a new tag on a live association.
- [progress-takes-a-batch](bug-progress-takes-a-batch.md): In Python, a commit that did not cover a batch took it for received.
- [promoted-node-keeps-its-provisional-spool](bug-promoted-node-keeps-its-provisional-spool.md): A node that was promoted soon after it had caught up kept its provisional spool for good.
- [protected-with-an-unsaved-spool](bug-protected-with-an-unsaved-spool.md): The pair said "protected" while a spool was only in memory.
- [proxy-closes-a-peer-whose-backend-sent-asp-up](bug-proxy-closes-a-peer-whose-backend-sent-asp-up.md): An M3UA peer was shut down at a move if its backend had sent the ASP Up.
- [put-back-hides-a-checkpoint](bug-put-back-hides-a-checkpoint.md): A put-back WAL hides the later checkpoint of a standby's spool.
- [python-checkpoint-of-text](bug-python-checkpoint-of-text.md): Python committed freed memory for a checkpoint of text.
- [python-client-lifetime](bug-python-client-lifetime.md): Closing, dropping or forking a client went wrong.
- [python-counts-items](bug-python-counts-items.md): Python stored a table value cut off, and overwrote another entry.
- [quiet-asps-miss-a-restart](bug-quiet-asps-miss-a-restart.md): Quiet ASPs kept dead legs after a quick restart, and a new ASP took another's context.
- [radio-node-served-before-it-has-read](bug-radio-node-served-before-it-has-read.md): A radio node that sent without reading was taken to ignore the Reset.
- [reading-breaks-off](bug-reading-breaks-off.md): A spool's reading broke off with no fault, and its reader got messages twice.
- [record-written-again](bug-record-written-again.md): A record that was written again made every swap fail.
- [redial-aborts-a-slow-leg](bug-redial-aborts-a-slow-leg.md): A peer that closed and dialled again had its slow backend's leg aborted.
- [refusal-costs-the-peer-its-path](bug-refusal-costs-the-peer-its-path.md): While memory was short, usrsctp gave up a sound path.
- [refused-release-succeeds](bug-refused-release-succeeds.md): A spool's release succeeded though the gateway had refused it.
- [refused-without-a-word](bug-refused-without-a-word.md): An application with an unknown certificate name or local user was hung up on without a word.
- [rejoin-reuses-the-wrong-payload](bug-rejoin-reuses-the-wrong-payload.md): A rejoin reused the wrong payload if messages ended in their own CRC-32C.
- [relayed-send-seems-to-overtake](bug-relayed-send-seems-to-overtake.md): The simulator's ledger ordered relayed sends across lineages.
- [release-fails-though-it-held](bug-release-fails-though-it-held.md): A spool's release failed though it had taken effect.
- [release-hangs](bug-release-hangs.md): A replaced twin hung in `ReleaseSpool`.
- [reload-ignores-keys](bug-reload-ignores-keys.md): `reload` ignored some keys.
- [reload-leaves-the-checks-patience](bug-reload-leaves-the-checks-patience.md): A reload of `dead_after_ms` did not reach the running checks.
- [reload-lifts-a-block](bug-reload-lifts-a-block.md): A reload that renamed a peer lifted its block.
- [reloaded-router-is-not-watched](bug-reloaded-router-is-not-watched.md): A router that was changed by `reload` was not watched.
- [removal-becomes-damage](bug-removal-becomes-damage.md): A removed spool came back as damage.
- [removal-is-never-vouched-for](bug-removal-is-never-vouched-for.md): One failed removal kept every later one from being confirmed.
- [removal-promises-the-other-copy](bug-removal-promises-the-other-copy.md): `spool remove` said that the other machine's copy stays, and it did not.
- [removed-application-keeps-its-port](bug-removed-application-keeps-its-port.md): A removed application kept its port, and a removed pool its mailbox.
- [removed-file-is-left-unnoticed](bug-removed-file-is-left-unnoticed.md): The WAL leaves a removed file without noticing.
- [removed-pool-is-not-wound-up](bug-removed-pool-is-not-wound-up.md): A removed pool kept its peers, or its table.
- [removed-spool-passes-for-damaged](bug-removed-spool-passes-for-damaged.md): A spool that had just been removed passed for damaged.
- [removed-spool-returns](bug-removed-spool-returns.md): `spool remove` was forgotten while the spool waited for a machine.
- [removed-wal-goes-unseen](bug-removed-wal-goes-unseen.md): Files of the WAL could go missing unseen.
- [renamed-nodes-change-sides](bug-renamed-nodes-change-sides.md): Nodes whose new names sort the other way stop the pair.
- [renamed-nodes-never-serve](bug-renamed-nodes-never-serve.md): Renaming the nodes stopped the pair for good.
- [renamed-pair-forgets-reads](bug-renamed-pair-forgets-reads.md): Renaming a pair hid its reads in doubt.
- [replaced-key-and-small-leaks](bug-replaced-key-and-small-leaks.md): A replaced key went on working, captures were readable, and multicast was answered.
- [replaced-machine-keeps-its-retained-reads](bug-replaced-machine-keeps-its-retained-reads.md): An export omitted what a replaced machine had retained.
- [replaced-machine-takes-the-addresses](bug-replaced-machine-takes-the-addresses.md): A replaced machine took its side's addresses from the living holder.
- [replaced-twin-reads-on](bug-replaced-twin-reads-on.md): A replaced twin went on getting new batches, unflagged.
- [replayed-heartbeat](bug-replayed-heartbeat.md): A replayed heartbeat made two primaries.
- [request-refused-for-ever](bug-request-refused-for-ever.md): The gateway refused a request that the library repeats for ever.
- [requests-meet-a-reopened-link](bug-requests-meet-a-reopened-link.md): Requests were released into a Diameter link that was being reopened.
- [reset-overtakes-downlink](bug-reset-overtakes-downlink.md): A Reset overtook old downlink, which reached another subscriber.
- [restart-changes-application](bug-restart-changes-application.md): A dialled peer's restart gave its messages to another application.
- [restarted-node-with-shorter-timers](bug-restarted-node-with-shorter-timers.md): A restarted node did not wait for a mate with longer timers.
- [restored-backend-stays-removed](bug-restored-backend-stays-removed.md): A backend that was put back in the file stayed removed.
- [restored-record-in-the-simulator](bug-restored-record-in-the-simulator.md): The simulator believed a restored record.
- [resumed-not-fresh](bug-resumed-not-fresh.md): After `Lost`, a late worker was not told to commit its table again.
- [retained-files-taken-on-trust](bug-retained-files-taken-on-trust.md): A damaged file of retained reads counted as a copy, and an export hid a gap.
- [retained-reads-on-new-disks](bug-retained-reads-on-new-disks.md): Retained reads were lost when both machines got new disks in turn.
- [returning-standby-drops-data](bug-returning-standby-drops-data.md): DATA that reached a returning standby was dropped.
- [revoked-file-outlasts-a-downgrade](bug-revoked-file-outlasts-a-downgrade.md): A revoked segment that an earlier version left could be taken for a later one.
- [rewrite-begins-in-a-drain](bug-rewrite-begins-in-a-drain.md): A rewrite of the WAL began in the midst of a drain.
- [rig-excuses-too-much](bug-rig-excuses-too-much.md): The outside check excused too much, and checked too little.
- [role-hook-misses-a-kill](bug-role-hook-misses-a-kill.md): The role hook was not told when the gateway was killed.
- [roll-takes-a-spare-for-the-machine](bug-roll-takes-a-spare-for-the-machine.md): `fleet roll` took a spare for the restarted machine.
- [running-wal-is-copied-with-a-hole](bug-running-wal-is-copied-with-a-hole.md): The rig put back a damaged WAL, and failed the gateway for saying so.
- [sack-dies-with-the-standby](bug-sack-dies-with-the-standby.md): With adoption, nothing repeated a SACK that had died with the standby.
- [sack-lost-in-a-hung-standby](bug-sack-lost-in-a-hung-standby.md): A SACK that went through a hung standby was never repeated.
- [salvage-leaves-things-out](bug-salvage-leaves-things-out.md): Four gaps in the salvage of a damaged WAL.
- [scarcity-aborts-the-gateway](bug-scarcity-aborts-the-gateway.md): A system call that failed for want of room ended the gateway.
- [second-association-second-reset](bug-second-association-second-reset.md): A node's second association brought a second Reset, out of order with the first.
- [second-machine-keeps-running](bug-second-machine-keeps-running.md): A second machine with a live node's name no longer stopped.
- [second-standby-is-not-told](bug-second-standby-is-not-told.md): A standby that joined after a WAL had been given up let messages be confirmed that no disk had.
- [secrets-travel-too-far](bug-secrets-travel-too-far.md): The arbiter got the pair's key, and etcd's password travelled in clear.
- [selftest-plants-no-swap](bug-selftest-plants-no-swap.md): The rig's self-test could plant a swap that was no error.
- [send-outlives-its-generation](bug-send-outlives-its-generation.md): A send that waited for room outlived `Deposed`, and the peer got two answers.
- [send-waits-for-ever](bug-send-waits-for-ever.md): A send that waited for room never returned.
- [sharded-tests-follow-a-tag](bug-sharded-tests-follow-a-tag.md): Two tests of the engine passed only in the first shard.
- [shipped-recipes](bug-shipped-recipes.md): Two shipped recipes stopped all traffic, and the unit denied `mincore`.
- [short-exchange-overflows](bug-short-exchange-overflows.md): An exchange of 5.6 KB counted as over 8 KiB.
- [side-addresses-outlive-a-crash](bug-side-addresses-outlive-a-crash.md): A crashed gateway leaves its side's link and management addresses.
- [simulated-backend-is-back-and-hung](bug-simulated-backend-is-back-and-hung.md): A simulated backend came back from an outage, and still hung.
- [simulated-disk-never-recovers](bug-simulated-disk-never-recovers.md): A simulated disk that had been full never got its limits back.
- [single-gateway-resumes-a-former-primary](bug-single-gateway-resumes-a-former-primary.md): A former primary that was restarted as a single gateway resumed its stale WAL.
- [single-gateway-resumes-a-stand-in](bug-single-gateway-resumes-a-stand-in.md): A standby that was restarted as a single gateway resumed its stand-in.
- [skip-hides-fresh](bug-skip-hides-fresh.md): After `skip`, `Resumed` hides that the state was lost.
- [slow-asp-is-left-behind](bug-slow-asp-is-left-behind.md): An ASP that was behind was missing at the new STP.
- [slow-backend-outlives-its-copies](bug-slow-backend-outlives-its-copies.md): A slow backend's death lost what its kernel had acknowledged.
- [slow-kill-is-never-counted](bug-slow-kill-is-never-counted.md): A message that killed seconds after its delivery was never set aside.
- [slow-peer-aborted](bug-slow-peer-aborted.md): Our examples aborted a peer that was slow, but reading.
- [slow-peer-hides-a-backends-death](bug-slow-peer-hides-a-backends-death.md): A backend's death was not acted on while its peer was behind.
- [slowed-link-chokes-peers](bug-slowed-link-chokes-peers.md): A link that fell to a tenth ended associations before it cost the standby.
- [small-faults-of-the-host](bug-small-faults-of-the-host.md): `clean`, the hooks, a full log pipe and a false `unfit`.
- [snapshot-crawls-while-output-waits](bug-snapshot-crawls-while-output-waits.md): A snapshot crawled while all output waited for it.
- [spare-claims-in-vain](bug-spare-claims-in-vain.md): A spare claimed a side that it would not serve.
- [spare-deletes-its-own-spool](bug-spare-deletes-its-own-spool.md): A spare with both machines' files deleted the spool that it was writing.
- [spares-port-ignores-a-reload](bug-spares-port-ignores-a-reload.md): The port of a machine with spares kept its first `monitors`.
- [spares-swamp-a-starting-arbiter](bug-spares-swamp-a-starting-arbiter.md): Spares kept etcd from starting.
- [spool-damage-untold](bug-spool-damage-untold.md): A reader that released each batch was never told of a spool's damage.
- [spool-destroyed-unread](bug-spool-destroyed-unread.md): A spool was deleted unread.
- [spool-goes-before-the-stand-in](bug-spool-goes-before-the-stand-in.md): A standby discarded its spool while no disk had those messages.
- [spool-leaves-out-or-repeats](bug-spool-leaves-out-or-repeats.md): A spool left out messages or repeated them, and workers missed a loss.
- [spool-never-read](bug-spool-never-read.md): A spool could never be read.
- [spool-of-another-pair](bug-spool-of-another-pair.md): `hitless spool` gave another pair's messages.
- [spool-overtakes-a-busy-worker](bug-spool-overtakes-a-busy-worker.md): A spool's reader overtook a worker that was still at its last messages.
- [spool-read-in-a-thread](bug-spool-read-in-a-thread.md): A Python thread that read a spool spoilt another's live events.
- [spool-repeats-other-workers](bug-spool-repeats-other-workers.md): A spool repeated what other living workers had done.
- [spool-waits-for-a-machine-that-has-answered](bug-spool-waits-for-a-machine-that-has-answered.md): A spool waited for a machine that had handed in, or had changed its address.
- [spool-whose-write-hangs](bug-spool-whose-write-hangs.md): A spool whose write hung was shown nowhere, and `drain` consented to its loss.
- [spool-with-a-table-looks-empty](bug-spool-with-a-table-looks-empty.md): A pool's spool with only open requests looked empty.
- [spool-written-after-its-remains](bug-spool-written-after-its-remains.md): A spool was written behind the remains of a failed attempt.
- [spooled-reads-are-shuffled](bug-spooled-reads-are-shuffled.md): A spool of retained reads was shuffled.
- [spools-exported-newest-first](bug-spools-exported-newest-first.md): The spools of a damaged WAL were exported newest first, and with no sign of the loss.
- [stale-associations-hold-a-radio-node](bug-stale-associations-hold-a-radio-node.md): A radio node that had failed over was held up by its former associations.
- [stale-copy-is-exported](bug-stale-copy-is-exported.md): `spool export` gave committed messages.
- [stale-copy-is-sealed-without-the-spares](bug-stale-copy-is-sealed-without-the-spares.md): After a restore of etcd, a stale copy was sealed without the spares.
- [stale-spool-behind-a-lost-disk](bug-stale-spool-behind-a-lost-disk.md): After a restore of the arbiter, a stale spool was offered if a spare had lost its disk too.
- [stale-spool-revives-entries](bug-stale-spool-revives-entries.md): A stale copy brought deleted entries back.
- [stand-in-begins-with-a-backlog](bug-stand-in-begins-with-a-backlog.md): A standby that joined a stalled primary let messages be confirmed while its disk was busy with the backlog.
- [stand-in-taken-for-a-full-link](bug-stand-in-taken-for-a-full-link.md): While the primary's disk was given up, a standby's disk of 16 ms was taken for a full link.
- [standby-applies-many-ends](bug-standby-applies-many-ends.md): A standby applies many costly ends in one turn.
- [standby-frees-what-the-wal-forgot](bug-standby-frees-what-the-wal-forgot.md): A returning standby freed what a put-back WAL had forgotten.
- [standby-kept-out](bug-standby-kept-out.md): Used streams, or a backlog that stands, kept a returning standby out.
- [standby-that-could-not-serve](bug-standby-that-could-not-serve.md): "Protected" though the standby had other settings.
- [standby-with-its-own-verdict](bug-standby-with-its-own-verdict.md): The standby said "protected" when the primary did not.
- [starved-packet-thread](bug-starved-packet-thread.md): Our real-time threads starved the thread that sends.
- [status-misses-what-waits](bug-status-misses-what-waits.md): `status` and `fleet status` exited with 0 while messages or peers waited.
- [status-request-holds-up-the-exit](bug-status-request-holds-up-the-exit.md): One status request held up the exit for 2 s.
- [steering-that-could-not-change](bug-steering-that-could-not-change.md): Adoption could not be turned on or off in a running pair.
- [stop-and-then-a-power-cut](bug-stop-and-then-a-power-cut.md): With memory alone, an orderly stop and one power cut lost what was unread.
- [stop-frees-the-only-copy](bug-stop-frees-the-only-copy.md): A deposed primary that was told to stop left with the only copy.
- [stop-in-a-silence-of-the-arbiter](bug-stop-in-a-silence-of-the-arbiter.md): A moment of the arbiter's silence turned a planned stop into a takeover.
- [stop-loses-the-last-copy](bug-stop-loses-the-last-copy.md): An orderly stop lost the last copy.
- [stuttering-machine](bug-stuttering-machine.md): A machine that was paused again and again kept its role.
- [successor-reveals-what-no-disk-has](bug-successor-reveals-what-no-disk-has.md): With `wal.always`, a successor acknowledged messages that no disk had.
- [successor-waits-behind-its-stand-in](bug-successor-waits-behind-its-stand-in.md): A successor's first output waits behind all that its stand-in has queued.
- [survivor-forgets-what-no-disk-has](bug-survivor-forgets-what-no-disk-has.md): In an overload of the disks, one fault made traffic wait for a whole snapshot.
- [survivor-listens-elsewhere](bug-survivor-listens-elsewhere.md): The pair counted on a survivor that would not listen where the peers send.
- [survivor-without-a-disk](bug-survivor-without-a-disk.md): "Protected" though the survivor could not write a WAL.
- [switchover-drops-what-waits](bug-switchover-drops-what-waits.md): A switchover dropped the packets that the primary had read and not processed.
- [table-copy-diverges](bug-table-copy-diverges.md): A worker's copy of the table stayed wrong, or lost a write as the lineage ended.
- [table-refused-as-too-old](bug-table-refused-as-too-old.md): Two gateways of version 2 refused the table as too old.
- [test-reads-the-clock-too-early](bug-test-reads-the-clock-too-early.md): A test of the starved worker failed by chance.
- [test-sends-before-the-route-is-there](bug-test-sends-before-the-route-is-there.md): A test of the kernel's part could send to an IPv6 address that had no route yet.
- [timeouts-stop-the-loop](bug-timeouts-stop-the-loop.md): Associations that timed out together stopped the loop.
- [timers-that-differ](bug-timers-that-differ.md): A pair whose timers differed stopped all traffic.
- [together-splits](bug-together-splits.md): Peers that had to be on one backend were split over two.
- [too-many-named-commits](bug-too-many-named-commits.md): A filling WAL's commits were forgotten beyond 300,000 ranges.
- [torn-batch-passes-for-a-flipped-length](bug-torn-batch-passes-for-a-flipped-length.md): A torn batch passed for one with a flipped length.
- [trace-keeps-the-folder](bug-trace-keeps-the-folder.md): A replaced machine cannot be cleaned for another pair.
- [trials-move-an-address-too-often](bug-trials-move-an-address-too-often.md): The new trials moved an address too often.
- [true-duna-is-dropped](bug-true-duna-is-dropped.md): A true DUNA was dropped while a backend was left.
- [twin-drains-what-is-spooled](bug-twin-drains-what-is-spooled.md): A twin drained its library while the other twin read the same messages from the spool.
- [two-arbiters](bug-two-arbiters.md): Two machines that asked different arbiters said "protected", and could both become primary.
- [unanswered-reset-counts-for-ever](bug-unanswered-reset-counts-for-ever.md): One unanswered Reset spoiled a later succession.
- [uncommitted-notice-is-lost](bug-uncommitted-notice-is-lost.md): A failure notice that was uncommitted at `Lost` never came again.
- [unfinished-messages-lock-memory](bug-unfinished-messages-lock-memory.md): Unfinished large messages locked the receive memory for ever.
- [unreadable-block-of-zeros](bug-unreadable-block-of-zeros.md): An unreadable block of zeros cost a spool its frame.
- [unreadable-sector-spoils-its-neighbours](bug-unreadable-sector-spoils-its-neighbours.md): One unreadable sector cost far more than its block, in spite of the parity.
- [unsigned-blocks](bug-unsigned-blocks.md): The primary applied its mate's blocks unsigned.
- [untaken-answer-consumed](bug-untaken-answer-consumed.md): A commit consumed an `Answered` that the program had not taken.
- [update-lost-to-an-error-indication](bug-update-lost-to-an-error-indication.md): An unrelated Error Indication made a Configuration Update vanish.
- [update-replaces-the-whole-identity](bug-update-replaces-the-whole-identity.md): After a Configuration Update, an identical core counted as another.
- [upkeep-dropped-unlisted](bug-upkeep-dropped-unlisted.md): Resets, DUNAs and other management messages were dropped, unlisted.
- [usrsctp-stays-in-fast-recovery](bug-usrsctp-stays-in-fast-recovery.md): A busy usrsctp peer's congestion window stops growing.
- [verdict-flickers](bug-verdict-flickers.md): The verdict went back and forth as a port or a network returned.
- [verdict-outlives-a-dead-peer](bug-verdict-outlives-a-dead-peer.md): A pair stayed unprotected for minutes after a peer that its standby had missed was dead.
- [verdicts-that-lag](bug-verdicts-that-lag.md): A sound pair said "unprotected", and two verdicts came late.
- [veth-without-checksums](bug-veth-without-checksums.md): A Linux peer behind a veth could not connect over IP.
- [visitors-prolong-a-move](bug-visitors-prolong-a-move.md): Any peer's close counted as the progress of a move.
- [waiting-export-shifts](bug-waiting-export-shifts.md): `mailbox export --waiting` omitted and repeated messages.
- [waking-primary-dials](bug-waking-primary-dials.md): A lone primary that woke restarted its successor's associations.
- [wal-fills-both-disks](bug-wal-fills-both-disks.md): The WAL filled both disks, and the pair stood still for good.
- [wal-notice-dies-with-its-lineage](bug-wal-notice-dies-with-its-lineage.md): An application that read late was not told of a resumed WAL.
- [wal-tickets-run-out](bug-wal-tickets-run-out.md): The WAL confirmed nothing after its 16,777,216th segment.
- [wide-excuses](bug-wide-excuses.md): The simulator excused more than it needed to.
- [woken-twin-gets-committed-news](bug-woken-twin-gets-committed-news.md): A woken twin got an `Up` or a `Down` that the other had committed.
- [worker-without-proof](bug-worker-without-proof.md): A worker without proof voided another's proof of an old WAL.
- [wrong-payload-protocol-hides-ngap](bug-wrong-payload-protocol-hides-ngap.md): NGAP was not known by its port if its payload protocol was a wrong one.
