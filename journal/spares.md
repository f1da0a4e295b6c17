# Spares: an offer in the record, and addresses that go with the side

**Decision.** A primary whose mate has been silent for 5 s offers that side in the pair's record, and the first spare to swap its name in has it. The side's link and management addresses move with it, so nobody
else's configuration changes. A machine uses those addresses only while the arbiter or its mate has lately confirmed that the side is its own.

## The problem

A pair whose machine died for good stayed unprotected until somebody drove out. With 600 machines, some pair nearly always is. A spare needs no new data path, since it joins as a wiped node does. What is
new is that two machines can each believe that they are node a.

## Who writes the claim

| option | verdict |
| --- | --- |
| Each side is a key with a lease in etcd | An outage of the arbiter would free every side at once, and the embedded arbiter has no leases. |
| The spare asks the primary, which writes its name | If the primary dies, the spare can never learn whether that swap will land. It must then wait for ever, or risk being named twice. |
| The primary writes an offer, and the spare swaps its name in | Chosen. The offer is the primary's consent. The spare repeats its own swap until the record has moved, so it always learns the outcome. It needs nothing but the arbiter. |

The first two were rejected on paper. A lone primary renews its record every second, so a spare claims only on a record that it has just seen change. It is not wasted on a pair that is wholly dead.

The record holds names and not numbers, so that `status` can show them. The machine that a side was set up with has the empty name. A pair that has never used a spare thus has the record that it always had.

## The fence for the link and management addresses

The lease cannot fence these, since they are how a node gets its lease. They have a *tenure* instead: half of `vacant_after_ms` from the last word of the arbiter or the mate. A lone primary needs no
such word, because applications must reach it through an outage of the arbiter. The fence is the same filter, attached twice more, and stops only ARP and neighbour discovery. A stale machine's
heartbeats get through, and its mate ignores them by the name that they carry.

We could not show that the fence is needed. A standby that was paused, or cut off, for 12 s did no harm when it came back, with `kernel.fence = false` too. Nobody happened to ask for its address by broadcast
while it was paused, and a process that runs removes the addresses itself. The fence stays, for the day that somebody does ask.

## What we had missed

- A fence guards both sides' service addresses. The closed one that a machine leaves as node a would stop it from ever serving as node b, so a machine that loses its side removes it.
- The old machine's copy belongs to a lineage that lives on. Spooled like any other, it would be offered to applications when that lineage ended, perhaps months later. So it is marked provisional, and the next whole copy on that machine removes it.
- A primary restores a wiped arbiter only with its mate's agreement. If the lost store had taken a claim that the primary never saw, the primary would ignore the one mate that it has. So until a reset arbiter has the record again, any machine is heard.
- The simulator found a pair that stayed unprotected for good, in 3 of 20,000 seeds. The arbiter was wiped just after a side had been given back, and before its machine had seen so. That machine waited for a record, and the
  primary waited for a mate before it would restore one. A side's own machine now goes back if the record stays lost. Two more seeds failed because the checker counted only machines A and B as holders of a copy.
- The model found that a machine can be given its own side back just as it claims another. We left that: it serves one, and the other is offered again.
- One start of thirty pairs in six never became protected. The test's bridge took the MAC of its lowest port, and changed it as machines were plugged in, so the first pairs lost etcd. The gateway was not at fault.

## An arbiter that has lost the record

Going back by itself works only for a machine that has seen the record. About one `spares` seed in 70,000 wiped the arbiter before the idle machine had, and the pair stayed unprotected for good.

| option | verdict |
| --- | --- |
| The idle machine goes back to its own side regardless | A spare may be the lone primary on that side. Two machines would then have the same addresses. |
| A lone primary restores the record alone | It may have been deposed in the lost store. That needs a new rule in the model. |
| The primary posts its offer in a form that counts as no record | Chosen. Nodes already take a record that was written to another store for none, so the model's rules stand. Spares claim it by a swap, so only one comes. |

The primary posts the offer after twice `cold_start_after_ms`, by when a holder that lives would have written something. We first removed the old way back as needless. One seed in 150,000 then showed an idle machine and a dead primary, so it is back, with twice the wait.

## Measurements

On a machine of eight cores, at rated load, `spares` has the primary's power cut for good twice, and then a switchover.

| | embedded arbiter, seeds 8201 to 8203 | etcd, seeds 18201 to 18203 |
| --- | --- | --- |
| redundant again, from the fault | 5.74 to 5.82 s | 5.77 to 5.91 s |
| worst stall, which is one timeout of the `bare` peers | 1,020 to 1,030 ms | 1,027 to 1,036 ms |

Five seconds of that are `vacant_after_ms`, and most of the rest is the spare's poll. The pair is unprotected meanwhile. A shorter wait would give away the side of a gateway that is merely being restarted.

`tests/operations/spared_fleet.py` has thirty idle pairs share three spares on one etcd, and five machines die at once. In four runs, three pairs were protected again after 5.9 to 6.1 s. No revision of any record gave a spare a second
side, and the other two pairs raised `no_spare`.

After the fixes above, `hitless-sim --class spares` passed 30,000 new seeds. The model has no error in 3.0 million states with one spare and seven revisions, nor in 5.3 million with two spares and five.
