"""A message is not finished while the program still has it in hand, though it may have answered it."""

import pytest
from lab import BY_CALL, BY_REST, TIMEOUT_S, eventually
from test_closes import await_waiting, leave_backlog
from test_commits import DIE, ECHO, answers_of_a_successor
from test_mailbox import line

# Its helper stores the first hundred, and then waits for a store that has stalled.
QUEUE = """
import queue
jobs, ledger, stalled = queue.SimpleQueue(), open("%s", "ab", 0), os.pipe()
def store():
    for message, read in iter(jobs.get, None):
        int(message) < 100 or os.read(stalled[0], 1)
        ledger.write(message + b"\\n"); done(read)
threading.Thread(target=store).start()
door = listening()
time.sleep(0.3)
ours = door.accept()[0]
while message := ours.recv(100):
    jobs.put((message, last_read()))
    %s
    int(message) == 1999 and say("read all")
"""


@pytest.mark.parametrize("answer", ["ours.send(message)", ""], ids=["answers", "one way"])
def test_a_restart_sets_aside_the_whole_queue_of_a_helper(run, peer, port, aside, tmp_path, answer):
    ledger = tmp_path / "ledger"
    first, association = run(QUEUE % (ledger, answer), *BY_CALL, "--drain-for", 0.5), peer.connect(port)
    sent = [b"%d" % number for number in range(2000)]
    for each in sent:
        peer.send(association, each)
    first.await_saying("read all")
    first.stop()
    answers_of_a_successor(run, peer, association)
    assert (ledger.read_bytes().split(), aside.payloads()) == (sent[:100], sent[100:])


def test_a_batch_that_is_answered_and_not_yet_stored_is_set_aside(run, peer, port, aside, tmp_path):
    text = f"""
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
for _ in range(300): ours.send(ours.recv(100))
while select.select([ours], [], []):
    batch = []
    try:
        while True: batch.append(ours.recv(100, socket.MSG_DONTWAIT)); ours.send(batch[-1])
    except BlockingIOError: pass
    for each in batch:
        ledger.write(each + b"\\n")
        if len(batch) > 10:
            until = time.monotonic() + 1.5
            while time.monotonic() < until: pass
            {DIE}
"""
    sent = [b"%d" % number for number in range(1000)]
    association = leave_backlog(run, peer, port, sent)
    await_waiting(aside, len(sent))
    run(text, *BY_REST).wait(TIMEOUT_S)
    successor = run(ECHO % "say('stored', message.decode())")
    peer.send(association, b"-1")
    eventually(lambda: "-1" in successor.said("stored"))
    stored = (tmp_path / "ledger").read_bytes().split() + [each.encode() for each in successor.said("stored")]
    assert set(sent[300:]) - set(stored) - set(aside.payloads()) == set()


def test_a_message_that_was_answered_on_a_peek_is_not_answered_again(run, peer, port, aside):
    first = run(f"ours = listening().accept()[0]; ours.send(ours.recv(100, socket.MSG_PEEK)); {DIE}")
    association = peer.connect(port)
    peer.send(association, b"request")
    first.wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == [b"request"]


def test_a_header_that_kills_is_set_aside(run, peer, port, aside):
    association = leave_backlog(run, peer, port, [b"deadly"])
    text = f"ours = listening().accept()[0]; ours.recv(1) == b'd' and {DIE}; os._exit(1)"
    for _ in range(3):
        program = run(text)
        eventually(lambda: program.poll() is not None or aside.payloads())
        program.stop()
    assert answers_of_a_successor(run, peer, association) == []
    assert aside.payloads() == [b"deadly"]


def test_an_unsent_message_that_is_fed_back_and_fails_again_is_set_aside_again(run, peer, port, aside):
    """The peer's window is closed, and it then aborts."""
    _, association = run(ECHO % ""), peer.connect(port, port)
    peer.send(association, b"hello")
    peer.await_messages(1)
    sent = [bytes([number]) * 60_000 for number in range(12)]
    lines = "".join(line(port, f"outbound-{each[0]}", each, "unsent") for each in sent)
    aside.command("import", input=lines.replace('"peer_port": 1,', f'"peer_port": {port},'))
    aside.command("feed", "--all")
    peer.client.abort(association)
    eventually(lambda: {*peer.got()[1:], *aside.payloads("unsent")} == {*sent})


def test_an_unsent_message_that_is_fed_back_amid_a_backlog_makes_none_repeat(run, peer, port, aside):
    sent = [b"%d" % number for number in range(40)]
    idle, association = run("door = listening(); time.sleep(100)"), peer.connect(port, port)
    idle.stop()
    for count, each in enumerate(sent, 1):
        peer.send(association, each)
        if count == len(sent) - 1:
            await_waiting(aside, count)
            unsent = line(port, "outbound", b"unsent", "unsent").replace('"peer_port": 1,', f'"peer_port": {port},')
            aside.command("import", input=unsent)
            aside.command("feed", "--all")
    await_waiting(aside, len(sent))
    first = run(ECHO % "")
    peer.await_messages(len(sent) + 1)
    first.stop()
    assert sorted(answers_of_a_successor(run, peer, association)) == sorted([*sent, b"unsent"])
