# Drills that checked too little, or said too much

Review: B80. Found by an outside review. Status: mended. The part about `exec_relays` is with the entries on `hitless exec`.

- **`drills/last-machine` allows restarts,** so it would pass if no WAL were ever resumed. It stays as it is. The new `drills/resume` has patient peers and allows none. With a gateway that ends its lineage instead of resuming, `last-machine` passed and `resume` failed.
- **`drills/cut-link` had no expectations,** so the standby need not have returned after the last cut. It now has `redundant_s = 3`.
- **The drill called late messages lost.** It gave up when nothing had moved for 4 s and the peers' longest timeout, and a starved usrsctp can be silent for longer.
  Where no peer or application has failed, it now waits 64 s more, past RFC 9260's RTO.Max. The run fails all the same, since a longer wait alone would have let a run with a generous
  `max_stall_ms` pass. But the report now says whether the messages came. That costs a minute in a run that has failed. `tests/drill/test_drain.py` shows it.
- **Three sentences contradicted others:** on the run of `surge` that may have lost messages, on an excuse that the judge no longer has, and on what the simulator reports of a failed dial.

**Left.** In the rig of `make promises`, a script's wait that times out is only noted. So a scenario that misses its moment can pass.
