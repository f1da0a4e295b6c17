"""The few system calls that Python 3.11 lacks, and a checked way to run a tool."""

import ctypes
import os
import subprocess

from ..errors import CannotRun

CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
CLONE_NEWPID = 0x20000000
CLONE_NEWNET = 0x40000000
MS_REC = 0x4000
MS_PRIVATE = 0x40000
_PR_SET_PDEATHSIG = 1

_libc = ctypes.CDLL(None, use_errno=True)


def _call(name, *arguments):
    if getattr(_libc, name)(*arguments) != 0:
        error = ctypes.get_errno()
        raise OSError(error, f"{name}: {os.strerror(error)}")


def unshare(flags):
    _call("unshare", flags)


def enter_network(descriptor):
    """Moves the calling thread, and the processes that it starts from now on."""
    _call("setns", descriptor, CLONE_NEWNET)


def mount(source, target, kind="", flags=0, options=""):
    _call("mount", os.fsencode(source), os.fsencode(target), kind.encode(), ctypes.c_ulong(flags), options.encode())


def unmount(target):
    _call("umount2", os.fsencode(target), 0)


def signal_on_parent_death(number):
    _call("prctl", _PR_SET_PDEATHSIG, ctypes.c_ulong(number))


def run(*command, lines=()):
    """Runs a tool with `lines` as its input, and returns its output."""
    command = [str(word) for word in command]
    try:
        done = subprocess.run(command, input="\n".join(lines) + "\n", capture_output=True, text=True)
    except FileNotFoundError:
        raise CannotRun(f"{command[0]} is not installed: run `make setup`") from None
    if done.returncode != 0:
        raise CannotRun(f"`{' '.join(command)}` failed: {done.stderr.strip()}")
    return done.stdout


def ip(*lines):
    run("ip", "-batch", "-", lines=lines)


def sysctl(name, value):
    """Sets a parameter of the calling thread's network namespace, if this kernel has it."""
    path = f"/proc/sys/{name}"
    if os.path.exists(path):
        with open(path, "w") as file:
            file.write(str(value))
