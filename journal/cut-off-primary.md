# A cut-off primary takes messages only for applications that it hears

**Replaced** by [the seal](seal.md).

A lone primary that has long heard neither its mate nor the arbiter may have lost its lineage. It goes on serving each application that it still hears, and ignores the peers of any other.
So it SACKs nothing for an application that has moved on, and stops no call that is being served.

## The problem

Such a primary SACKed messages after the application had been told `Lost`. They waited in its mailbox until it was heard again, and were lost without a further notice if its disk was lost first.

## The options

Only the last was built. The others break a promise outright, so there was nothing to measure.

| rule | if the mate and the arbiter are dead | if the primary is only cut off |
| --- | --- | --- |
| Go on | Calls stay up. | It takes messages for an application that has left. |
| Stop when a lease runs out | Every call drops after 15 s, and none can be made until somebody mends the arbiter. | It takes nothing. |
| Never end a lineage unattended | Calls stay up. | Nothing has ended. But if that primary is dead, nobody serves until an operator comes. |
| **Stop for each application that is not heard** | Calls stay up, unless their application is down too. | It takes messages only for an instance that is cut off with it, which is [a limit](limits.md). |

It ignores packets, and neither aborts nor closes a window. So if the application or the arbiter is back within the peers' timers, the calls go on.
The rule begins one knock before the mate may give up, and is checked before packets are read, because a primary that wakes from a pause finds them waiting.
