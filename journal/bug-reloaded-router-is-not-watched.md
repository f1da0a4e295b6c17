# A router that was changed by `reload` was not watched

Review: new, found by reading the host's changes since c223497. Status: mended.

**How it showed.** `reload` accepted another `router`, as something that only bird needs. But the gateway went on looking for the former router's BFD, so the pair could say "protected" without BFD. It also pinged the former router to prove its routes.

**Cause.** The gateway has come to use that key, and reads it only at its start.

**Fix.** `reload` refuses it by name.

**Cost.** To change a router takes a drain and a restart.

**Test.** `Differences.InTheRouterNeedARestartButNotTheMatesAgreement`.

Attacked: only read.
