# Resets, DUNAs and other management messages were dropped, unlisted

Found by the outside test of `hitless exec` (exec-9), the outside test of the proxy (proxy-7) and the review of the design (A10). Status: mended.

**How it showed.** A program under `call` was killed over a peer's Reset, and nothing had it. Behind the proxy, a never-sent Reset, DAUD, DUNA, SCON, DUPU or BEAT reached no backend and no list. Void messages showed only among the finished copies.

**Cause.** `IsUpkeep` said what needed no receipt, and the transcript what was replayed. Nothing made the two agree.

**Fix.** `IsUpkeep` is gone. `Transcript::Observe` says whether it has taken a message, and `Holds` whether it still has it. Only those, and heartbeats, need no receipt. The proxy lists void messages as `unread`, and `hitless exec` keeps them as reads in doubt.

**Tests.** `Succession.OnlyWhatIsReplayedCountsAsTaken`, `test_a_reset_of_the_peer_needs_a_receipt`, `test_a_successor_reads_nothing_about_a_ue_from_before_its_reset`.

**Cost.** Under `call`, a program must call `hitless_done` for those messages too. Without a contract they are in doubt after a death.
