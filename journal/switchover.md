# Switchover: swap first, hand over afterwards

**Decision.** The primary swaps the two roles in the record while it goes on serving. Only when it sees that record does it send its last
facts and hand over. So a slow or lost arbiter stalls nothing, and the stall is about one round trip of the link.

**The problem.** A planned switchover must stall nothing for more than 50 ms, and must not make the arbiter a single
point of failure.

**First design (sketched, not built).** The primary stops input, drains its gate, and swaps the roles. Review found
the flaw before there was code: if that swap times out it may still land, so the primary can neither go on
nor give up until the arbiter is back. One failure at the wrong moment stalls everything, for as long as it lasts. It
also puts the swap's latency inside the stall.

**What was built.** The primary swaps the roles *while it goes on serving*, with output waiting for the standby as ever. Say
that A is the primary. The record then says that B is primary, but B only acts on that when A's `HandOver` arrives behind A's
last facts, or when A's lease has run out. A sends it on seeing the record. If the swap hangs, nothing has stopped. The stall
is one link latency and one round trip, and the arbiter is not in it.

It is safe for the record to name A as standby from the start, because A holds a superset of what B holds, and B releases
nothing until A has acknowledged it or been swapped out.

**Output still in A's gate is dropped**, as in a crash, rather than drained. B's ordinary takeover procedure (SACK
unprompted, probe) covers it. That leaves one path to test instead of two, and means that no packet of the old epoch can
follow one of the new. For the same reason A keeps its fence shut for one lease after stepping down.

A primary that has lost the peers' network uses the same mechanism, so it stays in sync as it gives way.
