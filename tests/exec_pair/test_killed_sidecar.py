"""What is left when `hitless exec` itself is killed."""

import json
import os
import select
import signal
import subprocess

import pytest
from lab import BY_CALL, BY_ECHO, TIMEOUT_S, eventually
from test_commits import answers_of_a_successor


def test_a_held_line_outlasts_the_sidecar_and_is_marked(lab, run, peer, port):
    text = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ours = listening().accept()[0]
say("accepted")
signal.sigwait([signal.SIGUSR1])
ours.send(b"unasked")
say("sent")
say_unfenced("logged")
time.sleep(100)
"""
    program, _ = run(text), peer.connect(port)
    program.await_saying("accepted")
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, lab.processes[node].pid, os.WSTOPPED)
    os.kill(program.child(), signal.SIGUSR1)
    program.await_saying("logged")
    program.kill()
    program.wait()
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGCONT)
    lab.await_protection()
    eventually(lambda: "hitless exec: in doubt: sent\n" in program.log())
    assert program.said("sent") == []


def test_a_send_that_no_read_has_caused_outlasts_the_sidecar_once_anyone_can_know_of_it(run, peer, port):
    program = run("ours = listening().accept()[0]; ours.send(b'unasked'); say('sent'); time.sleep(100)")
    association = peer.connect(port)
    program.await_saying("sent")
    program.kill()
    assert answers_of_a_successor(run, peer, association) == [b"unasked"]


def test_the_children_of_the_program_die_with_the_sidecar(run):
    program = run("door = listening(); os.fork() or say('child', os.getpid()); time.sleep(100)")
    child = os.pidfd_open(int(program.await_saying("child")[0]))
    program.kill()
    assert select.select([child], [], [], TIMEOUT_S)[0]


@pytest.mark.parametrize("contract, is_in_doubt", [(BY_CALL, True), (BY_ECHO, False)], ids=["call", "answer"])
def test_the_export_has_its_open_reads_though_no_successor_has_come(run, peer, port, aside, contract, is_in_doubt):
    """A request that a successor would still be given again is not in doubt."""
    sent = [b"%d" % number for number in range(3000)]
    program = run("ours = listening().accept()[0]\nwhile ours.recv(100): ours.send(b'trying')", *contract)
    association = peer.connect(port)
    for each in sent:
        peer.send(association, each)
    peer.await_messages(len(sent))
    program.kill()
    program.wait()
    assert aside.in_doubt() == sent * is_in_doubt


def test_the_status_and_the_list_tell_of_open_reads_until_a_successor_has_come(run, peer, port, aside):
    def has_reads_left():
        applications = json.loads(aside.status())["applications"]
        return next(each["reads_left"] for each in applications if each["name"] == aside.application)

    text = "ours = listening().accept()[0]\nwhile ours.recv(100): ours.send(b'trying'); time.sleep(100)"
    program = run(text)
    peer.send(peer.connect(port), b"open")
    peer.await_messages(1)
    assert not has_reads_left()
    program.kill()
    eventually(has_reads_left)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        aside.command("list")
    assert "has ended with unfinished messages" in failure.value.stderr
    run(text)
    assert aside.await_payloads(1) == [b"open"]
    assert not has_reads_left() and "in_doubt" in aside.command("list")
