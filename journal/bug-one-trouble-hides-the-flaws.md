# One trouble hid every flaw from `drain`

Review: new, found by reading. Status: mended.

**How it showed.** While the arbiter was away, or the pair unprotected for any other reason than a flaw, the status named that reason alone and listed no flaw.
So `drain` approved stopping the standby of a primary that lacked its fence, or reached some peers only through that standby.

**Cause.** A list of flaws also meant "and nothing else is wrong". Only the primary's disk had been given a field of its own.

**Fix.** `why_unprotected`, and with it `/health`, names the flaws after any other reason. `all_flaws` and the metrics always list them, and `drain` and `fleet roll` go by that.
A primary without a standby reports its disk, fence and addresses. `flaws` keeps its meaning, which earlier commands rely on.

**Tests.** `Verdict.NamesTheFlawsWhateverElseIsWrong` and `test_drain_heeds_a_flaw_of_the_primary_while_the_arbiter_is_away`. **Cost.** None.
