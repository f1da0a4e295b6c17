# A program that was slow to die lost its associations

Review: B44. Found by an outside review. Status: mended.

**How it showed.** A killed program with 2 GiB of shared memory had its associations aborted, and its unread messages discarded.

**Cause.** Linux closes the sockets first, and tells the parent when the memory is free. After 250 ms the sidecar took the sockets for closed.

**Fix.** That time does not run while any process of the program is exiting (`PF_EXITING`). [It remains](bug-exec-lingering-wrapper.md) for a socket whose process has ended while others live on, as with a child for each association.

**Test.** `test_a_program_that_is_slow_to_die_leaves_its_associations_and_messages`, which holds the exit up with a PID namespace. **Cost.** Such a close comes later while other children exit.

Attacked: the test failed once in five on crowded cores. The 250 ms began at the last look during the death, not at its end, so a wrapper could be left no time at all to follow its program.
They now begin at the first look after it. By reading, a death that is over within the first 250 ms is not seen, and counts against them. With a wrapper that takes 200 ms, which is too fine for `make test`, the old code failed and the new one passed.
