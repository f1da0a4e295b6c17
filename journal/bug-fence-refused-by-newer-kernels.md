# The fence did not load on Linux 7

Review: new, found by `tests/fresh`. Status: mended.

**How it showed.** Installed as [deployment.md](../docs/start/deployment.md) says, on Linux 7.3, the packaged gateway ran without its fence. With shadowing it would not have started. The tests ran as root, or on 6.1.

**Cause.** Without `CAP_PERFMON`, that verifier does not count a buffer as initialised when a call has filled it. [Linux 6.1](bug-fence-refused-by-debians-kernel.md) lets no call write over a part of a stored word, so the buffers had been left uninitialised.

**Fix.** They are zeroed first, and each call fills whole words.

**Test.** `tests/packaging/test_debians_kernel.py` now also loads the fence on the running kernel, with the unit's capabilities.

**Cost.** None that we know of.

Attacked: the eight bytes lie within the least IPv4 and ARP headers, and IPv6 is read as before. `tests/kernel` passed on Linux 7.3 in both families. No truncated packet was sent.
