#!/usr/bin/python3
"""usage: export_repeats_what_was_handled.py CHECKOUT [--control]

Both machines lose power while the application has a batch in hand. It lives, commits the batch, and keeps it after
`Lost`, as the guide says. Like the guide's first program it reads no spools, so the operator exports the spool, as the
runbook says. No line may give a message of that batch without `maybe_seen`.
With --control the application reads the spool itself."""

import base64
import os
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def script():
    site = kit.Site(kit.SETTINGS).up()
    peer = kit.Peer()
    kit.send_all(peer, b"message", 100)
    kit.sh("touch hold")
    kit.start_app(site, "--silent", *([] if kit.CONTROL else ["--no-spools"]))
    kit.need("the delivery", lambda: site.status("a")["applications"][0]["not_yet_offered"] == 0)
    time.sleep(1)
    site.power_cut("a", "b")
    peer.state = "ended"
    os.remove("hold")
    site.up()
    kit.need("Spooled", lambda: kit.app_log("Spooled"), 60)
    time.sleep(2)
    handled = {line["m"] for line in kit.app_log("got")}
    if kit.CONTROL:
        unflagged = {line["m"] for line in kit.app_log("spooled") if not line["seen"]}
    else:
        done = site.run(site.primary(), "spool export", show=False)
        print(f"spool export -> exit {done.returncode} {done.stderr}")
        lines = [line for line in kit.lines_of(done) if line["type"] == "message" and not line.get("maybe_seen")]
        unflagged = {base64.b64decode(line["payload"]).decode() for line in lines}
    if not handled:
        raise kit.HarnessFailure("the application had nothing in hand")
    print(f"the application has committed {len(handled)}, and {len(handled & unflagged)} come again without a flag")
    return bool(handled & unflagged)


kit.main(script)
