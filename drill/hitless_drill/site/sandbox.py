"""Runs the drill as the first process of namespaces of its own.

There is no clean-up code: when that process ends, however it ends, the kernel kills every other process in the
sandbox and takes away its networks, mounts, loop devices and scratch files. Drills cannot see each other either.
"""

import contextlib
import os
import resource
import select
import signal
import sys
import traceback
from dataclasses import dataclass
from pathlib import Path

from ..errors import CannotRun
from . import linux

PRIVATE_MOUNT = Path("/run")
SCRATCH = PRIVATE_MOUNT / "drill"
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


@dataclass(frozen=True)
class Sandbox:
    privileged: bool  # Root of the machine, and not only of a user namespace.
    outer_pid: int  # The sandbox's first process, as the rest of the machine knows it.


def run_inside(body, own_network=True):
    """Returns the exit status of `body(sandbox)`, once nothing that it started is left."""
    privileged = _unshare(own_network)
    alive_read, alive_write = os.pipe()
    child = os.fork()
    if child == 0:
        os.close(alive_write)
        _be_first_process(body, privileged, alive_read)

    stopped_by = []

    def stop(number, _frame):
        stopped_by.append(number)
        os.kill(child, signal.SIGKILL)

    for number in _STOP_SIGNALS:
        signal.signal(number, stop)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    if stopped_by:
        return 128 + stopped_by[0]
    if status < 0:
        raise CannotRun(f"the drill was ended by {signal.Signals(-status).name}; is the machine out of memory?")
    return status


def _unshare(own_network):
    flags = linux.CLONE_NEWNS | linux.CLONE_NEWPID | (linux.CLONE_NEWNET if own_network else 0)
    try:
        linux.unshare(flags)
        return Path("/proc/self/uid_map").read_text().split() == ["0", "0", "4294967295"]
    except PermissionError:
        pass
    user, group = os.geteuid(), os.getegid()
    try:
        linux.unshare(flags | linux.CLONE_NEWUSER)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    except OSError as error:
        raise CannotRun(f"the drill needs root or unprivileged user namespaces ({error})") from None
    return False


def _be_first_process(body, privileged, parent_alive):
    status = 2
    try:
        linux.signal_on_parent_death(signal.SIGKILL)
        if select.select([parent_alive], [], [], 0)[0]:
            return  # The parent died before the line above took effect.
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # The parent answers it.
        sandbox = Sandbox(privileged, outer_pid=int(os.readlink("/proc/self")))
        _furnish()
        status = body(sandbox)
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(status)


def _furnish():
    linux.mount("none", "/", flags=linux.MS_REC | linux.MS_PRIVATE)
    linux.mount("proc", "/proc", "proc")
    linux.mount("tmpfs", PRIVATE_MOUNT, "tmpfs", options="mode=755,size=90%")
    SCRATCH.mkdir()
    with contextlib.suppress(PermissionError):  # So that faults strike on time on a busy machine.
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, 0, -10)
    os.environ["TMPDIR"] = str(SCRATCH)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
