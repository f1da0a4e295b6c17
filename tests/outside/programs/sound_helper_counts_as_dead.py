#!/usr/bin/env python3
"""A server without a contract runs a helper with system() for each message, and checks its status. The helper is
dynamic, and exits with 0 by a system call of its own, as Go's programs do. Nothing fails, so nothing may be set aside.
With --rest the contract is `rest`. In the control the helper returns from main."""

import subprocess
import sys
import time

import kit

PROGRAM = """
ours = listening().accept()[0]
while message := ours.recv(100):
    assert os.system("exec ./helper") == 0
    time.sleep(0.1); ours.send(message)
"""
HELPER = "#include <sys/syscall.h>\n#include <unistd.h>\nint main(void) { %s }"


def case(site):
    text = HELPER % ("" if kit.CONTROL else "syscall(SYS_exit_group, 0);")
    subprocess.run(["cc", "-x", "c", "-", "-o", "helper"], input=text.encode(), check=True)
    site.pair()
    site.exec(PROGRAM, *(["--finished-by", "rest"] if "--rest" in sys.argv else [])).owns()
    peer = kit.End()
    link = peer.connect()
    for number in range(20):
        peer.send(link, b"%d" % number)
        kit.wait(lambda: len(peer.got()) > number)
        time.sleep(0.1)
    time.sleep(1)
    listed = site.export()
    print(f"answered {len(peer.got())} of 20, and {len(listed)} are listed")
    logged = site.runs[0].log().count("Set aside (")
    print(f"set aside, by the log: {logged}")
    return logged


kit.main(case)
