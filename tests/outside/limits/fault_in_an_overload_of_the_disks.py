#!/usr/bin/env python3
"""A power cut in an overload of the disks must not make traffic wait for a whole snapshot.

    fault_in_an_overload_of_the_disks.py ROOT [--control]

The peers send more than the disks take, and the application reads little. The standby's disk is the slower, so its WAL
begins anew again and again. Then the primary loses its power. In the control the disks are alike. A healthy usrsctp
peer must lose no call, and no peer may stall for 3 s. The bug shows in about half of the runs. It needs six cores and
20 GB of memory.
"""
import sys
import time
from lab import Lab, isolate, say, until

isolate()
with Lab(sys.argv[1], streams=4, usrsctp=["carrier"], disk_speed=(1, 150)) as lab:
    if "--control" not in sys.argv:
        standby = lab.standby()
        lab.kill(standby)
        lab.prefix[-1] = "DISK_MB_PER_S=130"
        lab.start_gateway(standby), time.sleep(1)
        if until(lab.protected, 20) is None:
            raise RuntimeError("the pair was not protected")
    lab.app.set(read=50, echo=1), lab.open(2000, 20), lab.usrsctp.set(rate=500)
    lab.crowd.set(least=1, most=1 << 20, rate=5000, closes=20)
    lab.watch(20, "load")
    lab.power_off(lab.primary())
    stall = 0
    for _ in range(10):
        lab.watch(1, "cut")
        stall = max(stall, lab.last[0]["stall"])
    lost = lab.usrsctp.stats()["aborted"]
    lab.events(4)
    say(f"the healthy peer lost {lost} of 20 associations, and the longest stall was {stall:.1f} s")
    sys.exit(int(lost > 0 or stall > 3))
