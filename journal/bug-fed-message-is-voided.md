# `feed` succeeded, and a Reset voided the message

Found by the outside test of the operator's tools (operator-6), and by the review of the design (B7). Status: mended.

**How it showed.** The message left the list, the program never got it, and only a retained copy stayed.

**Cause.** A message that is fed back has a TSN below every real one, so it counted as older than the Reset.

**Fix.** Such a message about a UE is set aside again, and `hitless exec` logs why. Any other is delivered. To deliver the first kind would be the harm that the Reset prevents: nothing shows whose its identifiers are by now.

**Tests.** `ResetTest.AMessageAboutAUeThatIsFedBack*`, `test_a_message_about_a_ue_that_is_fed_back_after_a_reset_stays_listed`.

**Cost.** `feed` still succeeds, since the gateway knows nothing of Resets. The message comes back under a new name.
