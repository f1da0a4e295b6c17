# `mailbox drop --retained` deleted files with copies of unread messages

Found by the outside test of the connectors in 3.1.0: connect-2.

**How it showed.** A backend had stopped reading one leg, while other traffic pushed the oldest copies into files. After a drop and the backend's death, none of its 100 unread messages was listed, and the export said that it was whole.

**Cause.** A drop spared the held copies that were in memory. On the disks it removed every run but the ring's.

**Fix.** While any copy is held and not listed, a drop leaves the files of spared copies, and says so. A file cannot be sifted, so listed copies in those files stay too.

**Test.** `Archiving.ADropSparesTheFilesThatMayHaveAPoolsHeldCopies`, and `drop_deletes_unread_copies.py`.

**Cost.** Those files free no room until the backend reads or is left.
