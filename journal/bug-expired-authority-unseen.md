# One valid authority hid another's expiry

Found by the outside test of the operator's work. Status: mended.

**How it showed.** A `ca_file` had a root and an expired intermediate. No application could connect, yet `check`, `doctor` and the alert saw nothing.

**Cause.** A file of authorities counted as valid until its last certificate expired.

**Fix.** The first subject to expire counts, unless the file has a later certificate of the same subject. The message names it.

**Tests.** `test_an_expired_authority_is_not_hidden_by_another_unless_that_is_its_renewal`.

**Cost.** `check` refuses a system's whole bundle if that has an expired root.

A later outside test added a new authority with the same subject and another key, which passed for a renewal and hid the expiry. A renewal must now have the same key too: `test_an_authority_with_the_same_name_*`.
