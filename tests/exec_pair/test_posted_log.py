"""Short writes to standard error reach the sidecar through shared memory."""

import os
import signal

# It logs in each way that the library knows, behind a send that cannot be safe yet.
LOGGER = """
import ctypes
libc = ctypes.CDLL(None, use_errno=True)
stderr = ctypes.c_void_p.in_dll(libc, "stderr")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
link = listening().accept()[0]
link.send(b"first")
libc.fputs(b"ready\\n", stderr)
signal.sigwait([signal.SIGUSR1])
link.send(b"second")
results = [os.write(2, b"line write\\n"), os.writev(2, [b"line ", b"writev\\n"])]
results += [libc.fputs(b"line fputs\\n", stderr), libc.fwrite(b"line fwrite\\n", 4, 3, stderr)]
results += [libc.fprintf(stderr, b"line %s %d\\n", b"fprintf", 7)]
ctypes.set_errno(errno.EPERM)
results += [getattr(libc, "__fprintf_chk")(stderr, 1, b"line %m\\n")]
say_unfenced(f"results {results}")
libc.fprintf(stderr, b"line %05000d\\n", 0)
say("line last")
time.sleep(100)
"""


def test_lines_wait_for_no_sidecar_and_come_in_order_after_the_commit(run, peer, port):
    program, _ = run(LOGGER), peer.connect(port)
    program.await_saying("ready")
    program.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, program.pid, os.WSTOPPED)
    os.kill(program.child(), signal.SIGUSR1)
    assert program.await_saying("results") == ["[11, 12, 1, 3, 15, 29]"]
    assert program.said("line") == []
    program.send_signal(signal.SIGCONT)
    short = ["write", "writev", "fputs", "fwrite", "fprintf 7", "Operation not permitted"]
    assert program.await_saying("line", 8) == [*short, "0" * 5000, "last"]
    assert peer.await_messages(2) == [b"first", b"second"]
