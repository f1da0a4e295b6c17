# `hitless exec`: a relay's forwards pass to its successor

**Decision.** In a planned restart no Diameter answer passes a request. The relay's open requests reach its successor, whose second forward is kept from the server.
The server's answer to the first is given to the successor, under the hop-by-hop identifier that it has chosen.

**The problem.** A relay with requests both ways [never runs dry](bug-exec-two-way-relay.md) if it reads in order. So answers were given ahead of requests, against the promise of stream order. We had called that a limit.

| option | what it costs |
| --- | --- |
| Answers pass requests (until b1e299d2) | Stream order, at every restart. |
| Read in order, and repeat what is open with the T flag | Servers see requests twice at a planned restart, which they did not under 1.0.0. It ran by accident, when the hand-over was broken: about five repeats at each restart. |
| Both twins read at once, as [the challenge](limits-challenged.md) proposed | Two owners of one mailbox, and nothing for a program without a twin. Not built. |
| **Hand the forwards over** | 12 bytes for each in the server's association's checkpoint. Four restarts of a two-way relay under load lost, repeated and reordered nothing. |

A forward is known by its end-to-end identifier and Origin-Host, which a relay must keep (RFC 6733, 6.1.9). The first version missed many, because a write is often collected before the read on another socket that caused it.

An answer with no request before it is still given to the old program, so a one-way relay finishes as before. So is one that answers no forward, together with the requests before it.

**What falls back to a marked repeat:** a kill, more than about 480 open forwards to one server, and a successor that chooses another server. An answer waits at most a second for a successor that forwards nothing.
