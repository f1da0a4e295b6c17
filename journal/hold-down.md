# The address of a standby that misses some peers

**Decision.** With adoption, the primary takes the standby's address when the standby misses peers that the primary reaches, and not only when it has lost the whole segment. It lends the address back for a short trial after 2 s, and
then ever more rarely. A primary that misses some peers keeps its role and its address, as before.

## The problem

About one simulator seed in 200,000 stalled a message for 3 to 6 s, with adoption on and one fault at a time. That was too rare to study, so we biased the plan towards peers with RFC 9260's timers and towards cut paths. One seed in 580 then failed.
Of 103 failures, 92% told one story.

One machine loses its way to a peer for some seconds. The peer probes that machine's address after 1, 3 and 7 s, and takes it for dead until a probe is answered. The cut ends, and a second later the other machine loses its way to the same peer.
The peer sends to that dead address three times, though the first one works again.

We had written that no gateway could shorten this. That was wrong: the healthy machine could have held both addresses during the first cut.

The drill then showed that one fault is enough. After a switchover the peers write to the standby. When the standby lost a quarter of them for 10 s, `bare` peers waited 15.2 s.

## Options

| option | verdict |
| --- | --- |
| Hold the address until the operator says so | The standby can test its way only from that address, so the pair would never again be protected unattended. |
| Lend it for a fixed short trial every second or two | A hook may need 5 s to move an address, so that trial could never succeed. And each trial costs the missed peers a timeout. |
| **Trials that grow rarer, and longer only while nobody answers** | The wait doubles from 2 s to 60. A trial ends 400 ms after the first answer. Without one it lasts a third of the wait, up to 6 s. |
| A primary that misses some peers also gives way | It would cure most of what is left. But one peer could then move the primary about, by answering only the other machine. |

The address is held down only after the standby has once used it, so a slow hook at a rejoin sets nothing off. It goes back at once if the primary needs the standby's paths. A standby that has lost the whole segment finds its return by ARP, and waits for no trial.

## Numbers

| | before | after |
| --- | --- | --- |
| biased seeds that fail | 103 of 60,000 | @AFTER@ |
| the drill: worst wait of `bare` peers, ms | 15,177 | @DRILL@ |

The price is that the pair may call itself unprotected after a cut has ended, for about as long as the cut lasted and at most a minute. The standby is in sync meanwhile, and would take over.

## What is left

- One signaling network fails a second after the other was mended. No machine can be reached on the failed one, and the peer does not try the mended one until its own heartbeat there is due. No gateway can shorten that.
- The primary misses a peer, and a second later the standby does. The standby's verdict takes up to 1.6 s, and the peer's first repeat comes after 1 s.

## Two more causes, found on the way

- **A SACK took a dead path.** A duplicate had put the live path in doubt, and the dead one had no error against it. The live one answered its heartbeat 20 ms later, but the SACK was not repeated. The peer timed out, tried the dead network, and waited 4.9 s.
  A SACK that was diverted is now repeated when a heartbeat's answer changes the choice.
- **We aborted a peer that was answering every heartbeat.** Its SACKs went to the only address that it trusted, which was cut off. We bear with that while one of our paths has failed, but *failed* meant six timeouts with back-off. The association's
  own count ran out first. Two timeouts are now enough.

## A plan that broke its own rule

The simulator times a peer with RFC 9260's timers only if adoption is on or there is a single fault, because otherwise [no gateway can help it](../docs/steering.md#what-no-gateway-can-shorten). The class `spares` added two faults after that rule had been
applied, and one of its seeds in 70,000 failed for that. Those runs keep their peers, their faults and the 3 s. Each fault now waits until such a peer trusts both addresses again, and the run fails if it never does.
