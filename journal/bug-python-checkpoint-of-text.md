# Python committed freed memory for a checkpoint of text

Review: new, found by reading. Status: mended.

**How it showed.** `commit_progress` took a `str` as an association's checkpoint, such as the result of `json.dumps`, and recorded other bytes in its place.

**Cause.** `ctypes.cast` makes a wide copy of text, and frees it before the pointer is used.

**Fix.** It raises `TypeError`, and the request has no effect. `commit` already refused text.

**Test.** `test_a_checkpoint_of_text_is_refused_and_not_garbled`.

**Cost.** None.

Attacked: it held. Text, numbers, arrays and views were refused without effect, and a successor got bytes with zeros in them whole.
