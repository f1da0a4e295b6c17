# The primary applied its mate's blocks unsigned

Found by the outside test of the guards, from the code. Status: mended.

**How it showed.** It was not shown on a running pair. The primary asked for `/blocks` in a signed request, and applied whatever answer came.

**Cause.** Only requests to the admin port are signed.

**Fix.** The answer is signed with a key derived from the pair's, together with a random number of the asker's. Other answers stay unsigned; they can mislead a command, but give none.
The same reading found that the admin port spun while it had no descriptor, and that a password which could not be read again became an empty one. The port now rests, and the password is read once. Neither has a test.

**Tests.** `MatesBlocks.*`.

**A standby of 2.0.0** cannot sign its answer, and its blocks were at first ignored. But its offer of them is a signed command, and its log is authenticated. So the primary switches over to it, once that is hitless, and it applies them itself. `tests/operations/test_unsigned_blocks.py` shows that.

**Cost.** That switchover.
