#!/usr/bin/python3
"""usage: skip_hides_fresh.py CHECKOUT [--control]

The application commits a checkpoint and a table entry, and ends. Both machines lose power, and the peer connects again.
The operator skips one of its new messages. The application's next `Resumed` has neither the checkpoint nor the entry,
so it must be `fresh`. With --control nothing is skipped."""

import sys

sys.dont_write_bytecode = True
import kit  # noqa: E402
import hitless  # noqa: E402


def resume(client):
    def receive():
        return [event for event in client.receive(timeout=0.1) if isinstance(event, hitless.Resumed)]

    return kit.need("Resumed", receive)[0]


def script():
    site = kit.Site(kit.SETTINGS).up()
    with site.client(auto_commit=False) as client:
        resume(client)
        client.commit([], b"state", changes={(0, b"key"): b"value"})
        client.finish(timeout=5)
    kit.blackout(site)
    kit.send_all(kit.Peer(), b"message", 3)
    if not kit.CONTROL:
        site.run("a", "mailbox skip -a echo --name " + kit.waiting_names(site)[0])
    resumed = resume(site.client(auto_commit=False))
    print(f"fresh={resumed.fresh}, checkpoint={resumed.checkpoint}, table={resumed.table}")
    return not resumed.fresh and not resumed.checkpoint


kit.main(script)
