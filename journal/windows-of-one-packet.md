# In overload, windows stay at one packet, and sends keep pace with messages

**Decision.** The throttle narrows windows to one packet, then delays SACKs, and only then narrows them further. Applications keep a send for each message that comes in.

## The problem

An overloaded primary carried less than one that kept up. With 20,000 associations it carried 167,000 messages a second in overload, and 390,000 in the last second of the drain.
A window of 256 bytes makes each message a packet, with a SACK of its own. And workers' commits alone used up the requests' share of bytes, so their sends nearly stopped.

## What each change gained

`tools/overload.py 600 --seconds 4`, with 2,000 associations on one core. Three drills ran side by side on a host whose cores vary by half, so only large differences count.

| | thousands carried a second | worst gap of sends, ms |
| --- | --- | --- |
| before | 102, 73, 132 | 889, 919, 609 |
| a send for each message | 100, 90, 125 | 545, 695, 478 |
| that, and a SACK delay that grows by a quarter of the wait | 112, 136, 111 | 460, 428, 564 |
| a floor of one packet, with that delay | 154, 117, 241 | 590, 768, 530 |
| **all three** | 150, 182, 154 | 419, 375, 526 |
| all three, with a floor of 4,000 bytes | 154, 212, 166 | 409, 415, 645 |

The worst gap of inbound messages was about 500 ms with the wider floor, against 269 to 440. These runs counted sends and messages from the start; they are now counted over the last 0.1 s.
Nine runs that offered 180,000 to 340,000 carried 111,000 to 220,000, with a median of 149,000. So about four times the capacity now costs nothing that this host can show. The same trials with 20,000 associations showed only that the generator was full.

One floor for all doubled the load in one step when it rose past two chunks, and packets then waited 115 ms in the unit test's model. Associations now take turns at a whole packet, and the floor rises slowly. That too came after the runs above.

A link pays by the byte, and one packet of each of 3,000 associations is 180 ms of a thin one. So for a link, or for disks, the floor sinks at once.

With all of it, one run each of `storm` and `storm-on-a-thin-link` passed, with gaps of 606 and 649 ms. In `storm` the sends got twice what the peers did, since the floor is slow to rise.

## Why `choked-link` still fails

A capture shows how its 20 Mbit/s are spent: about 12 on the peers' messages, 3.7 on sends, 2.2 on the mates' heartbeats, and the rest on packets that leave through the standby. The peers get 55% of what they offer.
Even in order of arrival they would wait 3 s, and windows can slow only the busiest. Four fifths of that traffic reaches the standby first, so its payload crosses the link twice.
A log that named those payloads would nearly fit. It was not built.
