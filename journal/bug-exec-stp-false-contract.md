# The packaged osmo-stp lost its queue at a planned restart

Found by the outside test of `hitless exec` (exec-1).

**How it showed.** An ASP turned inactive for a second, and the STP got SIGTERM meanwhile. All 50 messages for that ASP were lost, and none was listed.

**Cause.** The unit declared `rest`. osmo-stp queues the traffic of an AS that is pending (RFC 4666, 4.3.2), and sleeps. So does it for a peer without room.

**Fix.** The unit declares `answer`: a message is finished when its protocol data has been written to some link, which is true in every state.
A successor may drop a request that it is given again, since the AS is inactive for it. That stayed open and unlisted until the successor's own end. It is now set aside once it is 30 s old, and withdrawn if its receipt still comes.

**A mistake on the way.** The test of this change (programs-2) had the STP drop DATA for want of a route, pass later DATA on, and die. The successor delivered the dropped ones behind the later. A receipt now makes the earlier open DATA with the same routing label such as may not be repeated, so those are set aside: `test_data_that_was_dropped_is_not_delivered_behind_later_data_by_a_successor`.

**The other units.** freeDiameterd and Kamailio declare `answer`, which holds however long they keep a request. Kamailio's is false only for a script that stores after it replies, as its unit says. Open5GS declares nothing.

**Rejected.** `--drain-for 3`, just beyond the STP's recovery timer. The queue would then be given to a successor that drops it, and be listed only half a minute later.

**Cost.** A message that the STP drops for want of a route, or passes on by IPA or SUA, gets no receipt. A restart within a minute of one waits 60 s, serving meanwhile, and each end of the STP sets such messages aside.

**Tests.** `test_the_packaged_unit_loses_nothing_that_is_queued_for_a_pending_as_at_a_restart`, `test_a_request_that_is_given_again_and_gets_no_receipt_is_set_aside_in_time`.
