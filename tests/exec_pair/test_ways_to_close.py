"""Every call that closes a socket's last descriptor ends its association, however soon the program then exits."""

import os
import signal

import hitless
import pytest
from lab import TIMEOUT_S, eventually
from test_limits import pause

CLIENT = """
import ctypes
libc = ctypes.CDLL(None); libc.fdopen.restype = ctypes.c_void_p
def stream(): return ctypes.c_void_p(libc.fdopen(ours, b"r"))
link = sctp(); link.connect(PEER); link.send(b"request"); ours = link.detach()
select.select([ours], [], [])
%s
os._exit(0)
"""
CLOSES = {
    "close": "os.close(ours)",
    "dup2": "os.dup2(2, ours)",
    "dup3": "os.dup2(2, ours, inheritable=False)",
    "close_range": "libc.close_range(ours, -1, 0)",
    "closefrom": "libc.closefrom(3)",
    "fclose": "libc.fclose(stream())",
    "freopen": "libc.freopen(b'/dev/null', b'r', stream())",
    "exec": "os.execv('/bin/true', ['true'])",
}


def run_client(run, peer, port, ending):
    peer.listen(port)
    client = run(CLIENT % ending)
    peer.await_messages(1)
    peer.send(peer.accept(), b"unread")
    assert client.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("how", CLOSES)
def test_a_close_ends_the_association_and_sets_the_unread_message_aside(run, peer, port, aside, how):
    run_client(run, peer, port, CLOSES[how])
    assert aside.payloads("unread") == [b"unread"]
    eventually(lambda: peer.of(hitless.Down))


def test_a_close_on_exec_counts_though_the_sidecar_hears_of_it_only_after_the_end(run, peer, port, aside):
    peer.listen(port)
    waits = 'signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); say_unfenced("offered")'
    client = run(CLIENT % f"{waits}; signal.sigwait([signal.SIGUSR1]); {CLOSES['exec']}")
    peer.await_messages(1)
    peer.send(peer.accept(), b"unread")
    client.await_saying("offered")
    pause(client.pid)
    os.kill(program := client.child(), signal.SIGUSR1)
    eventually(lambda: ") Z " in open(f"/proc/{program}/stat").read())
    client.send_signal(signal.SIGCONT)
    assert (client.wait(TIMEOUT_S), aside.payloads("unread")) == (0, [b"unread"])


@pytest.mark.parametrize("how", CLOSES)
def test_a_close_in_a_child_leaves_the_association_to_its_parent(run, peer, port, how):
    in_child = f"os.fork() or ({CLOSES[how]}, os._exit(0)); os.wait()"
    run_client(run, peer, port, f"{in_child}; os.write(ours, os.read(ours, 100))")
    assert (peer.await_messages(2), peer.of(hitless.Down)) == ([b"request", b"unread"], [])
