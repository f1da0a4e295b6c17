# A pool's open requests were in no list after a blackout, and others under a wrong address

Found by the outside test of the connectors: connectors-9, connectors-10.

**How it showed.** A spool showed 0 messages, with ten requests in its table. Two peers that both listed 172.17.0.1 had their messages listed under that address, and could not be fed.

**Cause.** Nothing decoded a pool's table. A caller was named by its lowest address.

**Fix.** The export prints the table's messages. A caller is named by the address of its handshake.

**Test.** `SpoolOfAPool.HasItsOpenRequestsAsMessages`, `Callers.*`.

**Cost.** None.
