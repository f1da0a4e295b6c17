# Under `hitless exec`, a peer's restart cut a successor's replay short

Review: new. Found by a tester. Status: mended.

**How it showed.** A program died, and its M3UA peer sent DATA and restarted. The successor read ASP Up and then the DATA, with no ASP Active. Its ASP Up Ack went to the peer, on the new association.

**Cause.** The Up of a restart forced all that the old association still had into the socket, even during a replay. The new one then took its place, and had no replay to keep the answers back.
An association that ended with nothing unread dropped its replay, with the same end.

**Fix.** During a replay, and while data is held, the new association waits behind the old one, as it does if both are inherited. A replay that has begun is finished even if its association ends.

**Test.** `test_a_replay_is_finished_and_kept_from_a_peer_that_restarts_during_it`.

**Cost.** The program is shown such a restart or end only after the replay. If it does not play its part, that takes `--claim-within`.

Attacked: 48 slow successors, of both styles and with peel-off, whose peer restarted up to three times or aborted at random moments of the replay. It held.
