# Kamailio gave one client's responses to another

Found by the outside test of `hitless exec` (exec-5).

**How it showed.** A proxy was restarted after one of its clients had left. About 20 of 600 responses then went to the wrong client.

**Cause.** Kamailio numbers its links, and puts a request's number in its Via as `;i=2`. The response goes back by that link. A successor numbers the inherited links anew, and was given the responses to its predecessor's forwards.

**First fix, since replaced.** On an inherited association, a response lost that parameter unless this program had written the same number for the same branch. The proxy then sent it to the address in the next Via. But a response that comes by UDP or TCP is out of our sight, and the outside test of that change (programs-5) had 17 of 600 such go astray.

**Fix.** We judge the response that the successor *writes*, however it came. It stays on its link if its request came by that link, or its top Via names that peer. Otherwise it takes the link of its request, or the one that its Via names (RFC 3261, 18.2.2). If there is none, it is set aside as `unsent`, under the Via's address. No message is changed any more.

**A wrong guess.** I expected the table of open reads to have each such request, with its link. But a forward by UDP is an effect, so the predecessor sets those requests aside, and only the Via is left. A Via without `rport` names the port that the client listens on, and the first version set all such clients' responses aside, even on the right link. The second let a host's only link stand for it. But if two clients shared an address and one had left, the other got its response.

| rejected | why |
| --- | --- |
| To withhold those responses | A server that is still at work takes the successor's repeat for a retransmission, and answers once, with the old Via. |
| `sctp_assoc_reuse = 0` | It is an option, which the unit cannot set, and it cuts off clients that do not listen. |
| To show the successor made-up associations until its numbers are past its predecessor's | It rests on how one program counts. |

**The rule now.** A response needs a known request, or a Via with the link's address and port. So that clients without `rport` lose nothing, a predecessor leaves the hashes and links of its open requests in the application's checkpoint.
Three more guesses went with that one:

- A response to a forgotten request stayed with its host. Answered requests are now kept apart from open ones, so only 131,072 *unanswered* ones can displace a call that rings.
- A Via with a name and no `received` left the response wherever it was written.
- A program that inherited no association was not taken for a successor, so a new client could get the response for one that had left.

**Cost.** A successor keeps up to 262,144 hashes of open requests and as many of answered ones, and looks for the top Via of each SIP message. A response with no known link costs a pass over the associations. The last commit has 16 bytes for each open request, up to 48 KiB.
Without `rport`, a response is set aside if its request was not open at the succession, as under `rest`, or was not among the newest 3,072 of those that were set aside.

**Tests.** `test_the_response_to_a_predecessors_forward_reaches_its_own_client`, `test_one_that_comes_by_udp_reaches_its_client_or_is_listed`, `test_the_response_for_a_client_that_has_left_is_kept_from_its_neighbour`, and `SipLinksTest`.
