# The manual's restore from a spool repeated and reordered messages

**Found by** the outside test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A late spool's export had 200 released messages among 500. | The export heeded only the file's cursor, which covers a beginning. | It leaves out what the running gateway, or a later spool's head, knows to be released. |
| The stale standby's spool of `NAME/aside` brought back 15 messages that had been fed or dropped. | Each copy was exported by itself. | An older copy gives only what the lineage's exact copy has too. For set-aside messages any later whole copy counts. |
| A link came back during `feed --all`, and its stream came as 12256 to 19999, then 0 to 12255. | The command went on after a refusal. | It gives up that link, and goes on with the others. |
| `import` passed over the application's checkpoint without a word. | That is in the spool's first line, which was not counted. | It is. |

**Attempts that failed.** The first filter left the count in the export's first line as it was, so `import` took the export for one that was cut off. And it heeded only exact copies, though a lone primary's is not exact after a power cut.

The second let an unfinished catch-up's copy count as the later one. The outside test of that fix then got an empty export of 20 messages' only copy, and the manual's `remove` destroyed them. The later copy must now be whole (`OlderSpoolOfSetAsideMessages.*`).

**Still open.** An emptied queue has no later spool, and an application's later spool is seldom exact. To heed an inexact one would hide what a stale primary had taken from peers. With the gateway stopped, the releases are only in the WAL, and the export says that it may have released messages. An older copy that is exported after the later one was removed has nothing to be compared with.

**Cost.** An export reads each spool twice.

**Tests.** `tests/operations/test_restoring.py`.
