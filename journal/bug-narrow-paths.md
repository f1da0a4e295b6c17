# Bugs: two tests of narrow paths failed by chance

Both were switched off at 8a109ad1, and run again now.

## A switchover that did not happen

`drills/black-hole-linux` asks for a switchover at 5 s, and cuts the primary's power at 7 s. Sometimes the primary changed twice, and not three times.
**Our wrong guess** was that a sound pair stayed unprotected behind a NAT with a narrow path.

With six of these drills on four cores, three of six failed so. In each, the status said "protected" from 3 s until the power cut.
`strace` showed that `hitless switchover` had not yet connected to the gateway when the power went: beside the emulated Linux guests, it took over 2 s to start.
The drill strikes its other faults at a raised priority, but ran this one at the usual one. With the drill's priority for its commands, the same programs passed eleven of twelve runs under that load.
In the twelfth the command was late again, so it now has a session of its own too, like the drill's other programs. On four busier cores, ten of eighteen runs still failed, with the peers themselves up to 9 s behind in four.
The log of the first failure was not kept, so its cause is inferred.

The guess did lead to a bug. A peer's associations take up a narrow path's MTU one by one, and an idle one not for half a minute.
Each machine probes a random association at that association's size. So chance decided whether a probe passed, and the pair took that for loss. All are now probed at the smallest size that any has taken up.

## Large messages that stuck

A path narrowed under chunks that were already cut, and they crawled for 14 s. A path was searched only when the earliest chunk had timed out twice, and the search went to the path that the chunk would take *next*.
So the standby's path was found narrow, and resent chunks passed there as IP fragments. The primary's path answered its heartbeats, took the next chunks, and lost them.
No chunk timed out twice any more, so that path was never searched. Now every timeout has its own path searched, at most twice a second, which costs two probes where it is sound.
