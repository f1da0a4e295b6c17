#!/usr/bin/env python3
"""usage: export_omits_replaced_machine.py CHECKOUT [--control]

A program under `hitless exec` reads from a lone primary, and dies. That machine then boots, and a spare has its side
before it is back. The operator exports every spool, and the mailbox. The control has no spare."""
import base64
import json
import re
import sys
import time

from fleet_kit import CONTROL, HERE, ROOT, Fleet, HarnessFailure, Peer, main, need, read, say, sh


def labels(export):
    lines = [json.loads(line) for line in export.splitlines()]

    def decode(text):
        return bytes.fromhex(text) if re.fullmatch("([0-9a-f]{2})+", text) else base64.b64decode(text)

    return {
        found for line in lines if "payload" in line for found in re.findall(rb"read:\d+:\d+", decode(line["payload"]))
    }


def script():
    permit = '[[permit]]\napplication = "echo"\ntransport = "udp"\n'
    f = Fleet(members=1, edit=lambda text: re.sub(r"\[\[listener\]\]\n.*\n.*\n.*\n", permit, text)).up(
        load=False, spares=False
    )
    f.spawn(
        "exec",
        [
            f"{ROOT}/build/bin/hitless-exec",
            "-a",
            "echo",
            "-g",
            "203.0.113.11,203.0.113.12",
            "--key-file",
            "p1/application/echo.key",
            "--aside",
            "exec.aside",
            "--",
            sys.executable,
            "-B",
            f"{HERE}/server.py",
        ],
    )
    time.sleep(2)
    f.power_cut("1a")
    need("a takeover", lambda: f.role("p1", "primary") == "1b")
    peer = Peer(6000, addresses=["192.0.2.12"])
    need("an association", lambda: peer.state == "up")
    for n in range(15000):
        peer.send(f"read:6000:{n}".ljust(1200).encode())
    need("the reads", lambda: "read:6000:14999" in read("exec.log"), 60)
    time.sleep(1)
    f.kill("exec")
    time.sleep(4)
    before = labels(f.run("1b", "mailbox export -a echo --retained", show=False).stdout)
    say(f"after the program's death the export lists {len(before)} reads")

    f.power_cut("1b")
    f.start("1a")
    need("a cold start", lambda: f.role("p1", "primary") == "1a")
    if not CONTROL:
        f.start("s1")
        need("the spare", lambda: "s1" in f.members("p1"))
    f.start("1b")
    need("the hand-in", lambda: f.protected() and "waits" not in f.picture() and f.status("1a").get("spools"))
    time.sleep(3)
    say(f.picture())
    after = set()
    after |= labels(f.run("1a", "spool export", show=False).stdout)
    while spools := f.status("1a")["spools"]:
        f.run("1a", f"spool remove --id {spools[0]['id']}")
    say(f"the spools had {len(after)}")
    export = f.run("1a", "mailbox export -a echo --retained", show=False)
    say(
        f"mailbox export -> exit {export.returncode}, {len(labels(export.stdout))} reads, "
        f"first line {export.stdout[:200]!r}, stderr {export.stderr!r}"
    )
    after |= labels(export.stdout)
    sh("du -sh disk-*/state/retained-p1 2>/dev/null || true")
    say(f"{len(before - after)} of {len(before)} are in no export")
    if len(before) < 15000:
        raise HarnessFailure("the reads were not retained")
    return bool(before - after) and export.returncode == 0


main(script)
