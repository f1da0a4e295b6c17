#!/usr/bin/env python3
"""Linux peers must outlast an application that reads nothing for 30 s, while `receive_memory` is full.

    linux_outlasts_full_memory.py ROOT [--control] [--closing] [--switchovers] [--power-cut] [--loss]

The control has the default limit. With --closing, the peers have begun to close. It needs user-mode-linux.
"""
import sys
import time
from lab import HERE, Lab, isolate, say, shell, until

ASSOCIATIONS = 200
EACH = 60 if "--closing" in sys.argv else 400
# Without quick failover, Linux sends no heartbeat meanwhile, whose answer would clear its error count.
TIMERS = {"rto_min": 100, "rto_initial": 200, "rto_max": 400, "pf_enable": 0}

isolate()
limit = "" if "--control" in sys.argv else "[limits]\nreceive_memory = 1048576\n"
with Lab(sys.argv[1], crowds=0, tail='transport = "ip"\n' + limit) as lab:
    shell(
        "ip link add to-guest up master peersbr type veth peer name guest; ip link set guest arp off up;"
        " ethtool -K to-guest tx off tso off gso off > /dev/null"
    )
    setup = "; ".join(f"echo {value} > /proc/sys/net/sctp/{name}" for name, value in TIMERS.items())
    peer = ["/usr/bin/python3", "-B", HERE / "linux_peer.py", "192.0.2.50", ASSOCIATIONS, EACH]
    command = ["env", f"GUEST_SETUP={setup}", lab.root / "tools/guest.sh", "guest", "192.0.2.50/24", *peer]
    guest = lab.start(None, "guest", command, piped=True, cores=lab.rest[-1:])
    if (line := guest.stdout.readline()).split() != [b"open"]:
        raise RuntimeError(f"the associations did not open: {line} {guest.stdout.read()}")
    if "--loss" in sys.argv:
        shell(
            "nft 'add table bridge lab; add chain bridge lab loss { type filter hook forward priority 0; };"
            " add rule bridge lab loss ip protocol sctp numgen random mod 50 0 drop'"
        )
    lab.app.set(read=0), time.sleep(0.5), guest.stdin.write(b"\n")
    for step in range(10):
        time.sleep(3)
        if "--switchovers" in sys.argv and step > 1 and lab.protected():
            lab.command(lab.primary(), "switchover")
        if "--power-cut" in sys.argv and step == 5:
            lab.power_off(primary := lab.primary()), time.sleep(0.5), lab.power_on(primary)
        status = lab.status()
        say(f"epoch {status.get('epoch')}: {status.get('inbound_bytes', 0) >> 10} KiB are held")
    lab.app.set(read=-1)
    until(lambda: lab.app.stats()["up"] == 0, 40)
    counts = lab.app.stats()
    failed = ASSOCIATIONS - counts["down0"]  # the graceful ends
    say(f"{failed} of {ASSOCIATIONS} associations failed; {counts['received']} messages, {counts['wrong']} wrong")
    sys.exit(int(failed > 0 or counts["wrong"] > 0 or counts["received"] != ASSOCIATIONS * EACH))
