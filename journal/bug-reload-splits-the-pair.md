# A reload split the pair while the mate could not be asked

Found by the outside test of the operator's work. Status: mended.

**How it showed.** The standby's management cable was out, and it was in sync over the link. A step of a change of key was accepted out of turn, and the standby stayed refused.

**Cause.** A mate whose admin port did not answer was taken to be down.

**Fix.** While its heartbeats are heard, a change of the keys needs its answer. The same test found that `drain` asked the mate at an edited `ports.admin`; a command now tries the running port too.

**Tests.** `tests/operations/test_reload_guards.py`.

**Cost.** Keys cannot be changed until that cable is back.
