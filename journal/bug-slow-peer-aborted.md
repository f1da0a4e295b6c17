# Our examples aborted a peer that was slow, but reading

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** A peer read 200 kB/s behind a full send buffer, and `echo.c` was restarted. Its successor had no room for 4 s, and aborted the association: 1,900 of 3,000 echoes never came.
With no fault, `relay.cc` aborted a server that read 360 kB/s, and refused over 4,000 of 7,000 requests.

**Cause.** There were three causes.

1. An inherited queue counted as one lump until its last send was confirmed.
2. A queue of relayed sends had one mark, so room came back only when the peer had read all that lay before it.
3. One commit can overshoot the buffer by 4 MiB, so 4 s without room never proved that a peer had stopped.

**Fix.** The library asks the gateway how each inherited or full queue stands, by the `Inquiry` that relays already use. Relayed sends have a mark for each answer, and never count for more than the whole queue holds.
A refusal says for how long the peer has taken next to nothing, and the examples judge by that.

At first any acknowledged chunk counted as progress. `test_an_echo_goes_on_for_others*` then hung: a peer that has stopped reading may still take each probe of its closed window. So progress is 64 chunks, or room in the queue.

**What is left.** An example still gives up on a peer that takes under 16 chunks a second, if that makes no room for 4 s.

**Tests.** `SlowPeer.*`.

**Cost.** One `Inquiry` every 20 ms while a queue is full or inherited. No frame has changed.
