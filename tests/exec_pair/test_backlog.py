"""The gateway's answers to `listen` and `connect` come behind the backlog. A successor does not wait for a long one."""

import hitless
import pytest
from lab import eventually

COUNTER = """
ours = %s
count = 0
while int(message := ours.recv(1000)) == count: count += 1
ours.send(b"%%d, and then %%s" %% (count, message))
time.sleep(100)
"""
WAYS = {"accept": "listening().accept()[0]", "connect": "sctp(); ours.connect(PEER)"}
BACKLOG = 17_000


def waiting_for(lab, name):
    return sum(each["uncommitted"] for each in lab.status(lab.primary())["applications"] if each["name"] == name)


@pytest.mark.parametrize("way", WAYS)
def test_a_successor_takes_up_its_association_while_a_long_backlog_comes(run, peer, port, lab, name, way):
    peer.listen(port)
    first = run(f"ours = {WAYS[way]}; say('up'); time.sleep(100)")
    association = peer.connect(port) if way == "accept" else peer.accept()
    first.await_saying("up")
    first.stop()
    for number in range(BACKLOG):
        peer.send(association, b"%d" % number)
    peer.send(association, b"-1")
    eventually(lambda: waiting_for(lab, name) > BACKLOG)
    successor = run(COUNTER % WAYS[way], "--one-way")
    assert peer.await_messages(1) == [b"%d, and then -1" % BACKLOG]
    assert "A long backlog waits" in successor.log()
    assert len(peer.of(hitless.Up)) == 1 and not peer.of(hitless.Down)
