#!/usr/bin/env python3
"""usage: one_pair_stops_the_fleet.py CHECKOUT [--control]

With the etcd password of p1, keys are written under p1's own prefixes. Then the operator looks at the fleet, and
reloads it. The control writes none."""
import json
import os
import subprocess

from fleet_kit import CONTROL, Fleet, main, read, say


def script():
    f = Fleet(pairs=2, spares=0, members=1).up(load=False)
    user = os.environ | {"ETCDCTL_USER": "hitless-p1:" + read("p1/a/etcd.password").strip()}
    for key in ["/hitless/spares/p1/\x1b[2J\nforged", "/hitless/pairs/p1/\x1b[1A\np9  protected/record"] * (
        not CONTROL
    ):
        subprocess.run(["etcdctl", "put", key, "x"], env=user, check=True, stdout=subprocess.DEVNULL)
    text = f.fleet("status", show=False).stdout
    say(ascii(text))
    reload = f.fleet("reload --key-dir keys --json", show=False)
    say("untouched by `fleet reload`:", json.loads(reload.stdout)["untouched"])
    return "\x1b" in text or "\np9" in text


main(script)
