# A replaced machine cannot be cleaned for another pair

**Found by** the outside test of the changes to spools (spools-4). Version 3.0.0 does not have it. Status: mended. No message is at risk.

**How it shows.** A spare has replaced a machine. There `spool list` says "This machine has no spool", but `hitless clean` leaves `state_dir` to the old pair. By the code, a gateway of another pair then refuses the folder, and asks for another `state_dir`.

**Cause.** A machine that has lost its side keeps [a trace](bug-stale-copy-is-sealed-without-the-spares.md), which is a file in `spool/`. `MayHoldMessages` counts it.

**Fix.** To remove the trace would bring that bug back for a machine that is cleaned and returns. So `clean` moves the spools' folder to `traces-PAIR` if it has nothing else, and there is no WAL. A start for that pair moves it back.

**Cost.** A machine that serves another pair meanwhile does not hand that trace in.

**Tests.** `ReplacedMachine.CanBeCleanedForAnotherPairAndKeepsItsTraceForTheFirst`, and `tests/outside/spools/trace_keeps_the_folder.py`.
