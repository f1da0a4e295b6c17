#!/usr/bin/env python3
"""usage: spare_destroys_its_spool.py CHECKOUT [--control] [--no-stall]

A spare has both machines' files, as spares.md asks for a pair in two subnets without adoption. It is the lone primary,
holds messages for two applications, and boots. Its disk stalls once for 1.2 s, or not at all with --no-stall.
The control's spare has only the file of the side that it takes."""
import base64
import fcntl
import json
import os
import time

from fleet_kit import ARGS, CONTROL, Fleet, Peer, main, need, now, read, say, sh

STORE = """
[group.default]
receive_window = 67108864
[[application]]
name = "store"
key_file = "echo.key"
[[listener]]
port = 2906
transport = "udp"
application = "store"
"""


def script():
    import hitless

    f = Fleet(
        service="192.0.2.11/24,198.18.0.12/24 --steering plain", extra=Fleet.PATIENCE + STORE, disk_mb=4000, members=1
    )
    sh("ip address add 198.18.0.9/24 dev peers0")
    if not CONTROL:
        sh(
            "cp -a etc-s1/pairs/p1 etc-s1/pairs/p1-b; "
            "sed -i 's/^node = .*/node = \"b\"/' etc-s1/pairs/p1-b/hitless.toml"
        )
    f.up(load=False)
    f.power_cut("1a")
    need("the spare", lambda: f.role("p1", "standby") == "s1" and f.protected())
    f.power_cut("1b")
    need("a takeover", lambda: f.role("p1", "primary") == "s1")

    peers = [
        Peer(6000 + n, 2906 if n else 2905, addresses=["192.0.2.11"]) for n in range(7 if "--no-stall" in ARGS else 3)
    ]
    need("associations", lambda: all(peer.state == "up" for peer in peers))
    peers[0].send(b"hello")
    count = 40000 if "--no-stall" in ARGS else 8000
    for peer in peers[1:]:
        for n in range(count):
            peer.send(f"{peer.port}:{n}".ljust(1200).encode())
    need("the SACKs", lambda: all(peer.idle() for peer in peers), 100)
    sacked = {bytes(message) for peer in peers[1:] for message in peer.sacked}
    say(len(sacked), "messages for `store` are SACKed;", f.picture())

    f.power_cut("s1")
    f.start("s1")
    folder = "disk-s1/state/spare/p1/spool"
    if "--no-stall" not in ARGS:
        give_up = now() + 20
        while now() < give_up and not (os.path.isdir(folder) and len(os.listdir(folder)) >= 2):
            pass
        disk = os.open("disk-s1", os.O_RDONLY)
        fcntl.ioctl(disk, 0xC0045877, bytes(4))  # FIFREEZE
        time.sleep(1.2)
        fcntl.ioctl(disk, 0xC0045878, bytes(4))
    need("the spools", lambda: read("s1.log").count(" spooled: ") >= 2)
    f.start("1a", "1b")
    need("a standby", lambda: f.role("p1", "standby"))

    client = hitless.Client("store", ["203.0.113.11", "203.0.113.12"], key_file="p1/application/echo.key")
    got, give_up = set(), now() + 25
    while now() < give_up and got != sacked:
        for event in list(client.receive(timeout=0.5)):
            if isinstance(event, hitless.Spooled):
                say(event)
                try:
                    while batch := client.read_spool(timeout=5):
                        got.update(bytes(each.payload) for each in batch if isinstance(each, hitless.Message))
                except hitless.SpoolDamaged:
                    say("the spool is damaged")
                    give_up = now() + 3
                except (hitless.NoSpool, hitless.TimedOut):
                    continue
                client.release_spool(timeout=10)
    print("\n".join(line[:230] for line in read("s1.log").splitlines() if " spool" in line)[:1500])
    sh("find disk-s1/state/spare/p1/spool -type f -printf '%p %s bytes\\n'")
    say(f"the application got {len(got & sacked)} of {len(sacked)}")
    for m in "s1", "1a", "1b":
        lines = map(json.loads, f.run(m, "spool export", show=False).stdout.splitlines())
        got.update(base64.b64decode(line["payload"]) for line in lines if line["type"] == "message")
    say(f"{len(sacked - got)} are in no machine's `spool export` either")
    return bool(sacked - got)


main(script)
