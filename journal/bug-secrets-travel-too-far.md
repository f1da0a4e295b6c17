# The arbiter gets the pair's key, and etcd's password may travel in clear

Review: B28. Status: open.

**How it showed.** By reading. `hitless init` gives the embedded arbiter the pair's own key, which admits a follower. And an `http://` endpoint of etcd is accepted together with a password.

**Cause.** The arbiter derives its key from the pair's by itself. The check of the endpoints asks for TLS only if a certificate is named.

**Test.** `test_init_gives_the_arbiter_no_key_that_admits_a_follower` and `Etcd.KnownBugPasswordIsNeverSentInClear`, both expected to fail.

**Not taken.** A derived key needs a second form of key file, which a running arbiter would misread, and a command that makes one when the key is changed.
To refuse `http://` would stop every pair that followed deployment.md from starting after its upgrade.
