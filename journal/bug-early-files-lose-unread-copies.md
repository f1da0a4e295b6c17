# Copies that moved to files within seconds were not held

Found by the outside test of the connectors in 3.1.0: connect-14.

**How it showed.** With a small `receive_memory`, a backend stopped reading one leg and died later. None of its 100 unread messages was listed, and the export said that it was whole.

**Cause.** A hold begins once a message is 3 s overdue. Copies are spared by the holds of the moment at which they leave memory, and a file is released with its ring.

**Fix.** A proxy's block stays in memory until the holds of four seconds later have come. Such young blocks do not count against the copies' room.

| not chosen | why |
| --- | --- |
| Keep the files for as long as a hold reaches into them. | One hung leg would keep everybody's copies, fill the disk and stop all peers. |
| Hold all that is not yet known to be read. | That is the last second of all traffic, which would then stay for 72 hours. |
| Let young blocks fill the room. | Peers would wait for seconds at a time, though no backend is slow. |

**Test.** `Retaining.AProxysBlockGoesToNoFileBefore*`, and `early_files_lose_unread_copies.py`.

**Cost.** Up to four seconds of a pool's traffic in memory beyond that room. It counts against `receive_memory`, so a pool carries at most that much in four seconds: with 32 MiB, 7 MB/s where it carried 11.
