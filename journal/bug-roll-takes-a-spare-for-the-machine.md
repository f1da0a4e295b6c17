# `fleet roll` took a spare for the restarted machine

Review: new. Found by a tester. Status: mended.

**How it showed.** The standby's gateway never came back from the roll's command. A spare took its side, so the roll went on to the primary, and said "done".

**Cause.** The roll asks a side's management address, which moves with the side, and took any new process there for the restarted one.

**Fix.** After each turn, both sides must have the holders that they had before the first.

**Tests.** `Roll.FailsIfASpare*`.

**Cost.** A command that keeps a gateway away for `vacant_after_ms`, such as a reboot, fails the roll if a spare is idle. Have that command end with `hitless reclaim`, at the machine's own address.

Attacked: on real programs, a roll failed when a spare replaced the stopped machine, and succeeded with a spare that held its side before.
