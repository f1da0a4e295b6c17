# Python stored a table value cut off, and overwrote another entry

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** `array("Q", [5, 0])` was stored as 2 bytes, and its other 14 were read as a put of the entry `(0, b"")`. A payload of `5` left as five zero bytes.

**Cause.** `len()` counts a buffer's items and not its bytes, and `bytes(n)` makes n zeros.

**Fix.** Payloads, checkpoints, keys and values all pass through one function, which takes a buffer's bytes and refuses anything else.

**Tests.** `tests/client/test_buffers.py`.

**Cost.** A list of numbers is no longer taken for a payload.
