# The verdict went back and forth as a port or a network returned

Status: mended. Two reports of a false "unprotected" of 0.2 s had never been traced. Each now has a test in `tests/node/mending_test.cc` that fails at d15bcc54.

## After a port was mended

**Cause.** The first answer from any peer cleared the flaw `peers`, and the pair said "protected". But each peer had its own count of bad rounds, and those went on.
A peer whose tenth bad round fell just then raised `some-peers`, and was next probed after 250 ms. The test shows 272 ms at d15bcc54.

It takes a cut that ends while such a count is under way, and peers that do not all return in the same instant. With one instant, 4 of 1,280 faults flickered, for 16 ms.
That is why an earlier test, whose faults lasted 2.5 s, showed nothing, and why **we wrongly guessed** that replacing the code had mended it.

**Fix.** A machine that has had a flaw is not sound until no peer is in doubt.

## When a whole network returned

**Cause.** Half a second in which only the mate is answered convicts a machine. After an outage each kernel looks up the next hop again, once a second and at a moment of its own.
So the standby did miss those peers, but only because of the outage that both had shared. In the test a lag of 0.8 s gives the flaw at d15bcc54.

This is the one cause that we could find, and it is not proved to be that of the report. With a real kernel, 37 returns showed lags of up to 0.26 s, and so no flaw.

**Fix.** For 1.2 s after an outage that both machines saw, neither is blamed, unless that peer has lately had one blamed.
