# A successor judged the age of open requests by another machine's clock

Found by reading, and listed with 3.0.0. Status: mended.

**How it showed.** A successor whose clock was over 30 s ahead set all open requests aside. One whose clock was behind repeated requests that their peers had long given up.

**Cause.** An open read bears its first reader's wall time, and the successor compared that with its own.

**Fix.** We had taken it that the application protocol has no common clock. But each `Role` has the gateway's monotonic time, and one epoch has one primary. So each sidecar notes how its wall clock stands to the primary's, for the last 16 epochs, and commits that beside its open reads. A successor moves their times by the difference. A twin that has waited knows the epoch that a power cut has ended, so the two gateways' clocks are never compared.

| rejected | why |
| --- | --- |
| The predecessor commits its time each second, and a twin assumes no gap. | A successor that starts late has nothing to go by, and a program that idles would have commits. |
| The gateway says how long the mailbox has had no owner. | A new primary does not know. |

**What is left.** A successor that starts only after a change of roles, with no commit since, trusts its wall clock. So does one behind 3.0.0, and `mailbox export` while no program runs. A difference of up to 4 s is ignored.

**Cost.** 24 bytes in the application's checkpoint. If the clocks differ, a successor writes each inherited read again.

**Tests.** `tests/exec_pair/test_clocks.py`. What is left is its expected failure, `*_does_not_trust_its_clock`.
