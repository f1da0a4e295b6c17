# Maintenance that root gave an idle spare had no effect

Found by the outside test of the operator's work. Status: mended.

**How it showed.** The command succeeded. The spare, which ran as the package's user, then took a side with no maintenance, and could become the primary.

**Cause.** On an idle spare the command writes the file itself, so that belonged to root. The gateway took a file that it could not open for none.

**Fix.** `ReplaceFile` gives a file to the owner of its folder, and writes through no link. A file that cannot be read counts as maintenance. The command also fails if the spare has taken a side while it wrote.

**Tests.** `Maintenance.*` in `tests/host`.
