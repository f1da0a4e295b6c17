# `mailbox export --waiting` omitted and repeated messages

**Found by** the outside test of the operator's tools (tools-5).

**How it showed.** One peer had 8,000 messages waiting, and four others went on sending. Each export had 70 to 160 messages twice,
and most lacked some. All exited with 0.

**Cause.** The listing went by delivery number, and the [fair order](fair-order.md) changes those between two pages. `skip` used the
same numbers, and would say that a message no longer waited.

**Fix.** The primary keeps a `Bookmark` for each listing, which follows every `Overtaken`. It notes the messages that have moved
ahead of it, and the next page begins with those. A listing whose bookmark is gone fails. `skip` looks for the name if the number has changed.

**Rejected.** To hold the order still during a listing. Quiet peers would wait behind a flood for as long as the operator's pager is open.

**Cost.** A move does a few binary searches for each of at most 16 bookmarks. A `skip` of a message that has moved looks through up to 65,536.

**Tests.** `tests/mailbox/bookmarks_test.cc`.
