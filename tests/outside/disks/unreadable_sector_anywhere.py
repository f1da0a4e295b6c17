#!/usr/bin/python3
"""usage: unreadable_sector_anywhere.py CHECKOUT [--pair] [fs=ext4|xfs] [seed=N] [rounds=N]

A single gateway, or with --pair a lone primary, has a spool and live associations with a backlog. In each round one
sector of one of its files fails its reads, and it is restarted. That may cost no message and no call."""
import random
from pathlib import Path

from kit import OPT, Site, forget, main, need, read_all, say, sector_of, send_backlog, signal, sys, time

NODES = "ab" if "--pair" in sys.argv else "a"


def choose(dice, folder, turn):
    """Each kind of file has its turn. In a file of the WAL, the parity and the blocks in use are the likeliest."""
    kinds = {}
    for path in sorted(folder.rglob("*")):
        if path.is_file() and path.stat().st_size:
            is_unused = path.suffix == ".wal" and path.read_bytes()[:8] == bytes(8)
            kinds.setdefault((path.suffix or path.name, is_unused), []).append(path)
    order = sorted(kinds) + [(".wal", False), (".spool", False)] * 2
    path = dice.choice(kinds[order[turn % len(order)]])
    size, used = path.stat().st_size, max(path.read_bytes().rfind(b"|."), 0) + 1
    return (
        path,
        dice.choice([0, dice.randrange(used), dice.randrange(used), dice.randrange(max(size - 8192, 0), size)])
        // 512
        * 512,
    )


def script():
    dice = random.Random(int(OPT.get("seed", 1)))
    timers = "[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000" * (len(NODES) > 1)
    with Site(NODES, extra=timers, fs=OPT.get("fs", "ext4")) as site:
        site.up()
        node = site.primary()
        site.off(*NODES.replace(node, ""))
        need("a lone primary", lambda: not site.status(node).get("standby"))
        _, spooled = send_backlog(site, count=5000, to=node)
        site.off(node, lands=0)
        site.on(node)
        need("the spool", lambda: "5000 messages and 0 sends, is on the disk" in site.log(node))
        need("a primary", site.primary)
        peers, sacked = send_backlog(site, port=6000, to=node)
        for turn in range(int(OPT.get("rounds", 24))):
            need("a whole WAL", lambda: site.status(node).get("wal") == "complete")
            site.kill(node, number=dice.choice([signal.SIGTERM, signal.SIGKILL]))
            site.ctl(node, "good")
            path, offset = choose(dice, Path(f"disk-{node}/state"), turn)
            site.ctl(node, f"bad {sector_of(path, offset)}")
            forget(path)
            if dice.random() < 0.5:  # as a backup does
                try:
                    path.read_bytes()
                except OSError:
                    pass
            began = time.monotonic()
            site.on(node)
            need("the restart", site.primary, 30)
            for peer in peers:
                peer.send(b"afterwards|")
            need("an answer", lambda: all(peer.idle() or peer.state != "up" for peer in peers))
            took = time.monotonic() - began
            export = site.run(node, "spool", "export", capture_output=True)
            ended, exported = sum(peer.state != "up" for peer in peers), export.stdout.count('"type":"message"')
            say(f"{path.name} at {offset}: {took:.1f} s, {ended} associations ended, {exported} messages in the export")
            if ended or export.returncode or exported != len(spooled):
                print(site.log(node)[-3000:])
                return True
        missing, _ = read_all(site, sacked | spooled)
        say(f"END {len(missing)} SACKed messages never came")
        return bool(missing)


main(script)
