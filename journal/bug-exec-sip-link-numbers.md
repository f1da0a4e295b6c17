# Kamailio gave one client's responses to another

Found by the outside test of `hitless exec` (exec-5).

**How it showed.** A proxy was restarted after one of its clients had left. About 20 of 600 responses then went to the wrong client.

**Cause.** Kamailio numbers its links, and puts a request's number in its Via as `;i=2`. The response goes back by that link. A successor numbers the inherited links anew, and was given the responses to its predecessor's forwards.

**First fix, since replaced.** On an inherited association, a response lost that parameter unless this program had written the same number for the same branch. The proxy then sent it to the address in the next Via. But a response that comes by UDP or TCP is out of our sight, and the outside test of that change (programs-5) had 17 of 600 such go astray.

**Fix.** We judge the response that the successor *writes*, however it came. It stays on its link if its request came by that link, or its top Via names that peer. Otherwise it takes the link of its request, or the one that its Via names (RFC 3261, 18.2.2). If there is none, it is set aside as `unsent`, under the Via's address. No message is changed any more.

**A wrong guess.** I expected the table of open reads to have each such request, with its link. But a forward by UDP is an effect, so the predecessor sets those requests aside, and only the Via is left. A Via without `rport` names the port that the client listens on, and the first version set all such clients' responses aside, even on the right link. A host's only link now stands for it.

| rejected | why |
| --- | --- |
| To withhold those responses | A server that is still at work takes the successor's repeat for a retransmission, and answers once, with the old Via. |
| `sctp_assoc_reuse = 0` | It is an option, which the unit cannot set, and it cuts off clients that do not listen. |
| To show the successor made-up associations until its numbers are past its predecessor's | It rests on how one program counts. |

**Cost.** A successor keeps a hash of its last 131,072 to 262,144 requests, and looks for the top Via of each SIP message. A response with no known link costs a pass over the associations.

**What is left.** Two clients on one address whose Vias have neither their source ports nor `rport` cannot be told apart. Their responses are set aside. If one of them has left, its response goes to the other, which is the address that its Via names. `SipLinksTest.KnownBugOnlyLinkOfAnAddress*` shows that. A fix needs the predecessor to pass on the links of the requests that it sets aside.

**Tests.** `test_the_response_to_a_predecessors_forward_reaches_its_own_client`, `test_one_that_comes_by_udp_reaches_its_client_or_is_listed`, and `SipLinksTest`.
