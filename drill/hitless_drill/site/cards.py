"""Makes a machine's cables to the peers behave as network cards do: each end pays for what it receives, on its own cores.

Over a plain veth the sender's core does the bridge's work too, and the receiver's, and wakes the receiver. A veth that
has GRO on takes its frames from a ring instead. If its interrupts are deferred for good, a timer polls that ring from
then on, on the core where the first frame arrived. So we send each queue its first frame from the right core.
In a virtual machine each of those timers costs 10 to 25 µs, which a card's interrupt does not (journal/cards.md).

Only the signaling networks have cards. GRO would hold the link's datagrams and the application's segments until the
next tick of the kernel, so there the gateway still pays for waking its mate and its application.
"""

import os
import socket
import time

from . import linux
from .cores import running_on

QUEUES = 4
_QUEUED_FRAMES = 8192
_FOR_GOOD = 2**31 - 1
_FIRST_FRAME = bytes.fromhex("0180c2000001 020000000000 88b5").ljust(60, b"\0")  # No bridge forwards this address.
_PACKET_QDISC_BYPASS = 263, 20, 1  # Its queue is then chosen by the sender's core.


def install(machine, switch, poll_us):
    """For a machine that has cores of its own, and is silent for now."""
    for port in machine.signaling_ports:
        ends = (machine, port.interface), (switch, port.switch_side)
        _poll(*ends, machine.cores[:QUEUES], poll_us)
        _poll(*reversed(ends), sorted(os.sched_getaffinity(0))[:: 1 if machine.name == "a" else -1][:QUEUES], poll_us)


def _poll(receiver, sender, cores, poll_us):
    for (host, interface), way, features in ((receiver, "rx", ("gro", "on")), (sender, "tx", ("tso", "off"))):
        with host.entered():
            linux.run("ethtool", "-L", interface, *(("rx", QUEUES) if way == "rx" else ("tx", len(cores))))
            linux.run("ethtool", "-K", interface, *features)
    with sender[0].entered():  # The ring holds 256 frames. With a queue before it, the rest wait and are not lost.
        if "noqueue" in linux.run("tc", "qdisc", "show", "dev", sender[1], "root"):
            linux.ip(f"link set {sender[1]} txqueuelen {_QUEUED_FRAMES}")
            linux.run("tc", "qdisc", "replace", "dev", sender[1], "root", "mq")
    _defer(*receiver, timeout_ns=0, rounds=0)  # It may be polled already, on a core that some stray frame chose.
    time.sleep(0.002)
    with sender[0].entered(), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as raw:
        raw.setsockopt(*_PACKET_QDISC_BYPASS)
        raw.bind((sender[1], 0))
        _defer(*receiver, timeout_ns=1000 * poll_us, rounds=_FOR_GOOD)
        for core in cores:
            with running_on([core]):
                raw.send(_FIRST_FRAME)


def _defer(host, interface, timeout_ns, rounds):
    script = f"""mount -t sysfs sysfs /sys && cd /sys/class/net/{interface} &&
        echo {timeout_ns} > gro_flush_timeout && echo {rounds} > napi_defer_hard_irqs"""
    with host.entered():  # sysfs shows the network of whoever mounted it.
        linux.run("unshare", "--mount", "sh", "-c", script)
