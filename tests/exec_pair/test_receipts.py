"""What each contract gives: held requests are answered, a planned restart waits, and the list is exact."""

import json
import os
import signal
import subprocess
import time

import hitless
import pytest
from lab import BIN, BY_CALL, BY_ECHO, BY_REST, TIMEOUT_S, eventually
from test_commits import ECHO, answers_of_a_successor
from test_shapes import ENDS, request
from test_unanswered import PROGRAMS

HOLDERS = {name: text for name, text in PROGRAMS.items() if "more than" not in name}
HOLDERS[
    "a first late answer"
] = """
ours, held = listening().accept()[0], []
while message := ours.recv(2000):
    held.append(message)
    int(message) == 250 or ours.send(held.pop(0))
"""


@pytest.mark.parametrize("end", ["planned restart", "kill of the program", "power cut"])
@pytest.mark.parametrize("program", HOLDERS)
def test_each_held_request_is_answered_once(run, peer, port, aside, program, end):
    first, association = run(HOLDERS[program], *BY_ECHO, "--drain-for", 0.1, "--finish-within", 0.2), peer.connect(port)
    sent = [(b"%d" % number).ljust(200) for number in range(300)]
    for each in sent:
        peer.send(association, each)
        time.sleep(0.002)
    ENDS[end](first, lambda: run(ECHO % "", *BY_ECHO))
    peer.send(association, b"the end")
    assert sorted(peer.await_last(b"the end")[:-1]) == sorted(sent)
    assert (aside.payloads(), peer.of(hitless.Down)) == ([], [])


def test_a_request_that_is_held_among_many_outlasts_its_copy(run, peer, port, aside):
    text = "ours = listening().accept()[0]\nwhile m := ours.recv(70000): m == b'held' or ours.send(m[:20])"
    first, association = run(text, "--answer-key", "0:20", "--retain-for", 0.1), peer.connect(port)
    for number in range(1500):
        peer.send(association, b"held" if number == 300 else (b"%20d" % number).ljust(60_000))
        number % 10 or peer.await_messages(number - 1)
    peer.await_messages(1499)
    first.kill()
    assert answers_of_a_successor(run, peer, association)[1499:] == [b"held"]
    assert aside.payloads() == []


def test_an_answered_message_is_not_set_aside_with_one_that_is_held(run, peer, port, aside):
    first, association = run(ECHO % "if message == b'held': print(flush=True); continue", *BY_ECHO), peer.connect(port)
    for each in b"held", b"answered":
        peer.send(association, each)
    peer.await_messages(1)
    first.crash()
    assert (answers_of_a_successor(run, peer, association), aside.payloads()) == ([b"answered"], [b"held"])


@pytest.mark.parametrize("contract", [BY_ECHO, BY_CALL], ids=["answer", "call"])
def test_a_crash_over_the_next_message_undoes_no_receipt(run, peer, port, aside, contract):
    text = f"""
ours = listening().accept()[0]
stored, read = ours.recv(100), last_read()
select.select([ours], [], []); print(flush=True)
ours.send(stored); {contract == BY_CALL} and done(read)
ours.recv(100); os.abort()
"""
    first, association = run(text, *contract), peer.connect(port)
    for each in b"stored", b"next":
        peer.send(association, each)
    first.wait(TIMEOUT_S)
    assert answers_of_a_successor(run, peer, association) + aside.payloads() == [b"stored", b"next"]
    assert b"stored" in peer.got()


def test_a_restart_sets_nothing_aside_for_a_timer_of_the_runtime(run, peer, port, aside):
    """One of Erlang's schedulers does that by chance."""
    first, association = run(ECHO % "ours.send(message); time.sleep(100)", *BY_ECHO), peer.connect(port)
    peer.send(association, b"answered")
    peer.await_messages(1)
    first.stop()
    assert (answers_of_a_successor(run, peer, association), aside.payloads()) == ([b"answered"], [])


@pytest.mark.parametrize("protocol", ["none", "m3ua"])
@pytest.mark.parametrize("contract", [BY_REST, BY_ECHO, BY_CALL], ids=["rest", "answer", "call"])
def test_a_restart_waits_for_the_end_of_a_long_answer(run, peer, port, aside, contract, protocol):
    text = f"""
ours = listening().accept()[0]
while message := ours.recv(100):
    for part in range(200): ours.send(b"%d" % part); time.sleep(0.003)
    ours.send(message); {contract == BY_CALL} and done(last_read())
"""
    first, association = run(text, *contract, "--replay", protocol, "--finish-within", 0.1), peer.connect(port)
    peer.send(association, b"request")
    peer.await_messages(10)
    first.stop()
    assert answers_of_a_successor(run, peer, association) == [b"%d" % part for part in range(200)] + [b"request"]
    assert (aside.payloads(), peer.of(hitless.Down)) == ([], [])


def test_a_restart_serves_others_while_it_waits_for_a_held_request(run, peer, port, aside):
    text = ECHO % "if message == b'held': say('holding'); continue\n    message == b'release' and ours.send(b'held')"
    first, association = run(text, *BY_ECHO, "--finish-within", 0.1), peer.connect(port)
    peer.send(association, b"held")
    first.await_saying("holding")
    first.terminate()
    eventually(lambda: "Serving on" in first.log())
    time.sleep(0.5)
    for each in b"meanwhile", b"release":
        peer.send(association, each)
    assert peer.await_messages(3) == [b"meanwhile", b"held", b"release"]
    first.wait(TIMEOUT_S)
    assert aside.payloads() == []


def test_a_restart_keeps_the_association_of_a_program_that_writes_without_end(run, peer, port):
    text = (
        "ours = listening().accept()[0]; ours.send(ours.recv(100))\nwhile True: ours.send(b'data'); time.sleep(0.002)"
    )
    first, association = run(text, *BY_ECHO, "--finish-within", 10 * TIMEOUT_S), peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(10)
    first.stop()
    answers_of_a_successor(run, peer, association)
    assert peer.of(hitless.Down) == []


def test_an_exception_leaves_an_association_that_a_program_with_a_contract_has_dialled(run, peer, port):
    peer.listen(port)
    run("with sctp() as ours: ours.connect(PEER); ours.send(b'first'); raise ValueError", *BY_REST).wait(TIMEOUT_S)
    run("ours = sctp(); ours.connect(PEER); ours.send(b'second'); time.sleep(100)")
    peer.await_messages(2)
    assert len(peer.of(hitless.Up)) == 1


def test_a_deposed_twin_stores_nothing_that_its_successor_has_read_again(run, peer, port, tmp_path):
    """It is deposed just after the read, puts the message on a timer, and rests."""
    text = f"""
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours, ledger = listening().accept()[0], open("{tmp_path}/ledger", "ab", 0)
select.select([ours], [], []); say_unfenced("offered")
%s
message = ours.recv(100); say_unfenced("read")
select.select([listening(PORT + 1)], [], [], %s)
ledger.write(message); say_unfenced("stored")
time.sleep(100)
"""
    first, association = run(text % ("signal.sigwait([signal.SIGUSR1])", 1)), peer.connect(port)
    peer.send(association, b"charge")
    first.await_saying("offered")
    first.send_signal(signal.SIGSTOP)
    eventually(lambda: ") T " in open(f"/proc/{first.pid}/stat").read())
    os.kill(first.child(), signal.SIGUSR1)
    first.await_saying("read")
    run(text % ("", 0)).await_saying("stored")
    first.send_signal(signal.SIGCONT)
    eventually(lambda: first.said("stored") or first.poll() is not None)
    assert ((tmp_path / "ledger").read_bytes(), first.returncode) == (b"charge", 125)


@pytest.mark.parametrize("is_answered", [True, False], ids=["finished", "open"])
def test_a_deposed_twin_is_ended_only_if_it_has_an_open_read(run, peer, port, is_answered):
    text = f"""
ours = listening().accept()[0]; message = ours.recv(100)
{is_answered} and ours.send(message[:4] + b"\\x40" + message[5:])
say("read"); select.select([ours], [], []); input(); os.write(1, b"tick"); os._exit(0)
"""
    first = run(text, "--replay", "diameter")
    peer.send(peer.connect(port), request(1))
    first.await_saying("read")
    time.sleep(0.2)  # for its rest
    first.send_signal(signal.SIGSTOP)
    run(text, "--replay", "diameter").await_turn()
    first.send_signal(signal.SIGCONT)
    eventually(lambda: "loses its associations" in first.log())
    is_answered and first.tell()
    assert first.wait(TIMEOUT_S) == (0 if is_answered else 125)


def test_reads_beyond_what_the_table_takes_are_kept_as_copies(run, peer, port, aside):
    first = run(
        "ours = listening().accept()[0]\nwhile len(ours.recv(1 << 20)) > 10: pass\nsay('all'); input()", *BY_CALL
    )
    association, sent = peer.connect(port), [bytes([number]) * (1 << 20) for number in range(66)] + [b"last"]
    for each in sent:
        peer.send(association, each)
    first.await_saying("all")
    assert "the oldest are kept only as copies" in first.log()
    first.crash()
    assert set(aside.retained()) == set(sent)


def test_reads_beyond_what_the_table_takes_are_set_aside_if_no_copies_are_kept(run, peer, port, aside):
    text = "ours = listening().accept()[0]\nwhile len(ours.recv(1 << 20)) > 10: pass\nsay('all'); input()"
    first, association = run(text, *BY_CALL, "--retain-for", 0), peer.connect(port)
    sent = [bytes([number]) * (1 << 20) for number in range(66)] + [b"last"]
    for each in sent:
        peer.send(association, each)
    first.await_saying("all")
    first.crash()
    on_file = [bytes.fromhex(json.loads(line)["payload"]) for line in aside.on_file().splitlines()]
    assert {each[0] for each in aside.payloads() + on_file} == {each[0] for each in sent}


@pytest.mark.parametrize("end", ["stop", "crash", "kill"])
@pytest.mark.parametrize("contract", [BY_ECHO, BY_CALL], ids=["answer", "call"])
def test_an_open_read_outlasts_its_association(run, peer, port, aside, contract, end):
    text = """
door = listening(); ours = door.accept()[0]
while ours.recv(100): pass
ours.close(); say("closed"); door.accept()
"""
    first, association = run(text, *contract, "--drain-for", 0.1), peer.connect(port)
    peer.send(association, b"held")
    peer.client.shutdown(association)
    first.await_saying("closed")
    getattr(first, end)()
    run(text, *contract)
    assert aside.await_payloads(1) == [b"held"]


def test_each_fork_of_a_sip_request_is_answered_once(run, peer, port, aside):
    text = r"""
ours = listening().accept()[0]
while message := ours.recv(200):
    if not (%s and b"desk" in message): ours.send(b"SIP/2.0 486 Busy" + message[message.index(b"\r\n"):])
"""
    first, association = run(text % True, "--finished-by", "answer"), peer.connect(port)
    head = b"\r\nVia: SIP/2.0/SCTP proxy;branch=z9hG4bK%s\r\nCall-ID: 7\r\nCSeq: 1 INVITE\r\n\r\n"
    for fork in b"desk", b"mobile":
        peer.send(association, b"INVITE sip:a@b SIP/2.0" + head % fork)
    peer.await_messages(1)
    first.crash()
    run(text % False, "--finished-by", "answer")
    assert peer.await_messages(2) == [b"SIP/2.0 486 Busy" + head % fork for fork in (b"mobile", b"desk")]
    assert aside.in_doubt() == []


def test_a_request_that_a_dead_process_may_have_had_is_withdrawn_when_another_finishes_it(run, peer, port, aside):
    text = """
ours = listening().accept()[0]
ours.recv(100); read = last_read()
if os.fork() == 0: ours.send(b"child"); os.kill(os.getpid(), signal.SIGKILL)
select.select([ours, sys.stdin], [], []); done(read); ours.recv(100)
"""
    program = run(text, *BY_CALL)
    peer.send(peer.connect(port), b"request")
    assert aside.await_payloads(1) == [b"request"]
    program.tell()
    eventually(lambda: aside.payloads() == [])


@pytest.mark.parametrize(
    "options", [["--answer-key", "4"], ["--answer-key", "4:0"], [*BY_REST, *BY_ECHO], ["--one-way", *BY_CALL]]
)
def test_a_contract_that_makes_no_sense_is_refused(name, gateway, options):
    done = subprocess.run([BIN / "hitless", "exec", "-a", name, *gateway, *options, "--", "true"], capture_output=True)
    assert done.returncode == 125 and b"--answer-key" in done.stderr


def test_a_late_receipt_for_a_predecessors_read_finishes_none_of_the_successors(run, peer, port, aside):
    text = "ours = listening().accept()[0]; ours.recv(100); %s; say('read', last_read()); ours.send(b'.'); ours.recv(1)"
    first, association = run(text % "pass", *BY_CALL), peer.connect(port)
    peer.send(association, b"first")
    name = first.await_saying("read")[0]
    peer.await_messages(1)
    first.crash()
    second = run(text % f"done({name})", *BY_CALL)
    peer.send(association, b"second")
    peer.await_messages(2)
    second.crash()
    assert aside.payloads() == [b"first", b"second"]


def test_an_invite_that_has_been_cancelled_is_not_given_again(run, peer, port, aside):
    text = r"""
ours = listening().accept()[0]
while message := ours.recv(200):
    if message.startswith(b"CANCEL"): ours.send(b"SIP/2.0 200 OK" + message[message.index(b"\r\n"):])
"""
    request = b"%s sip:a@b SIP/2.0\r\nVia: SIP/2.0/SCTP proxy;branch=z9hG4bK%d\r\nCall-ID: 7\r\nCSeq: 1 %s\r\n\r\n"
    other, cancelled, cancel = (
        request % (verb, fork, verb) for verb, fork in [(b"INVITE", 1), (b"INVITE", 2), (b"CANCEL", 2)]
    )
    first, association = run(text, "--finished-by", "answer"), peer.connect(port)
    for each in other, cancelled, cancel:
        peer.send(association, each)
    peer.await_messages(1)
    first.crash()
    assert (answers_of_a_successor(run, peer, association)[1:], aside.payloads()) == ([other], [cancelled])
