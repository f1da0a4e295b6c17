"""Debian's osmo-msc and osmo-bsc talk through its osmo-stp, which is restarted and killed 200 times each.

No other test runs this, since it needs those two packages and some minutes:

    HITLESS_BIN=$PWD/build/bin PYTHONPATH=build/lib unshare --map-root-user --net --pid --kill-child --mount-proc \\
        python3 -m pytest tests/exec_pair/soak_osmocom.py
"""

import json
import os
import socket

from lab import SERVICE, Program, eventually

ENDS = int(os.environ.get("SOAK_ENDS", 200))
BSC_CONSOLE = "127.0.0.1", 4242
NODE = f"""
log stderr
 logging filter all 1
 logging color 0
 logging level set-all info
line vty
 no login
cs7 instance 0
 point-code %s
 asp link 2905 0 m3ua
  remote-ip {SERVICE[0]}
"""
MSC = NODE % "0.23.1" + "msc\n cs7-instance-a 0\n"
BSC = NODE % "0.23.3" + "msc 0\n"


def script(folder, program, configuration):
    (path := folder / program).write_text(f"#!/bin/sh\ncd {folder}\nexec {program} -c {configuration}\n")
    path.chmod(0o755)
    return path


def start_node(lab, folder, application, program, configuration):
    """It runs at the peers' gateway, so the kernel needs no SCTP."""
    (folder / f"{program}.cfg").write_text(configuration)
    options = ["-a", application, "--pair", "peer", "-g", lab.endpoint("p"), "--aside", folder / f"{program}.sqlite"]
    return Program(script(folder, program, f"{program}.cfg"), 0, options, folder / program)


def test_each_reset_reaches_the_msc_once_and_no_link_ends(lab, run, aside, tmp_path):
    stp = script(tmp_path, "osmo-stp", "/etc/osmocom/osmo-stp.cfg")
    program = run(stp)
    program.await_turn()
    msc = start_node(lab, tmp_path, "app500", "osmo-msc", MSC)
    bsc = start_node(lab, tmp_path, "app501", "osmo-bsc", BSC)

    def counts():
        return msc.log().count("Sent RESET ACKNOWLEDGE"), bsc.log().count("RESET ACK from MSC")

    def links():
        return [each["id"] for each in json.loads(lab.command("p", "associations", "--json"))]

    eventually(lambda: "is up" in bsc.log() and counts()[0] == counts()[1])
    first_links, first_count = links(), counts()[0]
    with socket.create_connection(BSC_CONSOLE) as console:
        console.sendall(b"enable\n")
        for count, end in enumerate([Program.stop] * ENDS + [Program.crash] * ENDS, first_count + 1):
            console.sendall(b"msc 0 bssmap reset\n")
            end(program)
            program = run(stp)
            program.await_turn()
            eventually(lambda: counts() == (count, count) and "Data has waited" in program.log())
            console.recv(1 << 16)
    assert (links(), aside.items()) == (first_links, [])
