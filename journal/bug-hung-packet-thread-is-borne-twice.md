# A hung packet thread was waited for twice

Found by a comparison of the list of promises with the manual. Status: mended.

**How it showed.** P23 promised a takeover within about 0.4 s. The manual allowed 0.65 s, and the list had been changed to match.

**Cause.** The loop looked at its threads every 200 ms, and needed two looks. It then stood still, and the repeats of its last heartbeat made the mate wait for all of `max_timeout_ms`.

**Fix.** It looks every 25 ms, and still wants 200 ms without progress. A primary stops the repeats 100 ms before that timeout. To stop them at once would give a starved thread less patience than a late loop gets.

**Tests.** `HangThatBeginsJustAfterALookIsFoundAsSoon` covers the looks. Only the rig shows the repeats: four of `hang primary packets 2` in `threads` were taken over after 0.40 to 0.42 s, and after 0.52 to 0.57 s before.

**Cost.** A packet thread that gets no core for 0.4 s now causes a takeover, where that took 0.45 to 0.65 s.
