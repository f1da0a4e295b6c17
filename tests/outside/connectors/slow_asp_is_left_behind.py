#!/usr/bin/env python3
"""osmo-stp stands behind the proxy, with `together`. One ASP is 3 MB behind when the operator drains the STP by force.
Afterwards another sends it 300 more DATA, and then it catches up. Each DATA must arrive or be listed.
In the control there is no drain."""

import subprocess
import time

import kit
import m3ua
from kit import hitless


def case(site):
    site.pool(2905, 'balance = "together"')
    site.stp(on="q"), site.stp(on="r")
    site.await_backends()
    sender = m3ua.Asp(kit.End(), kit.wait, 1, 6001)
    slow = m3ua.Asp(kit.End(name="app1", receive_buffer=1 << 16), kit.wait, 2, 6002)
    slow.end.reads = False
    time.sleep(0.2)
    for serial in range(3000):
        sender.data(2, serial, 1000)
        time.sleep(0.0005)
    time.sleep(2)
    if not kit.CONTROL:
        subprocess.Popen([kit.HITLESS, *f"backends drain 192.0.2.11:2905 --force -c {site.primary()}.toml".split()])
    time.sleep(3)
    for serial in range(3000, 3300):
        sender.data(2, serial)
        time.sleep(0.01)
    slow.end.reads = True
    kit.settle(lambda: len(slow.end.events), 4)
    sender.data(2, 3300)
    time.sleep(1)
    arrived = {m3ua.fields(each)[2] for each in slow.got(m3ua.DATA)}
    listed = {m3ua.fields(each["payload"])[2] for each in site.export(application="servers")}
    lost = sorted(set(range(3301)) - arrived - listed)
    print(f"sent 3301, arrived {len(arrived)}, lost and unlisted {len(lost)}: {lost[:1]} to {lost[-1:]}")
    print(len(sender.end.of(hitless.Down) + slow.end.of(hitless.Down)), "associations ended")
    return lost


kit.main(case)
