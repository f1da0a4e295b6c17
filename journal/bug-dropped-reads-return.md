# Dropped reads came back with a replaced machine

Found by the outside test of the changes to spools and retained reads (spools-1). Status: mended.

**How it showed.** A spare replaced a machine. The operator exported 10,000 reads in doubt, and dropped them. Both gateways were then restarted in turn. When the replaced machine booted, 1,642 of those reads were in the export again as `no_receipt`, to be fed a second time.

**Cause.** A drop was only in the memory of the two gateways that took it. In 3.0.0 the files came back only if their machine reclaimed its side. Since [a replaced machine hands its files in](bug-replaced-machine-keeps-its-retained-reads.md), its boot was enough.

**Fix.** A drop leaves an empty file for each run, `0-0-SECOND-0-APPLICATION@RUN`, which says how far that run is released. It has the form of a first file, so it is never released, and goes from disk to disk as any other file does. Version 3.0.0 keeps it and passes it on too, without acting on it.

| option | why not |
| --- | --- |
| A mate takes over the releases of runs that it does not know | A boot of both machines still forgets them, and each would renew the other's for ever. |
| One time for each application, before which all is dropped | It would also drop files that only an absent machine has, which no export has shown. |
| A note in the log | It would have to be passed on through spools, while the files outlast lineages by themselves. |

**Cost.** One empty file for each dropped run that had files, kept for good.

**Tests.** `Archiving.ADropOutlastsARestartAndAnyTime`, `Archiving.ADropReachesAMachineThatNeverHadItsFiles`.
