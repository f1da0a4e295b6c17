# A message that was split with a given-up machine was lost

Found by the review of the changed tests of 3.0.0 (K10). Status: mended.

**How it showed.** The sealed copy has some fragments of a message, and the partial copy of a machine that was given up has the rest. The spool was read and deleted, and the late copy's export then had only fragments.

**Cause.** Version 2 kept such fragments, and joined them when the rest came. The seal dropped that, since no later file is offered, and the export never joined anything.

**Fix.** If a machine was given up, a spool's unjoined fragments stay in a small file of their own when it is removed. No gateway loads that. `spool export` joins a spool's fragments with those of every other file of its lineage.

We first meant to keep it as an ordinary spool, which would follow the pair to new machines. But a primary that has any spool does a little more in every turn, and this one would never go.

**Cost.** That file stays for good, since nothing says that the machine will never return. Only a give-up amid a fragmented message leaves one.

**Tests.** `SealsEvidence.FragmentsOutlastTheirSpoolIfAMachineWasGivenUp`, `SeveralSpools.HaveTheirFragmentsJoined`.
