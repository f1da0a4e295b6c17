# A replaced machine cannot be cleaned for another pair

**Found by** the outside test of the changes to spools (spools-4). Version 3.0.0 does not have it. Status: open. No message is at risk.

**How it shows.** A spare has replaced a machine. There `spool list` says "This machine has no spool", but `hitless clean` leaves `state_dir` to the old pair. By the code, a gateway of another pair then refuses the folder, and asks for another `state_dir`.

**Cause.** A machine that has lost its side keeps [a trace](bug-stale-copy-is-sealed-without-the-spares.md), which is a file in `spool/`. `MayHoldMessages` counts it.

**Why it is open.** If `clean` removed the trace, a machine that is cleaned and returns would bring that bug back.

**Test,** expected to fail: `tests/outside/spools/trace_keeps_the_folder.py`.
