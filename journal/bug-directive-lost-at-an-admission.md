# A directive that was called safe was lost at an admission

Review: B15. Found by an outside review. Status: mended.

**How it showed.** A block that the operator had seen confirmed was missing on the successor. The primary had died within milliseconds of admitting its mate.

**Cause.** A mate is admitted once it holds all that has left the gate. The confirmation did not pass through the gate.

**Fix.** A directive puts a mark in the gate, and is safe once that has been released.

**Test.** `Primary.DirectiveThatWasCalledSafeJustBeforeAnAdmissionOutlivesIt`. **Cost.** None.

Attacked: 300 random runs of two whole nodes, with crashes, pauses, stops and switchovers aimed at admissions. No successor lacked a block that was called safe. Without the fix, 8 runs of 150 lost one.
