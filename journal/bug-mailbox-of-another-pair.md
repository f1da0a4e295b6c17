# An application took another pair's mailbox
Review: B31. Status: partly mended.

**How it showed.** On a shared spare, one pair's application consumed another pair's message. With a wrong endpoint, two pauses made the library end a sound gateway's lineage.

**Cause.** A spare had one `application.sock` for every pair, and nothing in the protocol named the pair.

**Fix.** A machine that serves a pair not its own listens on `for-PAIR.sock`. `Role` names the pair, and the library keeps to one (`PairChoice`): that of `Options::pair`, or that which the key file's first line names, or else the one on which its endpoints agree at the start.
`hitless init` writes that line, so the documented way of connecting is safe, under `hitless exec` too. The key is the hash of the whole file, so an older library or gateway can use it.
The library reports any other pair as `Refused`, which the review's test did not expect.

**Test.** `tests/mailbox/pair_choice_test.cc`, `test_the_key_that_init_writes_keeps_an_application_to_its_pair`, and `MachineThatServesAnotherPairDoesNotOfferItUnderTheUsualSocket`.

**Cost.** An application that names no pair starts up to 100 ms later while a machine is silent. On a spare it goes by TCP until it is given the new path. Renaming a pair needs a restart of its applications, with `pair` or a new key file.

**Open.** If nothing names the pair, as with a certificate or an older key file and no `pair`, a wrong endpoint that alone answers at the start wins, if it takes the application's name and key. `KnownBugLibraryThatIsNotToldItsPairWaitsForThat` shows it.
The library hears the same as from its own pair with one machine dead, and to wait for every endpoint would keep it from starting then. Nor can it tell two pairs of one name, or an older gateway.

Attacked: a silent right endpoint (above), and each version's library against the other's gateway, which held.
The key file's first line was only read, and its test repeated.
