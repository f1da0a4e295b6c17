# A move shut down an ASP that had sent ASP Down

Found by the outside test of the connectors in 3.1.0: connect-13.

**How it showed.** Behind osmo-stp, `backends drain --force` shut the ASP's association down, for lack of an opening exchange to replay.

**Cause.** ASP Down empties the transcript, and a peer that had spoken and had no steps counted as one that cannot be replayed.

**Fix.** Such an ASP stands as on a new association, and is moved with nothing to replay. If its backend closes its leg, that still passes at once.

**Test.** `Successions.AspThatIsDownIsMovedWithNothingToReplay`, and `move_closes_an_asp_that_is_down.py`.

**Cost.** None known.
