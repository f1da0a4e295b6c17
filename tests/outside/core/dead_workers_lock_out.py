#!/usr/bin/python3
"""dead_workers_lock_out.py ROOT [--control]: the connections of dead workers keep their successors out.

A machine with 200 workers vanishes, and one with another address replaces it. That happens twice. In the control only
the workers' process is killed each time, so that its kernel closes the connections."""
import pathlib
import sys
import time

from kit import sctp, stage
from kit.stage import rig

WORKERS = """
import os, sys, time, hitless
options = dict(key_file="config/application/check.key", worker=True, auto_commit=False)
workers = [hitless.Client("check", ["10.3.0.1", "10.3.0.2"], **options) for _ in range(200)]
resumed, said = set(), set()
while True:
    for worker in workers:
        for event in worker.receive(timeout=0):
            if isinstance(event, hitless.Resumed):
                resumed.add(worker)
            elif isinstance(event, hitless.Message):
                said.add(event.payload.decode())
            elif isinstance(event, hitless.Reachability) and event.reason not in said:
                said.add(event.reason)
    with open("report", "w") as file:
        print(len(resumed), *said, sep="\\n", file=file)
    os.rename("report", sys.argv[1])
    time.sleep(0.1)
"""
site, play = stage.start()
call, python = sctp.Peer().dial(5000), ["env", f"PYTHONPATH={stage.ROOT}/client/python", sys.executable]
is_broken = False
for machine, patience in (1, 30), (2, 10), (3, 80):
    rig.sh(f"ip -n prm-app address flush mgmt0; ip -n prm-app address add 10.3.0.{50 + machine}/24 dev mgmt0")
    name, report, end = f"workers-{machine}", ["0"], time.monotonic() + patience
    site.spawn(name, "app", *python, "-c", WORKERS, name)
    call.send(name.encode())
    while time.monotonic() < end and not (report[0] == "200" and name in report):
        time.sleep(0.5)
        report = pathlib.Path(name).read_text().splitlines() if pathlib.Path(name).exists() else report
    waited = time.monotonic() - end + patience
    print(f"Machine {machine}, after {waited:.0f} s: {report[0]} of 200 workers have had Resumed.")
    print(f"  The peer's message came: {name in report}. {[line for line in report[1:] if ' ' in line][:1]}")
    assert machine > 1 or report[0] == "200"
    is_broken |= report[0] != "200"
    if not stage.CONTROL:
        rig.sh("ip -n prm-app address flush mgmt0")
    site.kill([name])
    time.sleep(1)
print("The pair says that it is protected:", site.protected())
stage.verdict(is_broken)
