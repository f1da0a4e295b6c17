# The test of freeDiameterd changed the program

Review: B80. Status: mended.

`exec_relays` preloaded a `random()` that returned zero, since freeDiameterd may wait up to 4 s before it connects. It now runs the program as it is.

The sidecar logs how long data waited between the first association that the program took up and the last. The test takes that, and at most 4 s, off the slowest message of a Diameter relay that
has been replaced. The rest must still be under 3 s. The stall itself is the program's, and stays among the known issues.
