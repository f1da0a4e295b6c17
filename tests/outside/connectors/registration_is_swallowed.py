#!/usr/bin/env python3
"""An ASP under `hitless exec` registers its point codes with a real osmo-stp. It is then restarted with another list:
  (default)  the point code 7 in place of 1
  --order    the same two, 1 and 7, in the other order
DATA for each code that it has been told is registered must reach it, under the context that it was told.
In the control the list stays the same."""

import re
import sys
import time

import kit
import m3ua

ASP = (kit.HERE / "m3ua.py").read_text()
ASP += """
ours = sctp(); ours.connect((PEER[0], 2905))
def ask(what, answer, body=b""):
    ours.sendmsg([make(what, body)], [(132, 1, struct.pack("HHHxxI20x", 0, 0, 0, socket.htonl(3)))])
    while kind(message := ours.recv(4000)) != answer: pass
    return message
ask(UP, UP_ACK)
codes = {}
for code in map(int, os.environ["CODES"].split()):
    answer = ask(REGISTER, REGISTERED, registration(code))
    codes[context_in(answer)] = code
    say("registered", code, "as context", context_in(answer), "status", parts(parts(answer[8:])[0x208])[0x212].hex())
ask(ACTIVE, ACTIVE_ACK)
say("active")
while message := ours.recv(4000):
    if kind(message) == DATA:
        context, destination, serial = fields(message)
        say("data for", destination, "given to", codes.get(context))
"""


def case(site):
    before, after = ("1 7", "7 1") if "--order" in sys.argv else ("1", "7")
    before = after if kit.CONTROL else before
    site.pair()
    site.stp(on="p").owns()
    site.single("q", 11)
    sender = m3ua.Asp(kit.End("q"), kit.wait, 2, to=[kit.PEER])
    site.exec(ASP, "--finished-by", "rest", CODES=before).says("active").stop()
    second = site.exec(ASP, "--finished-by", "rest", CODES=after)
    kit.wait(lambda: "active" in second.log() or second.poll() is not None)
    if second.poll() is not None:  # To end the association is a right answer too.
        second = site.exec(ASP, "--finished-by", "rest", CODES=after).says("active")
    for serial in range(20):
        for code in after.split():
            sender.data(int(code), serial)
    time.sleep(12)  # more than --claim-within
    print(*re.findall("registered.*", second.log()), sep="\n")
    right = 0
    for code in after.split():
        given = re.findall(f"data for {code} given to (.*)", second.log())
        right += given.count(code)
        print(f"of 20 messages for {code}, {len(given)} arrived, and {given.count(code)} with its context")
    print("the program runs on, unaware:", second.poll() is None)
    return right != 20 * len(after.split())


kit.main(case)
