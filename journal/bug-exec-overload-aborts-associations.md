# `hitless exec` under overload: aborted associations, and messages in doubt

**Mended.** A step now waits whole for an overloaded gateway. A large batch is given longer to come to rest.

## A successor aborted sound associations

The outside check killed `hitless exec` while the pair's link was too slow for the load. The successor aborted 273 and 361 of 400 associations, logged nothing, and set 288 messages aside.

The library refuses a commit in the same words for one full send queue and for its full request window. The sidecar took both for a peer that does not read. So it committed the reads without their writes, and marked each association as one that lacks writes, which a successor must abort.
It now commits nothing while the gateway has yet to accept earlier commits, and gives the program no more meanwhile. A death then undoes the step, as at any other time. The scenario `exec-overloaded` passes with nothing set aside.

If all is accepted and there is still no room, peers have filled the send memory. To wait then could be for ever, and the program could not even abort them. That case is handled as before, and the successor now logs each such abort.

## A slow step was put in doubt

osmo-stp with 2,000 associations had 3,015 messages set aside in 10 kills and 3 power cuts, on five cores that it shared with the pair. With 60 associations we had never seen that.
After a succession its batch grows to 2,048 messages. Each takes it 25 µs and the sidecar 20, at times on the same core, and the sidecar waited only 100 ms for a program that runs.

That time now grows by 0.4 ms for each message of the batch. Only clean steps make a batch large, so a program that never rests waits no longer than before. One that stops resting after a busy spell has its output held once, for up to 0.9 s.
To cap the batch instead would have slowed the catching up. The next 15 kills and 5 power cuts set nothing aside.
