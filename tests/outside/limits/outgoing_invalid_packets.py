#!/usr/bin/env python3
"""A machine's return must abort no graceful close, though its firewall drops invalid packets in both directions.

    outgoing_invalid_packets.py ROOT [--control] [--rate MESSAGES_EACH_WAY]

In the control the rule is on the input alone. GATEWAY names another program than ROOT's. It needs six cores.
"""
import subprocess
import sys
import time
from lab import Lab, isolate, say, shell, until

RATE = int(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 70000
HOOKS = {"input": "iifname"} | ({} if "--control" in sys.argv else {"output": "oifname"})
# A boot empties the connection tracking.
FORGET = "import socket,struct; s=socket.socket(16,3,12); s.send(struct.pack('IHHIII',20,0x102,5,1,0,0)); s.recv(99)"

isolate()
with Lab(sys.argv[1], usrsctp=["seldom"], ip=True, disk="4G") as lab:
    for host in "ab":
        for hook, side in HOOKS.items():
            shell(
                f"ip netns exec {host} nft 'add table inet wall;"
                f" add chain inet wall {hook} {{ type filter hook {hook} priority 0; }};"
                f" add rule inet wall {hook} {side} peers0 ct state invalid counter drop'"
            )
    lab.open(2000, usrsctp=200)
    lab.usrsctp.set(rate=2000, closes=100), lab.crowd.set(rate=RATE), lab.app.set(rate=RATE + 2000)
    time.sleep(3)
    if until(lab.protected, 20) is None or lab.usrsctp.stats()["aborted"]:
        raise RuntimeError("the pair was not sound before the fault")
    failed = lab.primary()
    say(lab.command(failed, "status").splitlines()[0])
    lab.power_off(failed), subprocess.run(lab.words(failed, [sys.executable, "-c", FORGET]), check=True), time.sleep(4)
    say(f"4 s after the power cut, usrsctp has aborted {lab.usrsctp.stats()['aborted']}")
    lab.power_on(failed), time.sleep(2), say(lab.command(failed, "status").splitlines()[0])
    lab.usrsctp.set(closes=0), time.sleep(6)
    rules = subprocess.check_output(lab.words(failed, ["nft", "list table inet wall"]), text=True)
    say("dropped:", *[line.split("packets")[1].split()[0] for line in rules.splitlines() if "packets" in line])
    peer, whole = lab.usrsctp.stats(), lab.drain(10)
    say(lab.status()["outbound_bytes"], "bytes wait to be sent")
    say(f"usrsctp closed {peer['closed']} associations, and aborted {peer['aborted']}; all arrived: {whole}")
    sys.exit(int(peer["aborted"] > 0))
