#!/usr/bin/python3
"""x.py SWITCHES...: one `rated` for each, with the mean µs that each kind of thread waited for a core, and its runs."""
import collections, glob, os, subprocess, sys, time

def look():
    sums = collections.defaultdict(lambda: [0, 0, 0])
    for task in glob.glob("/proc/*/task/*"):
        try:
            name = open(task + "/comm").read().strip()[:9]
            if name in ("wal", "hitless", "packets", "kworker/u"):
                sums[name] = [a + int(b) for a, b in zip(sums[name], open(task + "/schedstat").read().split())]
        except OSError:
            pass
    return sums

for switches in sys.argv[1:]:
    env = os.environ | {"X_STATS": "/var/tmp/xstats"} | dict(("X_" + each).split("=") for each in switches.split(","))
    open("/var/tmp/xstats", "w").close()
    trial = "rated" + ",wal.always=false" * ("X_MEMORY" in env) + ",io_threads=2" * ("X_TWO" in env)
    run = subprocess.Popen(["tools/speed.py", "--seed", "7", trial], env=env, stdout=subprocess.PIPE, text=True)
    time.sleep(2.5)
    before = look()
    beside = ["tests/drills/disk_figures.py", "floor"] if "X_FLOOR" in env else ["sleep", "2"]
    floor = subprocess.run(beside, capture_output=True, text=True).stdout.strip()
    waits = [
        f"{name[0]}{(wait - before[name][1]) // max(runs - before[name][2], 1) // 1000}x{(runs - before[name][2]) // 1000}"
        for name, (_, wait, runs) in sorted(look().items())
    ]
    print(switches, *run.communicate()[0].split()[3:11], open("/var/tmp/xstats").read(), *waits, floor)
