# Fewer packets

**Decision.** At the highest rates a routine SACK waits up to 55 ms for company, which is what it could already wait in overload. After a takeover, the heartbeats that announce the adopted address wait for the backlog.
Each packet still passes the host's firewall by itself, since nothing that we found makes that much cheaper.

## What the packets are

The capture of `ten=400,ip,cut` at 44c6f1a5, in thousands a second.

| | DATA | DATA and SACK | lone SACK | HEARTBEAT | its answer |
| --- | --- | --- | --- | --- | --- |
| steady, ours | 104 | 52 | 77 | | 14 |
| steady, the peers' | 136 | 58 | 51 | 30 | 1 |
| 100 to 300 ms after the cut, ours | 114 | 38 | 179 | 105 | 3 |
| the same, the peers' | 182 | 40 | 47 | 3 | 103 |
