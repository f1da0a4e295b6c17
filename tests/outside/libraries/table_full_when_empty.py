#!/usr/bin/python3
"""With table_memory = 8 MiB and eight workers, an empty table refuses a value of 1.5 MiB, for as long as one tries.

With --control there is one worker.
"""
import time

from kit import BIN, CONTROL, Site, main, need, receive_until


def script():
    import hitless

    count = 1 if CONTROL else 8
    site = Site(application="table_memory = 8388608").up()
    for each in range(count - 1):
        site.app(f"count{each}", f"{BIN}/hitless-count-c")
    need("the other workers", lambda: site.status(site.primary())["applications"][0]["connections"] == count - 1)
    client = site.client(worker=True)
    need("all workers", lambda: (resumed := receive_until(client, hitless.Resumed)) and resumed.workers == count)
    time.sleep(0.5)
    refusals = 0
    for _ in range(20):
        try:
            client.await_acceptance(client.commit(changes={(0, b"routes"): bytes(3 << 19)}), 5)
            break
        except hitless.TableFull:
            refusals += 1
            time.sleep(0.1)
    used = site.status(site.primary())["applications"][0]["table_bytes"]
    print(f"{refusals} refusals; the table has {used} of 8388608 bytes")
    return refusals > 0


main(script)
