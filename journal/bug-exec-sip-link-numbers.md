# Kamailio gave one client's responses to another

Found by the outside test of `hitless exec` (exec-5).

**How it showed.** A proxy was restarted after one of its clients had left. About 20 of 600 responses then went to the wrong client.

**Cause.** Kamailio numbers its links, and puts a request's number in its Via as `;i=2`. The response goes back by that link. A successor numbers the inherited links anew, and was given the responses to its predecessor's forwards.

**Fix.** On an inherited association, a response loses that parameter unless this program has written the same number for the same branch. The proxy then sends it to the address in the next Via, as RFC 3261, 18.2.2 says.

**Rejected.** To withhold those responses. A server that is still at work takes the successor's repeat for a retransmission, and answers once, with the old Via. That only answer would be lost.

**Cost.** A successor keeps a hash of each of its last 262,144 to 524,288 such requests, and looks for the top Via of each SIP message on an inherited association.

**What is left.** A response that comes by UDP or TCP is out of our sight, and the test of this change (programs-5) had 17 of 600 such go astray. With `sctp_assoc_reuse` off in Kamailio's script none did, in one run. The unit cannot set that by `--modparam` alone, since the module is not loaded by then.

**Tests.** `test_the_response_to_a_predecessors_forward_reaches_its_own_client`, and `SipLinksTest`.
