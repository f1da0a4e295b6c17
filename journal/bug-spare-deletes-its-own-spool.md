# A spare with both machines' files deleted the spool that it was writing

Found by the outside test of spares (fleet-1). Status: mended.

**How it showed.** A spare that was the lone primary booted with messages for two applications. Up to 10,288 of 16,000 SACKed messages were then on no disk, and the log blamed the disk.

**Cause.** Two mistakes met. `SpoolDispatch` kept a shelf for each *file* of a pair, and spared only the file that the gateway ran with. So the other side's file opened a second shelf on the gateway's folder,
which removed the gateway's partial file as a leftover. And `Folder::Append` created a file that was not there, so the gateway wrote the rest of its spool into a new one, called it synced, and freed the WAL.

**Fix.** The dispatch keeps one shelf for each *folder*. `Folder::Append` takes the offset at which the file must end, and creates one only at offset zero. So whatever removes or shortens a partial file
fails that attempt, and the spool is written again from memory. That also covers a late call of a shelf whose disk hung.

The report's lead was real too: the second shelf told the primary that this machine had handed everything in, while its WAL was not spooled yet. The dispatch now says so only of a folder that has no WAL, or in which a gateway has run since the process began.

**Cost.** One `lseek` for each 4 MiB of a spool.

**Tests.** `SpareWithBothFiles.LeavesTheFolderOfItsGatewayAlone`, `DiskFolder.DoesNotMakeAFileAnewThatItWasToAppendTo`.
