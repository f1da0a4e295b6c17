#!/usr/bin/env python3
"""When many holes fill at once, the peers that fill them must keep their calls too.

    fillers_wait_too_long.py ROOT [--control] [--linux|--random-loss] [--associations N] [--each BYTES]

2,000 associations of 60 peers hold 1.2 MB each behind a lost chunk. A real stack with carrier timers has 33 more,
which hold 60 KB each, and whose chunk is lost for under half a second. Then the loss ends for all. In the control it
goes on for the 2,000. The real stack is usrsctp, or with --linux that of user-mode-linux. It needs six cores and 12
GB of memory. With --random-loss, usrsctp has no hole beforehand, but sends 400 KB on each association and loses 0.5%
of its packets.
"""
import sys
import time
from lab import HERE, Lab, isolate, say, shell, until

OWN, BEFORE, BEHIND = 33, 50, 60
CARRIER = {
    "rto_min": 120,
    "rto_initial": 120,
    "rto_max": 120,
    "path_max_retrans": 3,
    "hb_interval": 1000,
    "pf_enable": 0,
}


def option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def demand(condition, limit, what):
    if until(condition, limit, 0.2) is None:
        raise RuntimeError(what)


def send(messages):
    if linux:
        guest.stdin.write(b"%d\n" % messages), guest.stdout.readline()
    else:
        lab.usrsctp.set(least=1000, most=1000, burst=messages * 1000), time.sleep(0.3)


isolate()
linux, count, each = "--linux" in sys.argv, option("--associations", 2000), option("--each", 1_200_000)
with Lab(sys.argv[1], crowds=1, streams=1, usrsctp=[] if linux else ["carrier"], ip=True, disk="100G") as lab:
    lab.open(count, usrsctp=0)
    lab.crowd.set(withhold=1, least=1400, most=1400, burst=each, flight=1 << 20, rto_min=0.4, open=0)
    demand(lambda: lab.status().get("inbound_bytes", 0) > count * each, 150, "the queues did not fill")
    if linux:
        shell(
            "ip link add to-guest up master peersbr type veth peer name guest; ip link set guest arp off up;"
            " ethtool -K to-guest tx off tso off gso off > /dev/null"
        )
        setup = "; ".join(f"echo {value} > /proc/sys/net/sctp/{name}" for name, value in CARRIER.items())
        peer = ["/usr/bin/python3", "-B", HERE / "linux_sender.py", "192.0.2.50", OWN]
        command = ["env", f"GUEST_SETUP={setup}", lab.root / "tools/guest.sh", "guest", "192.0.2.50/24", *peer]
        guest = lab.start(None, "guest", command, piped=True, cores=lab.rest[-1:])
        if guest.stdout.readline().split() != [b"open"]:
            raise RuntimeError("the guest did not open its associations")
    else:
        lab.usrsctp.set(open=OWN)
    demand(lambda: lab.app.stats()["up"] == count + OWN, 20, "the associations did not open")
    time.sleep(2), send(BEFORE)
    demand(lambda: lab.app.stats()["received"] == OWN * BEFORE and lab.protected(), 20, "the pair was not sound")
    say(f"{lab.status()['inbound_bytes'] >> 20} MiB are held;", lab.command("a", "status").splitlines()[0])
    if "--random-loss" in sys.argv:
        shell(
            "nft 'add table bridge lab; add chain bridge lab loss { type filter hook forward priority 0; }; add rule"
            " bridge lab loss ip saddr 192.0.2.11 ip protocol sctp numgen random mod 200 0 drop'"
        )
        lab.crowd.set(withhold=int("--control" in sys.argv)), time.sleep(0.1), send(400)
    else:
        # The packets that begin with the DATA chunk of one message, which its payload protocol numbers.
        shell(
            "nft 'add table bridge lab; add chain bridge lab loss { type filter hook forward priority 0; }; add rule"
            f" bridge lab loss ip saddr 192.0.2.{50 if linux else 11} ip protocol sctp @th,96,8 0 @th,192,32"
            f" {0x40000000 | BEFORE} drop'"
        )
        held, began = lab.status()["inbound_bytes"], time.monotonic()
        send(BEHIND + 1)
        say(f"{(lab.status()['inbound_bytes'] - held) // OWN} bytes wait behind each of the real stack's holes")
        if "--control" not in sys.argv:
            lab.crowd.set(withhold=0), time.sleep(0.1)
        shell("nft delete table bridge lab"), say(f"the loss lasted {time.monotonic() - began:.2f} s")
    for _ in range(12):
        time.sleep(1), lab.show()
    counts = lab.app.stats()
    lost = sum(value for key, value in counts.items() if key[:4] == "down" and key[4:].isdigit())
    lab.events(2), say(f"the real stack lost {lost} of {OWN} associations; {counts['wrong']} wrong")
    sys.exit(int(lost > 0 or counts["wrong"] > 0))
