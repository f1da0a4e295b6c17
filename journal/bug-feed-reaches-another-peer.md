# `feed` gave one peer's messages to another, through a pool's source port

**Found by** the outside test of the operator's tools (tools-6).

**How it showed.** Two peers dialled a pool from port 6000, and returned in the other order after both machines had lost power.
The operator imported the spool and fed it. One peer's 20 requests went out on the other's leg, and the other got the answers.

**Cause.** The export listed a spool by association. A leg to a backend differs from the next only in its source port, and a new
lineage hands those out anew.

**Fix.** `proxy::Spooled` reads a spool as the pool itself would list it. The table says whose each leg was. A send to a backend
is the caller's message, under the name that its copy has. A message from a backend is a send to the caller. The table's own
messages join them, each once and in the order of its stream, and the count in the first line covers them all. The proxy's replays
and what came on a check are left out, as they are from the live list. Where the table is lost, a line names no peer.

The open reads of `hitless exec` were hidden in its table in the same way, and are now lines too.

**Rejected.** To know a pool's spool only by its table: an application may later have the same mailbox, and its sends would be read
as labels and dropped. So a leg counts as a pool's if a bridge names it, or if the file has a pool of that name.

**Cost.** The export holds a pool's spool in memory to sort it. `--format pcap` still shows the legs as they were.

**Tests.** `tests/proxy/spooled_test.cc`, `SpoolExport.HasTheOpenReadsOfAProgram`.
