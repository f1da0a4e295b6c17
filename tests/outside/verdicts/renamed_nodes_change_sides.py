#!/usr/bin/python3
"""The nodes a and b are renamed to paris and berlin, and restarted one at a time under traffic.
The pair must serve again, or go on serving if `check` refuses.
With --control the names are berlin and paris, which sort as before. With the argument `swap` they are b and a."""
import re
import sys
import time

sys.dont_write_bytecode = True
from kit import ARGS, CONTROL, Site, Traffic, main, wait  # noqa: E402


def script():
    site = Site().up()
    traffic = Traffic(site)
    names = dict(zip("ab", ("berlin", "paris") if CONTROL else "ba" if "swap" in ARGS else ("paris", "berlin")))
    site.edit("ab", lambda text: re.sub(r'(node = "|\[nodes\.)([ab])\b', lambda m: m[1] + names[m[2]], text))
    for node in "ba":
        if site.run(node, "check").returncode != 0 and not CONTROL:
            break
        site.term(node)
        site.start(node)
        time.sleep(4)
    wait(site.protected, 25)
    for node in "ab":
        print(node, site.status(node).get("role"), *site.log(node).splitlines()[-2:], sep="\n    ")
    return not traffic.check()


main(script)
