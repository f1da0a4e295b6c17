# A local user could harm the sidecar, announce the addresses, or be any application

Review: B25, X7. Found by an outside review. Status: partly mended.

**How it showed.** `nobody` hung `hitless exec` with a lingering socket, used up its descriptors, and made its program's calls fail. On an idle spare it had bird announce both service addresses.

**Cause.** The sidecar took what a request enclosed before it looked at the token, and dropped the newcomer when too many callers were silent. Only a running gateway guarded bird's port. The Unix socket never asked who was calling.

**Fix.** The sidecar peeks at the token first, closes a stranger's connection under a timer whose signal ends any lingering, and drops the oldest silent caller of the user who has the most.
A spare installs bird's rule, and so does `hitless bird --guard`, which the package runs before bird starts. The rule now also starves a session that was open before it. The Unix socket admits an `[[application]]`'s `user` as that application, root and the gateway's own user as any, and nobody else (X7). The documents no longer make the keys readable to the socket's group.

**Test.** `tests/exec/test_strangers.py`, `test_no_local_user_reaches_bird_where_no_gateway_runs`, `ConnectionsTest.LocalUser*`. bird's drop-in has not been run under systemd.

**Cost.** Two more system calls for each request to the sidecar. One new key and one new option. An application that came in by the socket's group now needs `user`. A machine that is only a spare has no file for the drop-in to read, and is guarded from when `hitless spare` starts.

**A flood** of the sidecar's address delayed each call by up to 0.55 s. The program gets past it by a socket that it reaches through the sidecar's `/proc/PID/fd`. Before it changes its user or its root, which ends that,
the library fetches a socket without an address, and then passes each connection over that. It outlasts `exec`. Under a flood, a call after `setuid` or `setpriv` took under 1 ms and not 200.
The tests are `test_the_programs_calls_do_not_queue_behind_a_strangers` and `test_a_flood_of_strangers_does_not_delay_the_programs_calls`. It costs such a process a descriptor.

**Mended since.** A program that closed that descriptor, or had a child that shut it down, was delayed as before. The descriptor is now gone: such a program asks for each connection by a call that stops in the [seccomp filter](exec-fence.md), which no stranger can make.
Only a program that could not be given the filter still uses the abstract address. A child can still flood the sidecar through the filter, but it is part of the program.

`doctor` also names a user who is in the socket's group only by systemd's `SupplementaryGroups`, while a process of that user runs (`test_doctor_names_a_user_whose_process*`).

Attacked: the same lingering socket [hung the gateway](bug-enclosed-socket-hangs-the-gateway.md), which is mended. An upgrade from c223497, with an application that came in by the group, stopped safely after one machine, but nothing had warned of it.
Now `doctor` does, and `check` refuses an unknown `user` (`test_doctor_names_a_member*`, `test_check_refuses_a_user*`). With `user` the upgrade passed. spares.md still gave the keys to the group, and no longer does. A child that inherited the socket without an address could connect it to one of its own, and so take the program's calls.
Now that socket cannot be connected again, and takes no descriptor without the token (`test_a_child_cannot_abuse*`). Nor can a child fail a call any more by an empty message and a shutdown (`test_a_child_that_shuts*`).
