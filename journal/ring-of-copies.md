# The copies of reads are a ring that says what it covers

A program's copies stay for `--retain-for`, and beyond that the latest `--retain-bytes` stay while the disks have room. Nothing about the program decides. `hitless mailbox export` gives all that is in doubt, and its first line says what has left.

## The problem

2.0.1 kept a copy for longer if the program showed a sign of holding messages: reads without writes, and a heap that grew. Two known losses came from signs that were missing, and nothing told of either. The set-aside messages and the copies were two lists, so an operator had to know which one to search. A file of copies that had gone from both disks over a restart was missed by nobody.

## Who releases

| option | outcome |
| --- | --- |
| The sidecar alone. | It cannot trim the run of a program that has ended, so 200 restarts would keep 200 rings. It also learns of a short disk only when the program is already held up. |
| The gateway alone, from a ledger in the state. | The ledger needs an entry for each file or each run, and is lost with the lineage while the files stay. |
| **The sidecar for its own run, and each disk for its files.** | Each block ends in its run's terms, and a file's name has its run and last second. So a disk trims by itself, in any lineage. |

A disk trims once the files take a fifth of their room and the free space together. The alert for a filling disk begins at a quarter, so a ring alone never raises it. Runs of 2.0.1 state no terms, and are never trimmed.

## How the export knows what has left

A counter in the state would count a block twice when a takeover stores it twice, and would end with the lineage. Each block instead carries its run's counts through its own end. What has left is the last count less the copies that were found, whichever way they went: by the ring, by damage or with a file. A run with no copy left keeps one block that has only the counts. A run that was dropped, or whose 72 hours are over, is no longer counted.

The first line sums up the rest, so the copies are gathered in a temporary file. Two passes over the pair would not do, since a ring moves between them.

The counts stand where a message would, behind a length that no message can have. So 2.0.1 still reads the messages of a new block.

## A missing file

An empty marker stands beside each file. One without its file makes that count as damaged, and the existing rules then fetch it from the mate or fail the export. A list of all files would have to be rewritten several times a second.

## A paused twin

A program can be paused between the fence's permission and its write, so no design stops that write. But feeding the same message back is our own act. The pair therefore remembers each owner that has read and gone, until that has closed its connection or drawn a new name, and 1.25 s more. A machine that has lost power does neither, so there the operator says `--force`.

The first try took a new bid on the same connection for the sign. A library draws a new name when it is deposed, so that never matched. It also hangs up when it wakes, before it has heard of its deposition, which is why the 1.25 s are there. A connection that times out is no sign.

## Runs

These used `drill/exec_bench` with an echo that declares no contract, on four cores of a machine that others used too.

| run | result |
| --- | --- |
| 3 s at 30,000 messages/s, and then 5 kills, 3 restarts and 2 power cuts at 20,000 | None of 330,012 was lost, repeated or missing from the copies. The lists had 299,026 of them. |
| 70 s at 20,000 messages/s on disks of 1 GiB, with `--retain-for 2`, and then 3 kills | None was lost, and the rate held while the disks trimmed the ring to 643,102 of 1,439,404. The p99 was 1.5 s while the whole test suite ran beside it, which was not traced. The same 70 s later had a p99 of 11 ms, and of 47 ms with no copies at all. |
