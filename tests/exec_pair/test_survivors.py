"""Nothing is both stored and given again, and a request that may be given again is."""

import os
import select
import signal
import time

from lab import BY_ECHO, TIMEOUT_S
from test_commits import answers_of_a_successor


def test_a_worker_that_outlives_its_master_stores_no_request_that_the_successor_gets(run, peer, port, tmp_path):
    text = f"""
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
door, ledger = listening(), open("{tmp_path}/ledger", "ab", 0)
for _ in range(2):
    if os.fork(): os.wait()
ours = door.accept()[0]
request = ours.recv(100); ours.send(b"trying")
say("worker", os.getpid()); signal.sigwait([signal.SIGUSR1])
ledger.write(request)
"""
    first, association = run(text, *BY_ECHO), peer.connect(port)
    peer.send(association, b"request")
    worker = os.pidfd_open(int(first.await_saying("worker")[0]))
    peer.await_last(b"trying")
    first.crash()
    signal.pidfd_send_signal(worker, signal.SIGUSR1)
    assert select.select([worker], [], [], TIMEOUT_S)[0]
    os.close(worker)
    assert answers_of_a_successor(run, peer, association) == [b"trying", b"request"]
    assert (tmp_path / "ledger").read_bytes() == b""


def test_requests_that_are_read_whole_amid_commits_are_all_given_again(run, peer, port, aside):
    """It never rests, so its reads go on while each commit is made."""
    text = """
door = listening(); links = [door.accept()[0] for _ in range(100)]
left = 20_000
while left:
    for ours in links:
        try: ours.recv(100, socket.MSG_DONTWAIT); left -= 1; ours.send(b"trying")
        except BlockingIOError: pass
say("all"); time.sleep(100)
"""
    first, associations = run(text, *BY_ECHO), [peer.connect(port) for _ in range(100)]
    for number, association in enumerate(associations * 200):
        peer.send(association, b"%d" % number)
    peer.await_messages(20_000)
    first.await_saying("all")
    first.crash()
    assert aside.payloads() == []


def test_a_request_that_is_given_again_and_gets_no_receipt_is_set_aside_in_time(run, peer, port, aside):
    text = "ours = listening().accept()[0]\nwhile ours.recv(100): say('read')"
    first = run(text, *BY_ECHO)
    peer.send(peer.connect(port), b"without a route")
    first.await_saying("read")
    first.crash()
    run(text, *BY_ECHO).await_saying("read")
    time.sleep(25)  # of the 30 s for which it may be given again
    assert aside.await_payloads(1) == [b"without a route"]
