# An export omitted what a replaced machine had retained

Found by the outside test of spares (fleet-3). Status: mended.

**How it showed.** A lone primary booted, and lost its side to a spare. It handed in its spools, but not its files of retained reads. About 7,400 of 15,000 reads in doubt were in no export, which said that it was whole.

**Cause.** Only the two holders of the sides exchanged those files.

**Fix.** A machine that does not serve a pair offers its files to that pair's primary (`host/retained/hand_in.h`), and removes each once both disks have it or it is released. So the operator no longer has to remove any.

| option | why not |
| --- | --- |
| The primary fetches them, as from its mate | It does not know the address of a machine that has lost its own side. |
| Push them to the admin port | A request there is at most 64 KiB, and `monitors` may shut the machine out. The spools' courier has neither limit. |
| Turn them into spools | They would lose their expiry and their limit of room, and a machine cannot tell which the pair already has. |
| Let the seal wait for them | Every application's messages would wait for gigabytes of copies, or for ever if the primary has no room. |

**Cost.** Until then the machine calls the primary once a second.

**Tests.** `test_a_replaced_machine_hands_in_those_that_only_it_has`, `Archiving.AnotherMachinesFileIsNeedlessOnlyOnceBothDisksHaveItOrItIsReleased`.
