# Bugs: two tests of narrow paths failed by chance

Both were switched off at 8a109ad1, and run again now.

## A switchover that did not happen

`drills/black-hole-linux` asks for a switchover at 5 s, and cuts the primary's power at 7 s. Sometimes the primary changed twice, and not three times.
**Our wrong guess** was that a sound pair stayed unprotected behind a NAT with a narrow path.

With six of these drills on four cores, three of six failed so. In each, the status said "protected" from 3 s until the power cut.
`strace` showed that `hitless switchover` had not yet connected to the gateway when the power went: beside the emulated Linux guests, it took over 2 s to start.
The drill strikes its other faults at a raised priority, but ran this one at the usual one. With the drill's priority for its commands, the same programs passed eleven of twelve runs under that load.
In the twelfth the command was late again, so it now has a session of its own too, like the drill's other programs. On four busier cores, ten of eighteen runs still failed, with the peers themselves up to 9 s behind in four.

Two of thirty further runs failed alike, for a second reason. One slow sync had made both disks count as late for 5 s. That allows a switchover, but the command first waited up to 4 s for every flaw to clear.
It now asks at once, and waits only if it is refused. The log of the first failure was not kept, so we do not know which reason it had.

The guess did lead to a bug. A round had a small probe only after a failure, so a machine's first rounds could seem silent where its mate's got small answers. No full-size answer came to clear that, and a sound pair was unprotected for seconds.
A round now has a small probe whenever the mate gets only those.

We also guessed that associations which had lowered their MTU were probed at another size than the rest, and mended that. No probe is ever lowered, so the mend did nothing, and was removed.

## Large messages that stuck

A path narrowed under chunks that were already cut, and they crawled for 14 s. A path was searched only when the earliest chunk had timed out twice, and the search went to the path that the chunk would take *next*.
So the standby's path was found narrow, and resent chunks passed there as IP fragments. The primary's path answered its heartbeats, took the next chunks, and lost them.
No chunk timed out twice any more, so that path was never searched. Now every timeout has its own path searched, at most twice a second, which costs two probes where it is sound.
