# An application took another pair's mailbox
Review: B31. Status: mended.

**How it showed.** On a shared spare, one pair's application consumed another pair's message. With a wrong endpoint, two pauses made the library end a sound gateway's lineage.

**Cause.** A spare had one `application.sock` for every pair, and nothing in the protocol named the pair.

**Fix.** A machine that serves a pair not its own listens on `for-PAIR.sock`. `Role` names the pair, and the library keeps to one (`PairChoice`): that of `Options::pair`, or else the one on which its endpoints agree at the start.
It reports any other as `Refused`, which the review's test did not expect.

**Test.** `tests/mailbox/pair_choice_test.cc`, and `MachineThatServesAnotherPairDoesNotOfferItUnderTheUsualSocket`.

**Cost.** An application that names no pair starts up to 100 ms later while a machine is silent. On a spare it goes by TCP until it is given the new path. Renaming a pair needs a restart of its applications.

**Left.** Without `Options::pair`, a wrong endpoint that alone answers at the start cannot be told from a right one. Nor can two pairs of one name, or an older gateway.
