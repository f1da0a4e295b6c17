"""Failed sends that come back only when a late machine has returned."""

import lab as the_lab
import pytest
from lab import BY_REST, PEER, eventually

the_lab._PAIR = the_lab._PAIR.replace("slow_standby_ms = 1000", "slow_standby_ms = 1000, cold_start_after_ms = 3000")

SENDER = """
ours = listening().accept()[0]; sys.stdin.readline()
for number in range(10): ours.send(b"%d" % number * 50000)
say("sent"); time.sleep(100)
"""


@pytest.mark.parametrize("is_deposed", [False, True])
def test_they_are_set_aside_with_their_peer(lab, run, peer, port, name, aside, is_deposed):
    lab.await_protection()
    first = lab.primary()
    (second,) = {"a", "b"} - {first}
    program = run(SENDER, *BY_REST)
    peer.connect(port, 20000 + port)
    program.tell()
    program.await_saying("sent")
    lab.kill(second)
    eventually(lambda: lab.status(first)["standby"] is None)
    lab.kill(first)
    lab.start(second)
    eventually(lambda: lab.status(second).get("spools_wait_for"))
    program.await_turn(2)
    if is_deposed:
        twin = run("time.sleep(100)")
        eventually(lambda: "A spool waits" in twin.log())
        lab.command(second, "hand-over", "--application", name)
        twin.await_turn()
    lab.start(first)
    lab.await_protection()
    eventually(lambda: not lab.status(second).get("spools_wait_for"))
    aside.is_partly_spooled = True
    aside.await_payloads(1, "unsent")
    unsent = [each for each in aside.items() if each["reason"] == "unsent"]
    assert {(each["peer_address"], each["peer_port"], each["local_port"]) for each in unsent} == {
        (PEER, 20000 + port, port)
    }
