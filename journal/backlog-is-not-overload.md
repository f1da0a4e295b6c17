# A backlog is not overload

**Decision.** The throttle bears a wait of 60 ms, and aims at 20 only once it has had to limit for 1.5 s. A node that is behind answers no duplicate that may have crossed its SACK, and a successor says less unasked.

## The problem

With 20,000 associations, the busiest waited for seconds although no thread seemed full. A trace of the primary's rates and waits, every 50 ms, showed three causes.

- **The throttle stayed shut.** Windows cannot slow a quiet association. So one wait of 20 ms cut the allowance to almost nothing, and it grew back by 4% in 20 ms. The 300 busiest associations paid for all.
- **A successor made its own backlog.** A power cut lost 25 ms. The successor then sent each association unasked SACKs, a heartbeat and a COOKIE ACK, and answered 40,000 heartbeats. Input waited over 100 ms, and up to 160,000 duplicates a second followed.
  The drill's lean peers have no jitter, so their heartbeats come in one wave.
- **At 600,000 messages a second the loop was full after all:** 90% busy, and 5% waiting for a core.

## What each change gained

These are single runs of `ten=170,cut` with 20 peers, on two cores a machine of a shared host. They were switches, a little cruder than what was kept.

| added in turn | worst stall, ms |
| --- | --- |
| nothing; the throttle had shut before the cut | 7,539 |
| fewer unasked SACKs and COOKIE ACKs | 2,949 |
| no answer to crossing duplicates; those fell from 67,000 a second to 23,000 | 3,486 |
| the throttle bears three times the wait, and the engine's queue counts for a third | 449 |
| input is not paused for sending, packet threads have a lower priority, and the streams thread does not help them | 570 |

The discount of the engine's queue was not measured by itself, and not kept. With what was kept, `storm` passed with seeds 101 and 102, with gaps of up to 381 ms.
On six cores of a quiet machine that alone was not enough: `ten=400,cut,ip` stalled for 4.2 s.

## Fewer packets

Sending costs 5 to 8 µs a packet, and two thirds of that is the drill's bridge, its capture and the peer's socket. **Our wrong guess** was that longer GSO batches would help. Holding each peer's packets for 8 or 12 ms changed no thread's load,
apparently because the virtual cable cuts a batch up at once. Directly over IP there is no GSO at all, and the gateway cost 17.4 µs a message at 160,000 a second, against 13.4 over UDP at 200,000. It also announces an adopted address to all associations at once.

The commit "Let sends wait for a SACK to ride on while input waits anyway" has two parts. The limits on unsent packets grow with the rate, since one turn's output paused the engine for half of the time.
And while input waits under a heavy load, a small send *lingers* for up to 120 ms, to share a SACK's packet. These runs all had the first part, six cores, seed 62 and no whole-program optimisation. No message was wrong.

| | sends do not linger | they do |
| --- | --- | --- |
| `ten=600`: thousands carried a second, at the full rate | 526, 591 | 572, 592 |
| the same: thousands of packets sent a second | 255, 279 | 220, 221 |
| the same: worst wait, s | 4.8, 3.8 | 2.8, 3.0 |
| `ten=1200`: thousands carried a second | 467 | 578 |
| `ten=450,cut`: worst stall, ms | 941 | 643 |
| `ten=520,cut` | 1,582 | 1,458 |
| `ten=400,cut,ip` | 3,182 | 4,107, after a takeover of 147 ms |

To leave out the heartbeat that each association sends when its DATA begins to come through the standby saved nothing that showed, and was not kept.

## What is left

Over UDP the worst stall is at the rejoin, on the busiest association's way in, in three runs of four with the throttle idle. We believe that it times out as the address goes back, and then regrows its congestion window by a packet in each round trip.

In the simulator's `surges`, the stalls of 3.1 to 3.3 s are bursts of 400 KB to a peer with a window of 8 KB. One chunk leaves in each round trip, and in one traced run that crossed a full link of 8 Mbit/s. They are not mended.
