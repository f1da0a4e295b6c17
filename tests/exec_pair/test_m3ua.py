"""A replay keeps from an ASP only what is no news to it."""

import pytest
from lab import eventually

UP, ACTIVE, INACTIVE, DAUD = "0301", "0401", "0402", "0203"
UP_ACK, ACTIVE_ACK, DUNA, DAVA, NOTIFY = "0304", "0403", "0201", "0202", "0001"
# Each message has an Affected Point Code, and the status AS-Pending.
BODY = "000000180012000800000101000d000800010004"
# RFC 4666, 4.5.1. After each acknowledgement it does what the test says.
GATEWAY = f"""
door, links, active = listening(), [], []
def send(link, code): link.send(bytes.fromhex("0100" + code + "{BODY}"))
while True:
    for link in select.select([door] + links, [], [])[0]:
        if link is door:
            links.append(door.accept()[0])
            continue
        code = link.recv(100)[2:4].hex()
        send(link, {{"{UP}": "{UP_ACK}", "{ACTIVE}": "{ACTIVE_ACK}", "{INACTIVE}": "0404", "{DAUD}": "{DAVA}"}}[code])
        if code == "{ACTIVE}":
            active.append(link)
            %s
        if code == "{INACTIVE}":
            send(next(each for each in links if each is not link), "{NOTIFY}")
"""


class Asp:
    def __init__(self, peer, port):
        self.peer, self.association = peer, peer.connect(port)
        self.send(UP)
        self.send(ACTIVE)
        eventually(lambda: ACTIVE_ACK in self.told())

    def send(self, code):
        self.peer.client.await_acceptance(self.peer.send(self.association, bytes.fromhex("0100" + code + BODY)))

    def told(self):
        return [each[2:4].hex() for each in self.peer.got(self.association)][1:]


@pytest.fixture
def start(run):
    return lambda when_active="pass": run(GATEWAY % when_active, "--replay", "m3ua")


def test_an_audit_that_comes_during_a_restart_is_answered(start, peer, port):
    first, asp = start(), Asp(peer, port)
    first.stop()
    asp.send(DAUD)
    start()
    eventually(lambda: asp.told() == [ACTIVE_ACK, DAVA])


def test_a_destination_that_a_replay_calls_unavailable_is_called_available_again(start, peer, port):
    first, asp = start(), Asp(peer, port)
    first.stop()
    start(f'send(link, "{DUNA}"), send(link, "{DAVA}")')
    eventually(lambda: asp.told() == [ACTIVE_ACK, DUNA, DAVA])


def test_a_destination_that_has_come_back_during_a_restart_is_announced_once(start, peer, port):
    program, asp = start(f'send(link, "{DUNA}")'), Asp(peer, port)
    eventually(lambda: DUNA in asp.told())
    program.stop()
    program = start(f'send(link, "{DAVA}")')
    eventually(lambda: DAVA in asp.told())
    program.stop()
    asp.send(ACTIVE)  # It is read after the replay.
    start(f'len(active) == 1 and send(link, "{DAVA}")')
    eventually(lambda: asp.told().count(ACTIVE_ACK) == 2)
    assert asp.told() == [ACTIVE_ACK, DUNA, DAVA, ACTIVE_ACK]


def test_an_asp_is_notified_that_another_has_left_during_a_restart(start, peer, port):
    first, one, other = start(), Asp(peer, port), Asp(peer, port)
    first.stop()
    one.send(INACTIVE)
    start()
    eventually(lambda: other.told() == [ACTIVE_ACK, NOTIFY])


def test_an_asp_is_notified_once_of_a_new_state_that_its_replay_ends_in(start, peer, port):
    """As when another ASP's association has ended meanwhile."""
    notify = 'link.send(bytes.fromhex("0100000100000010000d00080001000%d"))'
    states = lambda: [each[-1] for each in peer.got(asp.association) if each[2:4].hex() == NOTIFY]
    program, asp = start(notify % 3), Asp(peer, port)
    eventually(lambda: states() == [3])
    program.stop()
    program = start(f"{notify % 2}, {notify % 4}")
    eventually(lambda: states() == [3, 4])
    program.stop()
    asp.send(ACTIVE)  # It ends the replay's quiet.
    start(f"len(active) == 1 and ({notify % 2}, {notify % 4})")
    eventually(lambda: asp.told().count(ACTIVE_ACK) == 2)
    assert states() == [3, 4]
