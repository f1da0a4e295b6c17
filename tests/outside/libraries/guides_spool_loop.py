#!/usr/bin/python3
"""The guide's own code for reading a spool, taken from the page, ends its process if a worker joins meanwhile.

With --control no worker joins.
"""
import re
import textwrap

from kit import BIN, CONTROL, ROOT, Peer, Site, log, main, need, wait

PROGRAM = """
import sys, time, hitless
class database:
    has = staticmethod(lambda name: False)
    add = staticmethod(lambda name, payload: (print("stored"), time.sleep(0.002)))
client = hitless.Client(sys.argv[1], sys.argv[3:], key_file=sys.argv[2], worker=True)
while True:
    for event in client.receive():
        match event:
"""


def script():
    guide = open(f"{ROOT}/docs/applications/writing-an-application.md").read()
    case = re.search(r"```python\n(case hitless.Spooled.*?)```", guide, re.S)[1]
    open("reader.py", "w").write(PROGRAM + textwrap.indent(case, " " * 12))
    site = Site().up()
    link = Peer().connect()
    for number in range(2000):
        link.send(b"%d" % number)
    need("the SACKs", link.idle)
    site.boot("a", "b")
    site.start("a", "b")
    reader = site.app("reader", "reader.py")
    need("the reading", lambda: "stored" in log("reader"), 60)
    if not CONTROL:
        site.app("other", f"{BIN}/hitless-count-c")
    wait(lambda: reader.poll() is not None, 10)
    print(f"the reader's exit status is {reader.poll()}; its last line: {log('reader').splitlines()[-1]}")
    return reader.poll() is not None


main(script)
