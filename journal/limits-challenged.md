# The claimed limits, challenged

A loss or a wrong answer counts as a limit only if somebody else has tried to refute [its proof](limits.md). There have been two challenges, each by a model that wrote none of the code.
Both worked by reading, so a design below is an argument until its row says that it was built.

`R106` is line 106 of README.md at d15bcc54, `K52` is line 52 of its docs/known-issues.md, and `N` items were in neither. A refuted item is an open bug or a trade-off until it is mended.

## The second challenge

After the first, most of each refuted item was mended, and only a narrow rest was claimed again. This time a design refutes a claim only if it also meets the requirements, so each row says which of those its proof leans on.
They are the promises and invariants, the stated targets, unmodified peers and programs, the workloads, and that a program which follows the guide of 1.0.0 keeps working.

Of the 23 items that were open, 9 are mended, 10 end in a limit that stands, and 4 are still open: N7, R118 a, R127 and K221.

| id | verdict | the proof leans on | the attempt that failed, or the design that would mend it |
| --- | --- | --- | --- |
| R106: a program holds a message and shows no sign | stands | Unmodified programs, and that an STP's death sets nothing aside. Both are demanded. | To list the last seconds at every death breaks the second, and still misses an older message. An image of the process is of no use to another version. A successor reports reads that were only presumed finished, but nothing can report one whose answer a heartbeat made up for. |
| R106: a stream without end | stands | Unmodified programs, and a restart that ends. | To wait for a pause may be to wait for ever. Either outcome is logged. |
| R112, K65: two logs that have both forgotten | stands | Two machines that have died compare their logs, and one resumes. Output waits for one disk only, with or without the arbiter. Both are demanded. | Never to resume after a boot breaks the first, and a third witness of each commit the second. To skip TSNs needs FORWARD TSN, which a peer may lack. |
| R112: the same, though the peer lists the new send as a duplicate | refuted, and then mended | A duplicated packet ends no call. That is not demanded after two failures. | The proof leaves that SACK out. Return the send and end the association, as b1e299d2 did, but only after a comparison. |
| N7: a WAL of version 1 is resumed "once" | refuted | An upgrade keeps a single gateway's calls. That needs no boot. | Only the note bars a second time, so a backup and a boot serve the ended lineage again. Resume such a WAL only if it was written in this boot, and spool any other, which still opens it whole. The limit does stand for a copy that `cp` has made in this boot. |
| R116: every witness is put back | refuted, and then mended for a primary that was down. It stands for one that was cut off or frozen with its clock. | A lone primary goes on. It is demanded only of one that is back at once, or has served throughout. | A mate ends a lineage only after `cold_start_after_ms`. Note the time of the last turn, and after a longer gap resume only on the mate's word. The same would serve a process that was paused for as long, and is not built. |
| N8: a lone primary is cut off with its application | stands | Calls outlive the arbiter and then the standby. The brief does not say so, but 1.0.0 promises it (P22, P35). | A lease breaks that promise. The standby's undertaking cannot serve as a lease without end, since the same promise has it spool once the primary is gone. This is an exception to the invariant that only the record's primary serves. |
| N2: *never sent* while the arbiter is away | refuted, and then mended | Nothing. The notice is demanded only once no older WAL can revive the send. | It then waited for nothing, not even a sound second disk. Wait for both disks, and say *unknown* if one does not count. |
| R118 a: a release is forgotten | refuted as proved | Bounded memory, which is demanded. | An absent machine can hold only lineages from before it left, and those are evicted first. Evict first what no absent machine can hold. Also, one lineage's sends beyond 262,144 get no name, and nothing is logged. |
| R118 b: a stale copy repeats its last commits | stands, if the record is lost too | A SACKed message reaches the application if a copy survives. That is demanded. | The first challenge's design was built. With the successor's disk, the arbiter and the application gone, nothing is left that knew. |
| N10: an application names no pair | stands | A program that was built against the C library of 1.0.0 works with the new one. That is demanded without exception. | The first challenge's design refuses such a program. To remember the first pair on disk leaves the first start. |
| R126: a filter hides while there is no association | stands | A sound pair says "protected" within 5 s behind firewalls. That is demanded. | To withhold the word until a peer comes breaks that. With no association a failure is hitless, so the word is true. |
| R127: light loss | stands | A fault that both share is blamed on neither. That is demanded. | More probes shorten the time, and no number makes it zero. The measured rate is shown. |
| R127: a filter hides behind a peer that takes one address | refuted | A check never costs a peer a packet. That is not demanded, and the trials of a route and of a held-down standby do. | Lend the dialled address for one round of probes. A filter then costs one retransmission, where a crash would cost the association. |
| R130, N6: a verdict is as old as its checks | stands | "Protected" holds as far as checks of a stated age can show. That is its definition. | The first challenge's design was built for the commands. A watch would shorten the age of the metrics, but its source can vanish without a word. |
| K70: a missed peer falls silent | stands | Unmodified peers. | To abort the association makes "protected" true by dropping a call. The code takes one history's side for 10 s, and then the other's. |

K58, K221, K115, R108, K74, K90, K137 and K258 claim no limit. Each has a test whose assertion the earlier code contradicts; that was read, and not run.
K221 is still open for a send that answers a notice, and for a worker with the library of 1.0.0. For K90 and K258, the cause that was found is only inferred to be that of the first report.

## The first challenge

Of 24 claims, 7 stood and 17 were refuted. Most of the 17 rested on a constant, on evidence that the proof left out, or on keeping calls up after a second failure, which excuses a restart but never an avoidable loss.
The claims were those at 185ebb59. An item was refuted if a design could remove some of it at whatever cost, and its row then says what would be left.

| id | verdict | the attempt that failed, or the design that would mend it |
| --- | --- | --- |
| R118 b (K51): a stale copy repeats its last commits | refuted | The proof says that only the primary's disk is left, but the arbiter is too, and each takeover or resumption already swaps its record. If that swap notes the log index from which the successor goes on, the stale copy knows which of its commits took effect, and gives either the checkpoint or the messages; the doubt returns only if the record is lost as well. |
| R118 c: two twins keep one message | stands | Noting each change of owner at the arbiter tells the paused owner that it had a twin, but not whether that twin committed or died first. A `Commit` that waits for acceptance only turns the same doubt into a choice between dropping the last copy and giving it again. |
| K52: a deposed owner reads on in a spool | stands | A lease, or a check before each batch, ends before the application's next instruction, where it can be paused. A release before each batch is handed over loses that batch if the reader dies. |
| K64: a restarted process gets again what was committed | stands | A lone primary could note at the arbiter what has been consumed, but the checkpoint dies with that primary, so to leave the messages out would lose their effect. To store the checkpoint there too is a third copy, and the same history then takes one failure more. |
| K226: a spool repeats another worker's commit | stands | Asking the other workers fails for one that is paused between its commit and its answer, which looks the same as one that died before its commit. To wait for it may be to wait for ever. |
| K10: every copy is destroyed | stands | A third copy on a spare, at the arbiter or in a remote library only raises the number of failures that it takes. That number is a choice, as are memory alone and the 2 ms by which the second disk may lag, but the loss of all copies is not. |
| N8: a lone primary SACKs after its lineage has ended | refuted | Let a lone primary release a SACK only under a lease from the arbiter or its mate, checked after the commit, and end a lineage only when that lease has run out. It needs clocks of bounded drift and drops calls when both standby and arbiter are dead, but that is a second failure, and the proof itself calls this a choice. |
| N10: an application names no pair | refuted | Refuse an application for which no pair is named, and let the name come from the key file or the environment, so that only its deployment changes. To admit it is a choice for compatibility; what is left is an operator who gives the wrong name as well as the wrong endpoints. |
| R112: [a forgotten send takes a TSN](bug-forgotten-send-takes-a-tsn.md) | refuted | The proof assumes that an unproven WAL is resumed, which no promise demands after two failures. Resume after a boot only on evidence from outside the disks, such as a stamp that a lone primary writes to the arbiter before each release, and otherwise report a restart; the price is latency or calls. |
| R116: [a store that is put back resumes an old WAL](bug-primary-believes-the-former-store.md) | refuted | `Sole` means that the mate's disk does not count, and is read as "nobody can have taken over". Sync a separate mark to the primary's WAL before any standby is admitted, and resume a WAL with that mark only on the mate's word, so that a mate with a bad disk costs a reported restart. |
| K65: [what a WAL forgot is told only as `WalResumed`](revealed.md) | refuted | It is true that the disk alone cannot tell, but the design for R112 either finds the WAL out or reports `Lost` with messages that may be missing. Messages whose only copy was overwritten stay lost, as in K10. |
| N7: [a single gateway serves an ended lineage](revealed.md) | refuted | Keep the number of the living lineage outside the disk, in an arbiter or a hardware counter, which is written only when a lineage ends. Without either, spool after a boot and do not resume: the repeats are then flagged, as in K64, and stay out of the event stream. |
| R106, what is left: [a request held in memory dies with its program](exec-output-commit.md) | refuted | The proof assumes that the sidecar sees only system calls, but an image of the process or its virtual machine at each commit, as in Remus, keeps the held request through a kill or a power cut without knowing what it is. That is hard and slow, and the limit does stand for a program that must start afresh, after an upgrade or a crash of its own. |
| R108: [an answer passes a request](bug-exec-two-way-relay.md) | refuted | The proof assumes one reader at a time, though a twin is already running. Overlap the two: give each new request to the successor, and give a later answer to the predecessor only once that request has been read, so that the stream is read in order and nothing twice; a program that cannot run twice keeps the limit. |
| R124: [a successor's links are swapped](bug-exec-links-swapped.md) | stands | The call stack, the thread and the first bytes written can all be the same for two links of a program that starts afresh. To close such links drops sound calls at a plain restart, and a process image helps only where no new program starts. |
| R126: "protected" behind a narrow or filtered port, with no association | refuted | A peer is not the only source of large packets: the mate can send full-size probes to the service port over the peers' network, and a router can echo them. For a fault further out, which those miss, the pair can withhold "protected" while the check is untested. |
| R130: ["protected" for 63 s after a route is refused](bug-routes-taken-on-trust.md) | refuted | The 63 s come from `bgp.trial_interval_ms`, and a router that exports its accepted routes, as by BMP, shows a refusal with no trial. A status that runs the trial before it answers, as `drain` does, is right as of the question; only a cached answer must have some age. |
| K70: [unprotected for 10 s after a missed peer dies](bug-verdict-outlives-a-dead-peer.md) | refuted | The 10 s are a constant. Drop the flaw when that peer's last association has ended, remember the suspicion, and raise the flaw again with its next handshake; while an association lives and neither machine is answered, "unprotected" is no wrong answer. |
| K137: [a mended standby stays unfit for a minute](hold-down.md) | refuted | Give each machine a test address that no association lists, send the existing stateless probes from it, and begin a trial at their first answer, which costs the peers no timeout. Only a fault of the service address itself still waits for a timed trial, and the minute is a constant. |
| N6: "protected" for a second after the arbiter is wiped | refuted | The second is `arbiter.poll_ms`. A status that reads the arbiter after it was asked, and before it answers, is never wrong about an earlier wipe, and a watch would cut a cached answer's age to the delay of a packet. |
| R118 a, what is left: [a release is forgotten](pair-owns-its-spools.md) | refuted | The bounds of 16 lineages, 131,072 associations and 262,144 sends are constants: keep the names on disk until every machine that may hold a copy has reported or has been retired. Releases are off the data path and could also go to the arbiter, and only the destruction of every record of one stands, as in K64. |
| K58, what is left: a stopping machine loses an unsaved spool | refuted | The spool has somewhere to go: it can stay in the process, or in the run folder for the next one. To exit after 30 s is a choice that frees the last copy, and only a power cut or a forced kill before it has been handed on stands, as in K10. |
| R127, what is left: loss under 2%, and a machine that a peer has never answered | refuted | The 2% follow from the window and the rate of probes, and more samples find any fixed excess over the mate's loss; only the time that this takes is a limit. A NAT is told from a broken port if the primary probes from the standby's address, as [one-verdict.md](one-verdict.md) notes. |
| N9, what is left: whether a peer gave up its close | stands | A repeated SHUTDOWN ACK, a HEARTBEAT and an INIT all draw the same answer from a peer that has forgotten the association, however it ended. Its timers do not tell either, since the one packet that differs is lost in each history, and `unconfirmed` says all that can be known. |

## The last claims

| claim | verdict | why |
| --- | --- | --- |
| N7, what is left: [a WAL of version 1 that is copied back within one boot](resumption.md) | stands | |
| R118 a, what is left: [a release is forgotten](releases-are-kept.md) | stands | With spares, the lineage of the machine that was lost last is forgotten first. The repeats are flagged. |
| K221, what is left: [a change of shares waits for a worker](yielding-workers.md) | stands for one association | That all shares wait is our choice. The challenge also found that the library could consume a refusal that nobody had acted on, which was mended. |
| R127, what is left: a filter behind an address that a hook moves | stands | No packet meets that filter. `status` and `doctor` now name the untested way beside the verdict. |
| [A shut window hides the standby's way](bug-shared-faults.md) | refuted | A full store can advertise one packet for one round trip, and drop what comes, or keep that much in reserve. Borrowing the first address shows a whole cut. |
| R106: [a message is forgotten once the program has written as much as it has read](limits.md#a-program-holds-a-message-and-shows-no-sign-of-it) | refuted for a late write, and then mended | A heartbeat that came seconds after a read made up the count. The program with those calls does not answer at once, which was all that the proof leaned on. Such reads are now kept, if the program has ever written a message of its own. |
| R106: the same, for a write in the read's own step, for a program that has written one for each read, and at a planned restart | stands | It leans on this: a program that has answered everything has nothing set aside. For answers at once that is a stated target. For late answers it is our reading of P52, which forbids only to lose or repeat; without it, each end could list the last 30 s of them. |
| R106: threads that answer each other's reads, a debt of 30 s or 16,384 reads, and an M3UA message that has been carried on | stands | Threads that swap messages in memory make a threaded echo's calls. Any bound forgets some message, and the successor counts these two. A program that holds a message which it has also relayed makes an STP's calls. |
