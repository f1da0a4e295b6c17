#!/usr/bin/env python3
"""usage: local_user_locks_out.py CHECKOUT [--control]

Modes are those of the packaged unit. A user in the daemon's group, as each local application must be, runs `flock` on
folders of run_dir. Then the standby's gateway crashes and is restarted. The control's user is not in that group."""
import time

from fleet_kit import CONTROL, Fleet, main, say, sh, wait


def script():
    f = Fleet(members=1)
    sh("for m in 1a 1b s1; do install -d -m 750 -g 4242 run-$m; done")
    f.launcher = ["setpriv", "--regid=4242", "--clear-groups", "sh", "-c", 'umask 027; exec "$@"', "sh"]
    f.up()
    standby = f.role("p1", "standby")
    user = ["setpriv", "--reuid=4243", f"--regid={4243 if CONTROL else 4242}", "--clear-groups", "flock"]
    f.spawn("user-1", [*user, f"run-{standby}", "sleep", "100"])
    f.spawn("user-2", [*user, "run-s1/spare/claims", "sleep", "100"])
    time.sleep(1)
    f.kill(standby)
    time.sleep(0.25)
    f.start(standby)
    time.sleep(2)
    is_protected = wait(f.protected, 25)
    say(f.picture())
    f.tail(standby, "s1", lines=1)
    return not is_protected


main(script)
