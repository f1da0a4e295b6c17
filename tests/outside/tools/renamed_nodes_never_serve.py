#!/usr/bin/python3
"""usage: renamed_nodes_never_serve.py CHECKOUT [--control]

The nodes get other names, by the manual's rule for a key that `reload` does not take: restart one machine at a time.
The pair must serve again, and the application get the 100 messages that wait. With --control the key is `ports.link`,
which also parts the two machines until the second restart."""

import re
import sys

sys.dont_write_bytecode = True
import kit  # noqa: E402


def change(text):
    return text + "[ports]\nlink = 7510\n" if kit.CONTROL else re.sub(r'(\[nodes\.|node = ")', r"\1rack1-", text)


def script():
    site = kit.Site(kit.SETTINGS).up()
    kit.send_all(kit.Peer(), b"message", 100)
    for node in "ba":
        site.edit(node, change)
        if site.run(node, "check").returncode:
            return False
        site.run(node, "reload")
        site.term(node)
        site.start(node)
        site.run(node, "wait --timeout 3")
    kit.start_app(site, "--silent")
    has_all = kit.wait(lambda: len({line["m"] for line in kit.app_log("got", "spooled")}) == 100, 40)
    site.run("a", "status")
    site.run("a", "spool list")
    print("the application has", len(kit.app_log("got", "spooled")), "of 100 messages")
    return not has_all


kit.main(script)
