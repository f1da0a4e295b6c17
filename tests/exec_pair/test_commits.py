"""What a program has done since it last rested is undone at its death, or else set aside."""

import json
import os
import select
import signal
import time

import hitless
import pytest
from lab import BY_REST, TIMEOUT_S, NotStaged, eventually

ECHO = """
ours = listening().accept()[0]
while message := ours.recv(2000):
    %s
    ours.send(message)
"""
DIE = "os.kill(os.getpid(), signal.SIGKILL)"
OUTPUT_WAITS_S = 0.1  # for a program that is running


def run_until_it_dies(run, text, *options):
    program = run(text, *options)
    program.wait(TIMEOUT_S)
    return program


def answers_of_a_successor(run, peer, association):
    run(ECHO % "")
    peer.send(association, b"the end")
    return peer.await_last(b"the end")[:-1]


@pytest.mark.parametrize(
    "output",
    ["ours.send(b'half')", "ours.close()", "ours.shutdown(socket.SHUT_WR)", "far.connect_ex(PEER)"],
    ids=["send", "close", "shutdown", "connect"],
)
def test_no_peer_sees_the_output_of_a_step_that_the_program_does_not_finish(run, peer, port, aside, output):
    peer.listen(port)
    first = run("far = sctp(); far.setblocking(False)" + ECHO % f"{output}; {DIE}")
    association = peer.connect(port)
    death, asked_at = os.pidfd_open(first.child()), time.monotonic()
    peer.send(association, b"request")
    select.select([death], [], [], TIMEOUT_S)
    was_held_up = time.monotonic() - asked_at >= OUTPUT_WAITS_S
    os.close(death)
    first.wait(TIMEOUT_S)
    if was_held_up and "doubtful_commits" in first.log():
        raise NotStaged("the host held the program up for so long that its output could not wait")
    assert answers_of_a_successor(run, peer, association) == [b"request"]
    assert (len(peer.of(hitless.Up)), peer.of(hitless.Down), aside.payloads()) == (1, [], [])
    assert "Undone for 192.0.2.10" in first.log()
    assert (b"half".hex() in first.log()) == ("send" in output)


@pytest.mark.parametrize("leave, set_aside", [("os._exit(0)", []), ("sys.exit()", []), ("os._exit(1)", [b"request"])])
def test_an_exit_commits_the_sends_and_a_failure_leaves_the_reads_in_doubt(run, peer, port, aside, leave, set_aside):
    first = run(ECHO % f"ours.send(b'last'); ours.detach(); {leave}")
    association = peer.connect(port)
    peer.send(association, b"request")
    first.wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == [b"last"]
    assert aside.payloads() == set_aside


def test_an_exit_sets_aside_a_read_that_nothing_has_answered(run, peer, port, aside):
    first = run(ECHO % "os._exit(0)", *BY_REST)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == []
    assert aside.payloads() == [b"request"]


def test_a_message_that_has_had_an_effect_is_set_aside_and_can_be_fed_back(run, peer, port, aside, tmp_path):
    first = run(f"ledger = open('{tmp_path}/ledger', 'ab', 0)" + ECHO % f"ledger.write(message); {DIE}")
    association = peer.connect(port)
    peer.send(association, b"request", stream=3, payload_protocol=77)
    first.wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) == []
    (item,) = aside.items()
    assert (item["reason"], item["stream"], item["payload_protocol"], item["local_port"]) == ("in_doubt", 3, 77, port)
    assert item["name"] in aside.command("list")

    aside.command("drop", "--name", item["name"])
    aside.command("import", input=json.dumps(item | {"payload": b"mended".hex()}))
    aside.command("feed", "--name", item["name"])
    assert peer.await_last(b"mended") == [b"the end", b"mended"]
    eventually(lambda: aside.items() == [])


def test_a_message_that_kills_two_successors_is_set_aside_and_no_other(run, peer, port, aside):
    text = ECHO % f"if message == b'deadly': {DIE}"
    idle = run("door = listening(); time.sleep(100)")
    association = peer.connect(port)
    messages = [b"%d" % number for number in range(20)]
    for each in *messages[:10], b"deadly", *messages[10:]:
        peer.send(association, each)
    idle.stop()
    lives = [run_until_it_dies(run, text) for _ in range(3)]
    if any("doubtful_commits" in each.log() for each in lives):
        raise NotStaged("the host held a program up for so long that its output could not wait")
    run(text)
    assert peer.await_last(messages[-1]) == messages
    assert aside.payloads("suspect") == aside.payloads() == [b"deadly"]


def test_kills_from_outside_blame_no_message(run, peer, port, aside):
    text = ECHO % "say_unfenced('read'); any(False for _ in iter(int, 1))"
    program, association = run(text), peer.connect(port)
    peer.send(association, b"harmless")
    for life in range(3):
        program = run(text) if life else program
        program.await_saying("read")
        program.crash()
        if "doubtful_commits" in program.log():
            raise NotStaged("the host held the test up for so long that the program seemed to hang")
    assert answers_of_a_successor(run, peer, association) == [b"harmless"]
    assert aside.payloads() == []


def test_what_one_of_several_processes_has_read_or_left_unread_is_set_aside_when_it_dies(run, peer, port, aside):
    text = f"""
door = listening()
if os.fork() == 0:
    ours = door.accept()[0]
    sys.stdin.readline()
    ours.recv(100)
    select.select([ours], [], [])
    ours.recv(100)
    {DIE}
os.wait()
door.accept()
"""
    program, association = run(text), peer.connect(port)
    for each in b"first", b"second", b"unread":
        peer.client.await_acceptance(peer.send(association, each))
    peer.client.shutdown(association)
    eventually(lambda: peer.of(hitless.Down))
    program.tell()
    assert aside.await_payloads(1, "unread") == [b"unread"]
    assert b"second" in aside.payloads("in_doubt")


@pytest.mark.parametrize("count, size", [(20000, 10), (12, 1 << 19)], ids=["many", "large"])
def test_a_step_that_is_too_large_for_one_commit_arrives_whole_and_in_order(run, new_peer, port, count, size):
    text = f"""
door = listening()
links = [door.accept()[0] for _ in range(12)]
links[0].recv(100)
for number in range({count}):
    links[number % 12].send((b"%d" % number).ljust({size}))
links[0].recv(100)
"""
    run(text)
    peer = new_peer()
    links = [peer.connect(port) for _ in range(12)]
    peer.send(links[0], b"request")
    peer.await_messages(count)
    for first, link in enumerate(links):
        assert [int(each) for each in peer.got(link)] == list(range(first, count, 12))


def test_a_program_that_never_rests_is_served_beyond_a_receive_window(run, peer, port):
    spinner = "if os.fork() == 0:\n    os.nice(19)\n    while os.getppid() == parent: pass\n    os._exit(0)\n"
    program = run("parent = os.getpid()\n" + spinner + ECHO.replace("2000", "20000") % "message = message[:8]")
    association = peer.connect(port)
    for number in range(300):
        peer.send(association, (b"%d" % number).ljust(20000))
    assert [int(each) for each in peer.await_messages(300)] == list(range(300))
    assert "count as finished" not in program.log()


def test_a_thread_that_has_one_effect_after_another_starves_no_reader(run, peer, port, tmp_path):
    text = f"""
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
def beat():
    while True:
        ours.send(b"beat"); ledger.write(b".")
threading.Thread(target=beat).start()
for _ in range(1000): ours.recv(100)
say("read all")
"""
    program, association = run(text), peer.connect(port)
    for _ in range(1000):
        peer.send(association, b"request")
    program.await_saying("read all")


def test_the_reads_of_a_program_that_hangs_are_not_written_off(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
held = [ours.recv(100) for _ in range(3)]
select.select([ours], [], [], 0)
say_unfenced("hanging")
os.kill(os.getpid(), signal.SIGSTOP)
"""
    idle = run("door = listening(); time.sleep(100)")
    association = peer.connect(port)
    messages = [b"%d" % number for number in range(500)]
    for each in messages:
        peer.send(association, each)
    idle.stop()
    first = run(text)
    first.await_saying("hanging")
    time.sleep(1.5)
    first.crash()
    answers = answers_of_a_successor(run, peer, association)
    assert aside.payloads() + answers == messages


def test_an_effect_does_not_wait_for_a_stuck_peer(run, peer, port, tmp_path):
    text = f"""
ours, count = listening().accept()[0], 0
while select.select([], [ours], [], 0.3)[1]:
    ours.send(b"%d " % count + bytes(4000))
    count += 1
open("{tmp_path}/count", "w").write(str(count))
time.sleep(100)
"""
    first, _ = run(text), peer.connect(port)
    count = int(eventually(lambda: (tmp_path / "count").exists() and (tmp_path / "count").read_text()))
    first.kill()
    run("ours = listening().accept()[0]; ours.send(b'the end'); time.sleep(100)")
    assert [int(each.split()[0]) for each in peer.await_last(b"the end")[:-1]] == list(range(count))


def test_a_deposed_program_is_ended_before_it_acts_on_what_its_twin_has_read_again(run, peer, port, tmp_path):
    ledger = tmp_path / "ledger"
    text = f"ledger = open('{ledger}', 'ab', 0)" + ECHO % "say_unfenced('read'); input(); ledger.write(message)"
    first = run(text)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.send_signal(signal.SIGSTOP)
    second = run(text)
    second.tell()
    assert peer.await_messages(1) == [b"request"]
    os.kill(first.pid, signal.SIGCONT)
    assert first.wait(TIMEOUT_S) == 125
    assert ledger.read_bytes() == b"request"


def test_a_death_sets_nothing_aside_behind_large_answers(run, peer, port, aside):
    text = """
ours = listening().accept()[0]; ours.recv(100)
for _ in range(3): ours.send(bytes(200_000))
os.abort()
"""
    program, association = run(text), peer.connect(port)
    peer.send(association, b"request")
    program.wait()
    assert (answers_of_a_successor(run, peer, association), aside.payloads()) == ([b"request"], [])
