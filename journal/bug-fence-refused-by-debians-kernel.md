# The fence did not load on Debian 12's kernel

Review: B50. Found by an outside review. Status: mended.

**How it showed.** With the unit's five capabilities, Linux 6.1 refused the fence. With shadowing no gateway started, and otherwise it ran unfenced.

**Cause.** Without `CAP_PERFMON` the verifier forbids a variable offset into a map, and a helper's write over part of a stored word. The program did each twice.

**Fix.** Those four places load whole words, and read both alternatives before they choose. The unit gets no further privilege.

**Test.** `tests/packaging/test_debians_kernel.py` loads the fence in Debian's user-mode Linux 6.1, with the capabilities that it reads from the unit. It guards against another compiler too.

**Cost.** None that we know of.

**What failed.** We first ran the whole gateway in that guest, but its kernel has no `inet` tables. The packaged unit was run once instead, under systemd and 6.1.0-61 in QEMU, as a lone primary with each kind of steering.

Attacked: held. Under 6.1.0-61 with the unit's capabilities, a pair with adoption fenced its paused primary, and a peer that asked again waited 0.04 s.
