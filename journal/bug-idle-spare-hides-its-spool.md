# An idle spare's spool raised no alert

Review: new. Found by a tester. Status: mended.

**How it showed.** By reading: a machine that had lost its side kept its spool, which no application can read there, and no alert fired.

**Cause.** Only a gateway had the metric `hitless_spools`.

**Fix.** While no gateway runs, the spare's own `/metrics` counts the spools on its disk, under the spare's name. `HitlessSpoolWaiting` goes by that metric.

**Test.** `test_idle_spare_tells_prometheus_of_its_spool`.

**Cost.** Each scrape of an idle spare lists one folder.

Attacked: on real machines the spare's metric was 0 while it was idle, and absent while it served, so nothing is counted twice.
