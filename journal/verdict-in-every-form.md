# One verdict in every form

`protected`, the metric and the exit status of `status` now follow `verdict`. "Unprotected" means that the standby is out of sync or a check has failed, and what is untested is a caveat. Planned work waits for something else, a *redundant* pair, with `hitless wait`.

## The problem

One boolean answered two questions: "would a failure be hitless?" and "may I restart the other machine?". Scripts asked the second, so the first got wrong answers for their sake. A pair with exposed associations was `protected`, and `status` kept silent on a spool for 10 s.

| option | outcome |
| --- | --- |
| Keep the boolean, and say "go by `verdict`" | That was 2.0.1. Every monitor that reads the obvious field is misled. |
| Make untested checks stop nothing either | A switchover could go to a standby that has shown nothing yet. So they are caveats in the verdict, and still flaws for planned work. |
| **A second field, `redundant`, and a command that waits for it** | Chosen. Operators edit one line. |

## The `fleet roll` of 2.0.1

It asks `/status`, the same address as any script, and waits for `protected`. With `--force` it also takes a list of flaws, but a pair with a caveat has none, so it would stop after the first machine. Its requests differ from a script's only in the `User-Agent` of its HTTP library. The new commands give a name of their own, and a request with the library's gets the old meaning. The old `status` and `fleet status` read the caveats, so their text stays right.

## A half-open association

A peer that has forgotten its association ignores both machines' heartbeats, and so passed for dead. Stateless probes were sent only once a machine was blamed. Now any peer that is silent to both gets them, at the cost of one more packet a second for each dead address.

We expected that, and the caveat, to end both known bugs. The sound pair's seed then failed in a new way: it blamed the primary. Its only peer takes only the standby's address, and forgets each association before that can be shown. We found five causes, one behind the other.

| cause | fix |
| --- | --- |
| The peer answered the standby's stateless probes, and not the primary's. | A peer that has never been heard at one machine's address keeps the old rule for those. |
| It forgot the association during the test, so neither address was answered, and the primary concluded that there was no wall. | That is withdrawn once the peer is silent to both machines. |
| An answer on one association counted for the test on the next. | The test begins anew, and at once. |
| Silent rounds added up over the associations, until the primary counted as cut off. | An answer to its probe from the mate's address clears them. |
| The peer was given up a moment before its last answers were, and its wall with it. | The wall counts for as long as those. |

`BehindAWall.SoundPairIsNeverUnprotected*` plays nine such histories for each machine, and found the last cause.

## What says nothing about the pair

A peer that is off made its association "exposed", since each machine had lost a network to it, and that barred `drain`. Its failover method is now `not-needed`, once four rounds in a row have failed at both machines. Fewer would let shared loss hide a real exposure for a moment.

An association between two of the pair's applications was probed like a peer. Packets to our own address never take the way that a peer's do, so it is left out. Each end knows only one address of the other, so without adoption it is exposed.

## The age of a route's trial

BGP acknowledges nothing, and a router tells its neighbours only of its best route. So it sends the standby the same whether it has kept or refused the standby's worse one. A filter can name one prefix, so a trial with another proves nothing. Only a trial of the real address tells, and that diverts traffic. The answer therefore has an age, which `status` prints, and the item has moved to the limits.
