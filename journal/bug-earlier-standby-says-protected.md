# A node of the earlier version says "protected" while its mate says not

Review: new. Found by a tester. Status: mended.

**How it shows.** One machine runs c223497. Both lose power, and the upgraded one resumes from its WAL. For the 4 s of the quiet time it says that it is unprotected, and the standby says "protected". That breaks P71. Nothing is lost, but an operator who asks the standby is told that the primary may go.

**Cause.** It was not traced. Most likely c223497 does not know the flaw `quiet-time`, as it does not know the other new flaws.

**Why it is open.** The wrong answer comes from a version that cannot be changed. The upgraded node could send it a flaw that it does know, but it would then give a false reason, and might act on it. That was not tried. During an upgrade, go by the upgraded node.

**Test.** `test_promises_are_kept_beside_the_version_before[upgrade-resume-1]`, which finds `nodes_disagree`. It needs a built c223497, so `make test` does not run it.

**How it ended.** A mate of c223497 is now refused, so it is never in sync (`*MateThatIsTooOld.*`).
