# A Reset overtook old downlink, which reached another subscriber

Found by the outside test of radio networks (radio-2). Status: mended.

**How it showed.** The core's answer to Alice was lost, and the core died. The Reset, on stream 0, came before the retransmission. The node gave her identifier to Bob, who got her message.

**Cause.** Only the uplink was put in order with the Reset.

**Fix.** The Reset leaves when the gateway has no unconfirmed send for that peer, and the proxy none parked. The replay waits for it, so the successor writes nothing meanwhile. See [the barrier](reset-as-a-barrier.md).

**Tests.** `ResetTest.ItLeavesOnlyWhenThePeerHasAllEarlierSends`, `RandomSuccessions.*`.

**Cost.** The Reset waits for the peer's SACK, which may be delayed by 200 ms, and the replay for the Reset's own SACK or its acknowledgement.
