# The address of a standby that misses some peers

**Decision.** With adoption, the primary takes the standby's address when the standby misses peers that the primary reaches, and not only when it has lost the whole segment. It lends the address back for a short trial after 2 s, and
then ever more rarely. A primary that misses some peers gives way, at most once in ten minutes, so that the same happens to its address.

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
| Trials that grow rarer, and longer while nobody answers | Built in `4252e82`. A first trial had no limit, and later ones lasted up to 6 s. A standby that hears its segment but no peer cannot be told from a slow hook, so it kept the address all that time. |
| **Trials that grow rarer, each as long as the address needs to move** | The wait doubles from 2 s to 60. A trial ends 400 ms after the first answer. Without one it lasts 0.7 s on a segment, 1.7 s with BGP and 5.7 s with a hook. |
| **A primary that misses some peers also gives way** | Rejected at first, because one peer could then move the primary about, by answering only the other machine. It is [now done, with a limit](#the-other-order). |

The address goes back at once if the primary needs the standby's paths. A standby that has lost the whole segment finds its return by ARP, and waits for no trial.

## Numbers

In the drill, the worst wait of `bare` peers fell from 15,177 ms to 1,030, 2,027 and 2,032 ms in three runs, once the [probes were spread](#probes-that-came-all-at-once).

The seeds were counted again with a new bias: four in five peers have RFC 9260's timers, adoption is mostly on, and there are three faults, about half of them cuts of paths. The classes are `single` and `hitch`.

| with | seeds that failed |
| --- | --- |
| the hold-down | 13 of about 70,000 |
| and announcements when the fence opens, in the model | 18 of about 95,000 |
| and brisk probes, repeated SACKs and repeated relays | 9 of about 110,000, seven of them on two networks |
| and a [stranded peer](#a-peer-that-is-stranded) timed apart | 1 of about 145,000 |

The price is that the pair may call itself unprotected after a cut has ended, for about as long as the cut lasted and at most a minute. The standby is in sync meanwhile, and would take over.

## The other order

When the *primary* misses a peer, nothing keeps that peer from taking the primary's address for dead. If the standby then missed it too, the verdict took up to 1.6 s, and the peer's first repeat came after 1 s. Its second came after 3.
Probing every peer faster would cost every pair all the time. So a machine probes briskly, every 150 ms, only a peer that its mate has missed. It goes on for twice as long as that lasted, up to a minute, because the peer's heartbeats have backed off
about as far. Its own verdict then takes under 0.8 s.

That was not enough. In 5 of about 130,000 biased seeds a message still waited 3 to 5 s, and four of them told one story. The peer's one heartbeat after the cut was lost in a takeover or a trial, so it went on shunning the address, and then the new primary missed it.
The invariant that we lacked is this: *with adoption, both addresses are held by a machine that reaches every peer, if there is one.* So a primary that misses some peers now gives way to a standby with no flaw. A switchover is hitless, and each machine makes
one for this reason at most once in ten minutes, so a hostile peer gains little. In the drill, when the primary lost a quarter of the `bare` peers for 10 s, the worst wait fell from 15,312 ms, in one run, to 2,023, 2,031 and 2,041.

With this and the mends below, none of about 240,000 biased seeds of `single`, `hitch` and `spares` failed, at `0e82a39`.

## Probes that came all at once

We expected the hold-down to bring the drill to about 1 s. It gave 3,048, 3,053 and 3,099 ms. All peers had been discovered together, so all were probed in the same moment of each second. A cut just after that went unseen for a second, and the peers' first repeat was lost.
Each peer now has its own moment in the second. That costs no more probes, and a cut of many peers is found in about 0.7 s.

## A peer that is stranded

One signaling network fails a second or two after the other was mended. No machine can be reached on the failed one, and the peer does not try the mended one until its own heartbeat there is due. All that it sends is lost, whatever the gateway does.
Promise 3 does not cover a network, but the simulator demanded its 3 s there.

We could have delayed the second fault, but then nothing would test that the association survives it. So the faults are as they were, and that association's 3 s begin when the peer sends where it can be heard. The review of this change narrowed it three times.
It holds only for a peer with RFC 9260's timers that has sent no heartbeat to the mended network. The cut must stop what the peer sends. And it covers our messages only if the peer has no confirmed address to which it could send their SACKs.

## What is left

A cut of a single peer still takes up to 1.6 s to find, unless the mate has lately missed that peer. A peer without quick failover may lose its first repeat in that time. Probing every peer four times a second would cure it, at four times the probes for every pair.

## More causes, found on the way

- **A SACK took a dead path.** A duplicate had put the live path in doubt, and the dead one had no error against it. The live one answered its heartbeat 20 ms later, but the SACK was not repeated. The peer timed out, tried the dead network, and waited 4.9 s.
  A SACK that was diverted, or whose path has since failed, is now repeated when a heartbeat's answer changes the choice.
- **Relayed DATA was lost with the link's session.** When the log moved to the other network, what the standby had relayed into the old session was gone, and cost the peer a timeout. The standby now keeps DATA that has not turned up in the log, and relays it again in a new session.
- **A dead standby kept its address.** It died within the 300 ms in which both machines hold the address. The primary had never let go, so it announced nothing, and the peers remembered the standby's claim. The primary now announces whenever a loan ends.
- **A dial waited for its COOKIE ACK.** The peer had the association and sent DATA, but the primary could not hear it. The COOKIE ECHO is now repeated at once the way that the DATA came, and a shadowing standby relays every COOKIE ACK.
- **A node that had just woken ignored fresh heartbeats** for half a second, in case they had waited through its pause. It now answers them once a new probe of its own has come back.
- **A lost probe of a closed window passed for a refused one,** so its timeout did not count against the path, and leaving a dead path took a second longer. Only a SACK that follows a probe now excuses it.
- **A moment's silence of the mate made its application seem new,** and a primary that had lost that application began its wait of 1.5 s again.
- **A trial ended after 23 ms, though the cut was over.** The standby's first report was good, and its second said that it missed some peers, we think from what it had seen before the hold-down. The address was withheld for 4 s more,
  and the primary lost two peers in that time (`workers` 3130100427 at 762bdb2). A trial now lasts its 400 ms even if it begins well.
- **The model lost an announcement.** The host announces its addresses when its fence opens, and the simulator's did not.
- **We aborted a peer that was answering every heartbeat.** Its SACKs went to the only address that it trusted, which was cut off. We bear with that while one of our paths has failed, but *failed* meant six timeouts with back-off. The association's
  own count ran out first. Two timeouts are now enough.

## A plan that broke its own rule

The simulator times a peer with RFC 9260's timers only if adoption is on or there is a single fault, because otherwise [no gateway can help it](../docs/concepts/steering.md#waits-for-the-peers-own-timers). The class `spares` added two faults after that rule had been
applied, and one of its seeds in 70,000 failed for that. Those runs keep their peers, their faults and the 3 s. Each fault now waits until such a peer trusts both addresses again, and the run fails if it never does.
