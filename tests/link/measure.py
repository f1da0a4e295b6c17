#!/usr/bin/python3
"""Measures the link's carrier beside TCP, between two network namespaces; journal/link-transport.md has the results.

As root, after `cmake --build build --target link-load hitless-wire`: measure.py build/bin [loss] [sharing] [bulk]
KINDS and LENGTH_S in the environment choose the carriers, and how long each run lasts.
"""

import contextlib
import json
import os
import subprocess
import sys

KINDS = ("cubic", "bbr", "datagrams", "datagrams-shared")
RATED_MBIT_S = 150
SECONDS = os.environ.get("LENGTH_S", 4)
STANDBY = "10.9.0.2"
PROGRAMS = sys.argv[1]
A, B, SWITCH = (f"link-{os.getpid()}-{name}" for name in ("a", "b", "switch"))


def inside(namespace, command):
    subprocess.run(["ip", "netns", "exec", namespace, "sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


def start(namespace, program, *arguments, **options):
    command = ["ip", "netns", "exec", namespace, f"{PROGRAMS}/{program}", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)


@contextlib.contextmanager
def network(round_trip_ms=0, loss_percent=0, mbit_s=0, queue_ms=0):
    """As the drill lays it: frames are lost by a rule, delayed by a wire, and limited by a token bucket."""
    with contextlib.ExitStack() as stack:
        for namespace in (A, B, SWITCH):
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", namespace])
        for host, (namespace, side) in enumerate(((A, "a"), (B, "b")), 1):
            bridge = f"bridge-{side if round_trip_ms else 'a'}"
            inside(SWITCH, f"ip link add bridge-{side} up type bridge")
            inside(SWITCH, f"ip link add port-{side} up master {bridge} type veth peer name eth0 netns {namespace}")
            inside(SWITCH, f"ip link add in-{side} up master {bridge} type veth peer name wire-{side}")
            inside(SWITCH, f"ip link set wire-{side} up; ethtool -K in-{side} tx off")
            if not round_trip_ms:
                inside(SWITCH, f"ip link delete in-{side}")
            inside(namespace, f"ip address add 10.9.0.{host}/24 dev eth0; ip link set eth0 up")
            if loss_percent or mbit_s:
                inside(namespace, "ethtool -K eth0 tso off tx-udp-segmentation off")
        if loss_percent:
            rule = f'iifname "port-*" numgen random mod 1000000 < {round(loss_percent * 10_000)} drop'
            inside(SWITCH, f"nft 'table bridge t {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}'")
        if mbit_s:
            port = "in-a" if round_trip_ms else "port-b"  # Behind a wire, the queue would form in the wire.
            inside(SWITCH, f"tc qdisc add dev {port} root tbf rate {mbit_s}mbit burst 16000 latency {queue_ms}ms")
        if round_trip_ms:
            delay = ("--delay-ms", round_trip_ms / 2)
            wire = stack.enter_context(start(SWITCH, "hitless-wire", "wire-a", "wire-b", *delay, stdin=subprocess.PIPE))
            stack.callback(wire.stdin.close)
            wire.stdout.readline()
        yield


def run(*flows):
    """Each flow is a kind and a rate. Returns what each primary reports."""
    ends = [
        [
            start(host, "link-load", role, kind, STANDBY, port, SECONDS, rate)
            for host, role in ((B, "standby"), (A, "primary"))
        ]
        for port, (kind, rate) in enumerate(flows, 7410)
    ]
    return [[json.loads(end.communicate()[0] or "{}") for end in pair][-1] for pair in ends]


def loss():
    print("The rated log: p50, p99 and worst commit in ms, or the Mbit/s that got through if that was too little.")
    for round_trip_ms in (0, 1, 6, 20):
        for loss_percent in (0, 0.1, 1, 2):
            with network(round_trip_ms, loss_percent):
                results = [run((kind, RATED_MBIT_S))[0] for kind in KINDS]
            cells = [
                "{p50}, {p99}, {worst}".format(**each)
                if each["mbit_s"] > 0.95 * RATED_MBIT_S
                else f"{each['mbit_s']} Mbit/s"
                for each in results
            ]
            print(f"| {round_trip_ms} | {loss_percent}% |", " | ".join(cells), "|", flush=True)


def sharing():
    print("Beside a greedy CUBIC flow on 300 Mbit/s: the Mbit/s of the log, and of that flow.")
    for round_trip_ms, queue_ms in ((0, 1), (0, 10), (1, 1), (6, 10), (20, 20)):
        for rate in (RATED_MBIT_S, 0):
            with network(round_trip_ms, mbit_s=300, queue_ms=queue_ms):
                cells = [" : ".join(str(each["mbit_s"]) for each in run((kind, rate), ("cubic", 0))) for kind in KINDS]
            print(f"| {round_trip_ms} | {queue_ms} | {rate or 'greedy'} |", " | ".join(cells), "|", flush=True)


def bulk():
    print("On a clean link: the Mbit/s that got through, and the sender's CPU seconds.")
    for rate in (RATED_MBIT_S, 2000, 0):
        with network():
            cells = ["{mbit_s}, {cpu_s}".format(**run((kind, rate))[0]) for kind in KINDS]
        print(f"| {rate or 'greedy'} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    KINDS = os.environ.get("KINDS", " ".join(KINDS)).split()
    print(*KINDS)
    for section in sys.argv[2:] or ("loss", "sharing", "bulk"):
        {"loss": loss, "sharing": sharing, "bulk": bulk}[section]()
