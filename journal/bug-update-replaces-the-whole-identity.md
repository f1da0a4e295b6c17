# After a Configuration Update, an identical core counted as another

Found by the outside test of `hitless exec` (exec-11), the outside test of the proxy (proxy-11) and the review of the design (A8). Status: mended.

**How it showed.** The core sent an update with only its unchanged PLMN list. At the next succession the node was shut down.

**Cause.** One checksum covered all the lists, and the update's replaced the Setup's.

**Fix.** `Standing` keeps one for each element, and an update replaces only those that it has.

**Tests.** `CoresStanding.AnUpdateReplacesOnlyTheElementsThatItHas`.

**Cost.** A checkpoint of version 3.0.0 has only the sum. It gets the elements at its first succession, and a partial update before that still ends the association then.
