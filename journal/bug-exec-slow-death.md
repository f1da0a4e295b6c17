# A program that was slow to die lost its associations

Review: B44. Status: mended.

**How it showed.** A killed program with 2 GiB of shared memory had its associations aborted, and its unread messages discarded.

**Cause.** Linux closes the sockets first, and tells the parent when the memory is free. After 250 ms the sidecar took the sockets for closed.

**Fix.** That time does not run while any process of the program is exiting (`PF_EXITING`). [It remains](bug-exec-lingering-wrapper.md) for a socket whose process has ended while others live on, as with a child for each association.

**Test.** `test_a_program_that_is_slow_to_die_leaves_its_associations_and_messages`, which holds the exit up with a PID namespace. **Cost.** Such a close comes later while other children exit.

Attacked: by reading only.
