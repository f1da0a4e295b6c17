# A sound WAL that the gateway might not open was removed

Review: new, found by reading. Status: mended.

**How it showed.** A lone primary was restarted with segments that its user could not read, as after a `hitless run` by hand as root. It called them corrupt, made a cold start and removed them. Whatever they held was lost, and came in no spool.

**Cause.** Every error in opening a segment counted as damage. To remove a file takes only the folder's permission.

**Fix.** A refusal says nothing of the disk, so the gateway does not start, and names the file. Once that is given to its user, the WAL is resumed. An I/O error still counts as damage: what was read before it is spooled, and the segment goes.

**Test.** `test_wal_that_the_gateway_may_not_open_is_kept_until_it_may`.

**Cost.** Such a machine stays down until the operator acts, even if its mate has a later copy.

Attacked: with only the older of two segments forbidden, the gateway refused to start, and later spooled every message. A forbidden spool, or folder of spools, was kept too. After 60 s such a spool is called damaged, but it stays, and is whole after a restart: `Spools.OneThatCannotBeOpened*`.
