# A twin drained its library while the other twin read the same messages from the spool

**Found by** the outside check of the clients' record.

**How it showed.** A lone primary is cut off while its twin is not reading, and its mate makes a cold start. Both twins then kept about 8,400 messages, one of them without a flag.

**Cause.** The library handed out all that it held before `Lost`, since that may be the last copy.

**Fix.** A primary that steps aside keeps its copy, and now says so in `Role`. The library then hands out no more of that lineage, and takes its unread messages back when the next lineage begins. A `Down` behind them says that messages may be missing.
The word counts only on the connection over which that process had served the library. If the process dies first, or another node goes on with the lineage, the messages come as before.

| attempt | result |
| --- | --- |
| Say so when the copy goes to the spool | Two of four faults still repeated 10,569 messages. A cut-off node spools its copy only when it can catch up, 2 s later here. |
| Say so when the node steps aside | No repeat in two runs of four faults. |

**Cost.** Up to 17 bytes in `Role`. A program that reads no spool leaves a bufferful more in it. If that machine's disk is destroyed before its spool is copied, the library no longer has those messages; the application is told that some may be missing.

**Tests.** `OwnerOfASpooledCopy.*`.

The outside test of this fix restarted that gateway before the library had seen the next lineage, and 3,300 messages came again without a flag. They are now flagged when the word lapses. They still come twice, since they may be the last copies, so that test's script still fails.
