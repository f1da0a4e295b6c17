# The arbiter got the pair's key, and etcd's password travelled in clear

Review: B28. Found by an outside review. Status: mended.

**How it showed.** By reading. `hitless init` gave the embedded arbiter the pair's own key, which admits a follower. And an `http://` endpoint of etcd was accepted together with a password.

**Cause.** The arbiter derived its key from the pair's by itself. The check of the endpoints asked for TLS only if a certificate was named.

**Fix.** `init` and `hitless arbiter-key` write the derived key alone, in a marked file. The key on the wire is the same, so gateways of 1.0.0 are served, and the arbiter still reads the old form.
No password leaves the machine without TLS unless the file has `password_in_clear`, or `init` or `fleet` is given `--etcd-in-clear`. Any other such file is refused as it is read. `reload` refuses to begin doing so, and `doctor` warns of a pair that does.

**Test.** `test_init_gives_the_arbiter_no_key_that_admits_a_follower`, `test_init_and_fleet_send_no_password_in_clear_unasked`, `test_a_file_that_would_send_the_password_in_clear_is_refused`, `Etcd.PasswordIsNeverSentInClearUnasked`.

**Cost.** An arbiter of 1.0.0 misreads the new file and answers nobody, so upgrade it first. Scripts that use `init` or `fleet` with a bare etcd need the option.
A pair that followed deployment.md under 1.0.0 must have the key added between the install and the restart, and taken out to go back. `hitless drain` reads the file, so an upgrade by hand stops before it has begun.
`fleet roll` stops after one machine, unprotected, and a gateway that crashes before the key is there stays down.

Attacked: the arbiter's key gave no command and admitted no follower. `reload` and `doctor` held. A pair on a bare etcd went from c223497 to this version and back with its associations; `check` and `drain` named the missing key first.
