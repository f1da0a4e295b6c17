# An ignored Reset made every commit of the proxy rewrite all the node's UEs

Found by the outside test of radio networks (radio-9). Status: mended.

**How it showed.** With 8,000 UEs and 1,000 messages a second the link carried 212 Mbit/s, against 4. At 32,768 UEs the node was shut down.

**Cause.** The list of followed connections was part of the bridge's entry, which was saved at every message.

**Fix.** Each connection is an entry of its own (`MoveNotes`). The link then carried 3.9 and 5.5 Mbit/s in two runs, and 4.7 for a node that acknowledges. A list that version 3.0.0 has stored stays where it is, and only shrinks.

**Tests.** `Successions.UesOfANodeThatIgnoresTheResetAreStoredOneByOneAndThoseOfVersion3Stay`.

**Cost.** A pool stores 262,144 such connections. Further ones are released after a takeover, and so are all if version 3.0.0 takes over.
