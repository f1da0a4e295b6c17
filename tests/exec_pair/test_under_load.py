"""The promises of docs/exec.md, checked from the records of the peers and of a program that is struck under load."""

import itertools
import random
import threading
import time

import hitless
from lab import eventually
from test_reads import ASP_UP, ASP_UP_ACK, TWO_WAY_RELAY, diameter

# A thread for each association answers each request at the size that it asks for.
SERVER = f"""
def serve(ours):
    if ours.recv(100) != {ASP_UP}:
        say("unopened")
    ours.send({ASP_UP_ACK})
    while request := ours.recv(100):
        association, number, size = request.decode().split()
        say("read", association, number)
        ours.send(request.ljust(int(size)))
        say("sent", association, number)
door, kept = listening(), []
while True:
    kept.append(door.accept()[0])
    threading.Thread(target=serve, args=kept[-1:]).start()
"""
FAULTS = ["stop", "stop", "crash", "kill", "takeover", "switchover"]


class Load(threading.Thread):
    """One peer reads at once. The other asks for much and reads seldom, so the queues to it are mostly full."""

    def __init__(self, quick, slow, port):
        super().__init__()
        self.quick, self.slow, self.going, self.count = quick, slow, True, 0
        self.links = [(peer, peer.connect(port)) for peer in [quick] * 8 + [slow] * 2]
        for peer, association in self.links:
            peer.send(association, ASP_UP)

    def send_round(self):
        for peer, association in self.links:
            peer.send(association, b"%d %d %d" % (association, self.count, 8000 if peer is self.slow else 100))
        self.count += 1

    def run(self):
        while self.going:
            self.send_round()
            self.quick.read()
            if self.count % 400 == 0:
                self.slow.read()
            time.sleep(0.004)


def numbers_said(program, word, association):
    return [int(number) for each, number in map(str.split, program.said(word)) if int(each) == association]


def strike(lab, fault, program):
    if fault == "takeover":
        lab.kill(primary := lab.primary())
        lab.primary()
        lab.start(primary)
    elif fault == "switchover":
        lab.command(lab.primary(), "switchover")
    else:
        getattr(program, fault)()
    lab.await_protection()


def test_the_records_show_no_loss_and_no_repeat(run, new_peer, port, lab, aside):
    # A program is given ample time to finish, since this machine may be slow.
    start = lambda: run(SERVER, "--replay", "m3ua", "--finish-within", 10)
    lives, ends, faults = [start()], [], random.sample(FAULTS, len(FAULTS))
    print(faults)
    load = Load(new_peer(), new_peer(), port)
    load.start()
    try:
        for fault in faults:
            lives[-1].await_saying("sent", len(lives[-1].said("sent")) + 1500)
            strike(lab, fault, lives[-1])
            if fault in ("stop", "crash", "kill"):
                ends.append(fault)
                lives.append(start())
        lives[-1].await_saying("sent")
    finally:
        load.going = False
        load.join()
    load.send_round()

    assert not any(life.said("unopened") for life in lives)
    for peer, association in load.links:
        eventually(lambda: peer.got(association)[-1].startswith(b"%d %d " % (association, load.count - 1)))
        opening, *answers = peer.got(association)
        assert opening == ASP_UP_ACK and ASP_UP_ACK not in answers and not peer.of(hitless.Down)
        answered = [int(each.split()[1]) for each in answers]
        assert answered == sorted(set(answered))
        # Only the one message that a thread held when it was killed may go unanswered, or be read again.
        held, following, lacks_lines = set(), 0, False
        for life, end in zip(lives, [*ends, None]):
            reads = numbers_said(life, "read", association)
            assert set(numbers_said(life, "sent", association)) <= set(answered)
            if reads:
                assert reads == list(range(reads[0], reads[-1] + 1))
                if lacks_lines and reads[0] > following:
                    held.add(reads[0] - 1)
                assert reads[0] == following or reads[0] in held or reads[0] - 1 in held
                following, lacks_lines = reads[-1] + 1, False
            lacks_lines |= end == "kill"  # The lines of its last commit may have died with `hitless exec`.
            if end in ("crash", "kill"):
                held |= {following - 1, following, following + (following in held)}  # It may not have said so yet.
        unanswered = set(range(load.count)) - set(answered)
        assert unanswered <= held and len(unanswered) <= ends.count("crash") + ends.count("kill")
        assert unanswered <= {
            int(each.split()[1]) for each in aside.payloads() if each.startswith(b"%d " % association)
        }


def test_a_relay_with_requests_both_ways_loses_and_repeats_nothing_at_its_restarts(run, new_peer, port):
    peers, asked = (new_peer(), new_peer()), itertools.count()
    start = lambda: run(TWO_WAY_RELAY, "--replay", "diameter", "--finish-within", 20)
    relay, links = start(), [each.connect(port + side) for side, each in enumerate(peers)]
    requests, seen = ([], []), [0, 0]

    def exchange(new_requests):
        for side, peer in enumerate(peers):
            unanswered = len(requests[side]) - sum(each[4] == 0x40 for each in peer.got())
            for number in itertools.islice(asked, new_requests if unanswered < 20 else 0):
                requests[side].append(number)
                peer.send(links[side], diameter(0xC0, number))
            for message in peer.got()[seen[side] :]:
                seen[side] += 1
                if message[4] & 0x80:
                    peer.send(links[side], message[:4] + b"\x40" + message[5:])

    for _ in range(4):
        enough = seen[0] + 60
        eventually(lambda: exchange(5) or seen[0] > enough)
        relay.terminate()
        eventually(lambda: exchange(5) or relay.poll() is not None)
        relay = start()
    eventually(lambda: exchange(0) or min(seen) >= sum(map(len, requests)))
    for side, peer in enumerate(peers):
        for flags, numbers in (0xC0, requests[1 - side]), (0x40, requests[side]):
            assert [each for each in peer.got() if each[4] == flags] == [diameter(flags, each) for each in numbers]
