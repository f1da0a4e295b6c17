# One check stands before every removal

**Decision.** Whatever removes a segment of the WAL, a spool or a set-aside message takes a `Permit`. Only `PermitRemoval` makes one, from one of seven proofs. The simulator checks the outcome apart from that, by looking for each owed message on the other disks.

## The problem

Four bugs of the disks had one shape: some code removed a copy on a guess, such as a failed read or a lack of room. Each of ten places had its own condition.

| option | why, or why not |
| --- | --- |
| Read the other copies before each removal, as the simulator does | The other copy is mostly on the mate, and a segment can have gigabytes. |
| One assertion in the environment | It knows the segments' numbers, and not why they may go. |
| **A permit, made from a closed set of proofs** | A new removal does not compile until it names its proof. Comparisons of logs are written once. |

The proofs are only as true as what their callers put in, and four of them are a single flag. `Copies::OnRemoval` and `OnSpoolRemoval` guard against that.

One removal had no proof: that of the ninth leftover of fragments. [It now has one](bug-message-split-by-old-wal.md).
Set-aside messages are no files, and go by a commit in the log. `AsideQueue::Remove` takes a permit too: the word of the operator or of the instance, or a successor in the same turn. All four of its callers had such a proof already.
