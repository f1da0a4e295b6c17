# An ASP's successor was given the answer to another registration

Found by the outside test of the connectors (connectors-2). Status: mended.

**How it showed.** With a new point code, the ASP was told "registered", and the STP never heard of it. With two codes in another order, their contexts were swapped.

**Cause.** A registration request has no routing context, so it matched any recorded one.

**Fix.** Each of the program's M3UA requests is recorded with a checksum of what it asks for. The successor's gets the answer to the same one, with its own key identifier. If there is none, the association is aborted.

**Tests.** `Succession.AnAspIsGivenTheAnswerToTheSameRegistrationOrNone`.

**Cost.** Ten bytes in the checkpoint for each request. Those that version 3.0.0 has recorded are still matched by their order.
