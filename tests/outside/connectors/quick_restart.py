#!/usr/bin/env python3
"""osmo-stp stands behind the proxy, with `together`. One ASP sends 100 DATA a second to 99 quiet ones. The STP's
machine dies and is back, empty, at once: a small VM, a stack in user space, or an appliance whose address moves to
its standby. Each DATA must arrive or be listed. In the control the machine stays away."""

import shutil
import time

import kit
import m3ua
from kit import hitless


def case(site):
    site.pool(2905, 'balance = "together"')
    first = site.stp(on="q").owns()
    site.stp(on="r").owns()
    site.await_backends()
    if not kit.CONTROL:  # So that proxy-3, which splits the ASPs over both, plays no part.
        site.command("backends", "remove", "192.0.2.12:2905", check=True)
    end = kit.End()
    sender, *quiet = (m3ua.Asp(end, kit.wait, code, 6000 + code) for code in range(1, 101))
    sent = {}
    for serial in range(1500):
        if serial == 100:
            site.kill("q")
            first.kill()
            shutil.rmtree("q/state")
        if serial == 110 and not kit.CONTROL:
            site.start("q")
            site.stp(on="q")
        sent[serial] = time.monotonic()
        sender.data(quiet[serial % len(quiet)].code, serial)
        time.sleep(0.01)
    kit.settle(lambda: len(end.events))
    arrived = {m3ua.fields(each)[2] for asp in quiet for each in asp.got(m3ua.DATA)}
    listed = {m3ua.fields(each["payload"])[2] for each in site.export(application="servers")}
    lost = sorted(sent.keys() - arrived - listed)
    print(f"sent {len(sent)}, arrived {len(arrived)}, listed and missing {len(listed - arrived)}, lost {len(lost)}")
    if lost:
        first, last = (sent[each] - sent[100] for each in (lost[0], lost[-1]))
        print(f"those were sent from {first:.1f} to {last:.1f} s after the death")
    print(len(end.of(hitless.Down)), "associations ended;", site.command("backends").stdout)
    return lost


kit.main(case)
