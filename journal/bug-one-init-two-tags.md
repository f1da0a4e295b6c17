# One INIT got two tags, and a peer behind a NAT could not reopen its associations

**Found by** the outside test of the core's record, in drills with random sites.

## How it showed

With shadowing, and Linux peers behind Linux's NAT directly over IP, reopened associations did not work. In one drill those that were up fell from 24 to none.
The capture had two INIT ACKs for one INIT, and then the peer's packets with its private address as their source.

## Cause

Each answer to an INIT drew a new tag. With shadowing the primary hears an INIT itself, and gets it again from the standby if it was written to the standby's
address, or if the standby has lately sent traffic to that peer. The peer echoes the first cookie. Connection tracking keeps the tag of the last INIT ACK before the COOKIE ACK,
so it calls the peer's packets invalid, and does not translate them.

Two more ways lead there without shadowing: a successor replays an INIT that its predecessor has answered, and a peer repeats an INIT whose answer waits in the gate. Those are from reading.

## Fix

- Our tag and first TSN are an HMAC of the INIT, its sender and its ports, under the lineage's secret. Every copy gets the same, from either machine, and nothing is kept.
  If a live or remembered association has that tag, a random one is used as before.
- The standby's copy of an INIT is dropped once that INIT has opened its association.
- An ICMP that quotes an INIT ACK ends no association. RFC 9260, 5.2.2 has a late INIT answered with a new tag, which a NAT may reject. This too is from reading.

It costs one more HMAC for each INIT. No format changes.

## Options that lost

None of these was built.

- **Dropping the standby's copy.** It is there for when the primary does not hear that peer, and the other two ways would remain.
- **Remembering recent answers.** A successor would lack them, and a flood would push them out.
- **Deriving again with a counter until a tag is free.** A peer that always sends the same INIT could make that 4,096 HMACs.
  So such a peer, which RFC 9260, 5.3.1 rules out, can still get two tags.

## The losses that the judge reported

| drill | the judge's report | what the records show |
| --- | --- | --- |
| `black-hole`, shadowing, churn | 687 SACKed messages lost | The application got each once, by id and protocol identifier, on an association that it could not number. |
| the same | 58 sends neither received nor listed | They were on two associations that this bug had broken. The gateway was still retransmitting there when the run ended. |
| `cloud`, adoption, churn | 1,003 SACKed messages lost | The application got each once, as above. |

The drill knows an association by its ports. If our heartbeat from the second address reaches a masquerading NAT before the peer's own, the NAT gives the peer's another port.
It then uses that port for the next INIT too. The gateway serves that association, but the drill cannot number it, so such a drill can still fail in this way.

## Tests

`RepeatedInit.*`, and `drills/reopening-linux`. Without the fix that drill had 62 messages waiting after 485 s. With it the longest wait was 20 ms.
