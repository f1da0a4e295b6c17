# A change of key gave the mailbox to the twin

Review: new. Found by the outside test of the guards. Status: mended.

**How it showed.** The last reload of a change of key closed both twins' connections, and the first to return took the mailbox. Under `hitless exec` that ended a sound program in 8 of 8 runs. The removal of an authority that vouched for nobody did the same.

**Cause.** A connection that the gateway had closed counted as one that its instance had left. And a certificate's proof was the whole text of `ca_file`.

**Fix.** An instance on which the gateway hangs up has 1.25 s to return, and that end is no crash. One that has broken the protocol gets no time, since it would do so again.
A connection keeps the fingerprints of the authorities in its chain, and stays while they do. To verify every chain again would have held up the loop.

**Tests.** `Blame.OwnerOnWhichTheGatewayHangsUp*`, `test_a_change_of_key_gives_the_mailbox_to_no_twin` and `test_only_the_removal_of_its_own_authority*`.

**Cost.** The twin of an owner whose credential is withdrawn for good waits 1.25 s.
