# A successor was given an INVITE that had been cancelled

A lead of the outside test of the connectors.

**How it showed.** Under `answer`, a CANCEL is finished by its own response, while its INVITE stays open until the 487. A program that died in between left its successor the INVITE alone, which would ring again.

**Fix.** To read a CANCEL makes its INVITE one that may not be repeated, so a death sets that aside.

**Rejected.** To keep the CANCEL open with its INVITE. The caller would get two responses to it, and the callee would ring for a moment.

**Cost.** The caller gets no 487, and ends its transaction by its timer.

**Test.** `test_an_invite_that_has_been_cancelled_is_not_given_again`.
