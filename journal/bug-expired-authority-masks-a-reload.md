# An expired authority let `reload` take any invalid certificate

Found by the outside test of the operator's tools, in a fix of ours.

**How it showed.** `ca_file` still had a former authority. `reload` took a certificate that was not valid yet, and no application could attach.

**Cause.** `reload` refuses only new objections, and the certificates gave only their first. That had become the expired authority, which was known.

**Fix.** Each check of each file gives an objection of its own. The outside test of that fix found that the known objections were read from the new files, if those had the same names. They are now kept from the time of loading.

**Test.** `test_an_expired_authority_lets_no_invalid_certificate_in_at_a_reload`.

**Cost.** None.
