#!/usr/bin/env python3
"""usage: fleet_reload_refuses_password.py CHECKOUT [--control]

The operator changes a pair's etcd password, and tries `fleet reload` both before and after etcd has the new one.
The control gives each machine SIGHUP instead."""
import signal
import time

from fleet_kit import CONTROL, Fleet, main, say, sh, wait


def script():
    f = Fleet().up()
    sh("for file in etc-*/etcd.password etc-s1/pairs/p1/etcd.password; do echo another >$file; done")
    CONTROL or f.fleet("reload --key-dir keys")
    sh("echo another | etcdctl user passwd hitless-p1 --interactive=false")
    time.sleep(3)
    f.send(signal.SIGHUP, *f.machines) if CONTROL else f.fleet("reload --force --key-dir keys")
    is_protected = wait(f.protected, 15)
    say(f.picture())
    return not is_protected


main(script)
