# The test of freeDiameterd changed the program

Review: B80. Found by an outside review. Status: mended.

`exec_relays` preloaded a `random()` that returned zero, since freeDiameterd may wait up to 4 s before it connects. It now runs the program as it is.

The sidecar logs how long data waited from the first association that the program took up until it asked for the last. The test takes that, and at most 4 s, off the slowest message of a Diameter relay that
has been replaced. The rest must still be under 3 s. The stall itself is the program's, and stays among the known issues.

Attacked: that time ran until the last claim, so a slow gateway could have been excused with it. It now ends at the program's call. With the wait forced, stalls of 4.2 to 5.4 s passed in three runs of four,
and the fourth showed [another bug](bug-exec-instant-replay.md).
