# Under Podman the gateway had no fence, and `doctor` blamed a capability

**Found by** reading Podman's default seccomp profile.

**Cause.** That profile answers `bpf` with EPERM unless the container has `CAP_SYS_ADMIN`, whatever `CAP_BPF` says. We read it in Debian 12's package, for Podman 4.3. `doctor` guessed at the reason.

**Fix.** The manual's command gives Podman its own profile with that one call allowed. `doctor` refers to the gateway's log, which has the kernel's error and names the profile among the needs.
`CAP_SYS_ADMIN`, or no profile at all, would have given the container far more.

**Not run.** Podman could not start any container on our machine, whose cgroups are hybrid. So the test only applies the manual's edit to Podman's two rules: `test_the_recipe_for_podman_*`.
