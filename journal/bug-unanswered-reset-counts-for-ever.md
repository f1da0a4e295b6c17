# One unanswered Reset spoiled a later succession

Found by the outside test of radio networks (radio-4). Status: mended.

**How it showed.** A core's partial Reset once got an Error Indication. At a later death the node acknowledged our Reset at once, but two acknowledgements were awaited. It counted as deaf, and a void message was delivered.

**Cause.** The count of open Resets fell only at an acknowledgement or a Setup.

**Fix.** Half a second after an acknowledgement that is not the last, the node is probed. Its answer shows that it has read every Reset, so the last acknowledgement was ours, and the count begins anew.

**What failed.** To let open Resets expire, or to take an Error Indication for an answer, was not built. Either can count too few, and a predecessor's acknowledgement is then taken for ours.

**Tests.** `ResetTest.AResetThatWasNeverAnsweredDoesNotCountForEver`.

**Cost.** New UEs wait 1 s in that one succession.
