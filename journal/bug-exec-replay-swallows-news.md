# A replay of M3UA swallowed announcements that were news to the peer

Found by a tester. Status: mended.

**How it showed.** After a planned restart an ASP believed a destination to be down that was up: the successor's DUNA had reached it, and the DAVA behind that had not. The answer to a DAUD was lost too.
So were the DAVA for a destination that had come back during the restart, and the Notify that another ASP had just gone inactive.

**Cause.** Every DAVA and Notify counted as part of the replay until 100 ms after it, unless that same association had brought a live request.

**Fix.** A DAVA passes if the peer may doubt a destination: it has sent a DAUD, or has been sent a DUNA or DRST. The checkpoint lists the destinations for which no DAVA has followed, so that holds for a predecessor's too.
And the quiet ends on all associations when the program is given a live request, an acknowledgement or an end on any.
The checkpoint also has each AS's last Notify. When the quiet ends, the replay's last one is sent if it gives another state, as when an ASP's association has ended meanwhile.

**Tests.** `tests/exec_pair/test_m3ua.py`, and `DestinationsAreAnnouncedAgainOnlyWhileThePeerMayDoubtOne`.

**Cost.** A checkpoint has 8 bytes more, 12 for each AS, and up to 68 for destinations. A peer that doubts one destination gets all of a replay's DAVAs, which change nothing for the others.

**Not taken.** To pass every DAVA would show each restart to each ASP, which `exec_relays` forbids. To swallow a replay's DUNA would hide a destination that has really gone.

**No state on record.** That is so beyond 32 ASs, or for a Notify that names more than four. Such a Notify was withheld, which was a guess. It is now sent, since to repeat a state does no harm (`StateThatIsNotOnRecordIsAnnouncedAfterTheReplay`).

**Limits.** A DAVA is withheld from a peer that has been sent no DUNA, which takes its destinations for available (RFC 4666, 4.5.1).
A replay's own DUNA reaches the peer, a moment before its DAVA.

Attacked: a DAVA for one routing context or network cleared the doubt of that point code in all. They are now kept apart (`DestinationIsDoubtedApartInEachContextAndNetwork`).
