#!/usr/bin/python3
"""Judges both legs of the proxy from what peers and backends have recorded: proxied.py CHECKOUT OUT [--seed N]

The pair first fails alone. Then its faults overlap with backends that are slow, die, or are drained and removed.
Every peer opens with an ASP Up, so each must keep its association throughout.
"""

import argparse
import collections
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
from faults import Faults, script  # noqa: E402
from rig import Site, now  # noqa: E402
from scenarios.common import Scenario  # noqa: E402

HERE = Path(__file__).resolve().parent
BACKENDS = (101, 102, 103)  # Their numbers, and the last bytes of their addresses.
FIELDS = "time id aux conn len hash stream flags type name"
RECORD = np.dtype({"names": FIELDS.split(), "formats": "u8 u8 u8 u4 u4 u4 u2 u1 u1 u8".split()})
SEND, RECEIVE, DOWN, OPENING, UNORDERED = 1, 2, 5, 21, 0x8000  # as in common.h
WIRE_DATA, WIRE_ACK, LAST, FROM_GATEWAY = 13, 14, 1, 64
PROMISED_STALL_S = 3
SETTLES_WITHIN_S = 9  # After its repair, a backend's peers may still be finding out, moving, or working off a backlog.
PAIRS_FAULTS = ["kill primary", "power primary", "pause primary 0.1-1", "freeze primary", "switchover", "power standby"]
PAIRS_FAULTS += ["cut primary peers", "cut primary mgmt"]
TROUBLES = ["dies *; wait 0.01-5; ?; returns *", "dies *; returns *; ?", "deaf *; wait 0.5-3; ?; dies *; returns *"]
TROUBLES += [
    "deaf *; ?; wait 4; reads",
    "asks drain * --force; ?; obeyed; resumes *",
    "asks remove *; ?; obeyed; resumes *",
]

Message = collections.namedtuple("Message", "time conn content stream")
Trouble = collections.namedtuple("Trouble", "backend began ended")


def name_of(backend: object) -> str:
    return f"10.1.1.{backend}:2905"


class ProxiedSite(Site):
    def applications(self) -> list[str]:
        return [f"backend{number}" for number in BACKENDS]

    def make_network(self) -> None:
        super().make_network()
        for number in BACKENDS:
            self.make_peer_host(number)

    def configure(self) -> None:
        super().configure()
        for node in self.boots:
            path = Path(self.dir, "config", node, "hitless.toml")
            pool = f"[pool.check]\nbackends = {json.dumps([name_of(each) for each in BACKENDS])}\n"
            text = re.sub(r"\[\[application\]\]\n.*\n.*\n", pool, path.read_text())
            path.write_text(text.replace('application = "check"', 'pool = "check"'))

    def start(self, name: str) -> None:
        if not name.startswith("backend"):
            super().start(name)
            return
        self.starts += 1
        number, raw = name.removeprefix("backend"), int(self.s.transport == "ip")
        options = dict(number=number, life=self.starts, serves=1, listens=1, raw=raw, seed=self.seed + self.starts)
        options |= dict(rate=self.s.rate / len(BACKENDS), profile="tuned")
        self.tool(name, f"peer{number}", "peer", log=f"{name}-{self.starts}", **options)

    def tool(self, name: str, *arguments: object, **options: object) -> None:
        super().tool(name, *arguments, **options | ({"opens": 1} if name.startswith("peer") else {}))

    def listed(self) -> set[int]:
        command = self.command(self.primary(), "mailbox", "export", "-a", "check")
        lines = [json.loads(line) for line in command.stdout]
        if command.wait() != 0:
            raise SystemExit(f"the export has failed: {lines[:1]}")
        return {int.from_bytes(bytes.fromhex(each["payload"][:16]), "little") for each in lines if "payload" in each}


class BackendFaults(Faults):
    asking: subprocess.Popen[str]

    def dies(self, backend: str) -> None:
        self.site.kill([f"backend{backend}"])
        self.reads()

    def returns(self, backend: str) -> None:
        self.site.start(f"backend{backend}")

    def deaf(self, backend: str) -> None:
        self.site.knob("peer_deaf", int(backend))

    def reads(self) -> None:
        self.site.knob("peer_deaf", 0)

    def asks(self, verb: str, backend: str, *options: str) -> None:
        self.asking = self.site.command(self.nodes["standby"], "backends", verb, name_of(backend), *options)
        self.lasts("0.01-0.1")

    def obeyed(self) -> None:
        """The pair's own fault may have cut the command off."""
        self.entry.setdefault("said", []).append(self.asking.communicate(timeout=60)[0])

    def resumes(self, backend: str) -> None:
        self.until("protected")
        self.hitless(self.site.primary(), "0", "backends", "resume", name_of(backend))


def play(site: ProxiedSite, dice: random.Random, rounds: int) -> tuple[list[Trouble], set[int], list[str]]:
    script.PREPARATIONS += ["dies", "returns", "deaf", "reads", "asks", "obeyed", "resumes"]
    site.boot()
    faults, troubles, findings = BackendFaults(site, dice), [], []
    time.sleep(1)
    site.knob("load", 1)

    def strike(steps: str) -> None:
        time.sleep(dice.uniform(1.4, 2))
        entry = faults.strike(steps)
        time.sleep(0.05)
        if not site.wait(site.protected, 60):
            raise SystemExit(f"the pair has not recovered from: {steps}")
        faults.health.restore()
        print(json.dumps(entry), flush=True)
        findings.extend(f"{steps}: {what}" for what in [*entry.get("wrong", {}).items(), *entry.get("never", ())])

    for steps in dice.sample(PAIRS_FAULTS, min(rounds, len(PAIRS_FAULTS))):
        strike(steps)
    if site.listed():
        findings.append("messages are listed, though only the pair has failed")
    for round_ in range(rounds):
        backend, began = dice.choice(BACKENDS), now()
        strike(TROUBLES[round_ % len(TROUBLES)].replace("*", str(backend)).replace("?", dice.choice(PAIRS_FAULTS)))
        troubles.append(Trouble(backend, began, now() + SETTLES_WITHIN_S))
        time.sleep(SETTLES_WITHIN_S)
    site.knob("load", 0)
    seen = None
    while seen != (seen := site.records()):
        time.sleep(4)
    site.reap()
    findings += [f"{name} has ended by itself" for _, name, _ in site.deaths]
    listed = site.listed()
    site.kill(list(site.procs))
    return troubles, listed, findings


def read(path: Path) -> np.ndarray:
    return np.fromfile(path, RECORD, count=np.fromfile(path, RECORD, count=1)["id"][0], offset=RECORD.itemsize)


def messages_in(records: np.ndarray, kind: int) -> list[tuple[int, Message]]:
    chosen = np.sort(records[records["type"] == kind], order="time")
    columns = (chosen[name].tolist() for name in ("id", "time", "conn", "len", "hash", "stream"))
    return [
        (id_, Message(at / 1e9, conn, (size, hash_), stream)) for id_, at, conn, size, hash_, stream in zip(*columns)
    ]


class Judge:
    def __init__(self, troubles: list[Trouble]) -> None:
        self.troubles, self.worst_s = troubles, 0.0
        self.findings: collections.Counter[str] = collections.Counter()
        self.pairings: set[tuple[int, int]] = set()  # a peer's association, and a backend's

    def follow(self, way: str, sent: dict[int, Message], arrivals: list[tuple[int, Message]]) -> dict[int, Message]:
        """Returns those that have not arrived. The order counts across a move too."""
        missing, latest = dict(sent), {}
        for id_, arrival in arrivals:
            if id_ not in missing:
                self.findings[f"{way}: a message has come twice, or was never sent"] += 1
                continue
            send = missing.pop(id_)
            if (send.content, send.stream) != (arrival.content, arrival.stream):
                self.findings[f"{way}: a message has changed"] += 1
            peer, leg = (send.conn, arrival.conn) if way == "inbound" else (arrival.conn, send.conn)
            self.pairings.add((peer, leg))
            order = (send.conn, id_ >> 32, send.stream)
            if not send.stream & UNORDERED and latest.get(order, 0) > id_:
                self.findings[f"{way}: a message is out of order"] += 1
            latest[order] = id_
            self.time(way, peer, send.time, arrival.time)
        return missing

    def time(self, way: str, peer: int, sent_at: float, arrived_at: float) -> None:
        """Only the peers of a backend in trouble may wait."""
        if arrived_at - sent_at <= self.worst_s:
            return
        for backend, began, ended in self.troubles:
            has_had_it = any(one == peer and leg >> 16 == backend for one, leg in self.pairings)
            if has_had_it and began <= arrived_at and sent_at <= ended:
                return
        self.worst_s = arrived_at - sent_at
        if self.worst_s > PROMISED_STALL_S:
            self.findings[f"{way}: a message has stalled"] += 1


def is_confirmed(id_: int, wire: np.ndarray) -> bool:
    beginnings = wire[wire["id"] == id_]
    for first in beginnings[(beginnings["type"] == WIRE_DATA) & (beginnings["flags"] & FROM_GATEWAY == 0)][:1]:
        later = wire[(wire["conn"] == first["conn"]) & (wire["time"] >= first["time"])]
        ahead = (later["aux"] - first["aux"]).astype(np.int32)  # in TSNs
        is_near, flags = (ahead >= 0) & (ahead < 1 << 20), later["flags"]
        ends = ahead[is_near & (later["type"] == WIRE_DATA) & (flags & (FROM_GATEWAY | LAST) == LAST)]
        confirmed = ahead[is_near & (later["type"] == WIRE_ACK) & (flags & FROM_GATEWAY != 0)]
        return len(ends) > 0 and len(confirmed) > 0 and bool(confirmed.max() >= ends.min())
    return False


def without_unlogged(arrivals: list[tuple[int, Message]], sent: dict[int, Message]) -> list[tuple[int, Message]]:
    """A backend logs a message after it has sent it, so one that is killed may have sent one more, once."""
    last_ids = {id_ >> 32: id_ for id_ in sorted(sent)}
    last_lives = {life >> 8: life for life in last_ids}.values()
    next_ids = {id_ + 1 + (id_ % 256 == 0) for life, id_ in last_ids.items() if life not in last_lives}  # as in peer.cc
    times = collections.Counter(id_ for id_, _ in arrivals if id_ in next_ids)
    return [(id_, arrival) for id_, arrival in arrivals if times[id_] != 1]


def judge(folder: Path, troubles: list[Trouble], listed: set[int]) -> list[str]:
    peers = np.concatenate([read(path) for path in folder.glob("peer*.rec")])
    backends = np.concatenate([read(path) for path in folder.glob("backend*.rec")])
    verdict = Judge(troubles)
    inbound, outbound = dict(messages_in(peers, SEND)), dict(messages_in(backends, SEND))
    unread = verdict.follow("inbound", inbound, messages_in(backends, RECEIVE))
    unsent = verdict.follow("outbound", outbound, without_unlogged(messages_in(peers, RECEIVE), outbound))
    findings = verdict.findings
    findings["inbound: a message is neither read nor listed"] = len(unread.keys() - listed)
    # A backend that dies takes with it what the pair has not confirmed.
    last_lives, wire = {id_ >> 40: id_ >> 32 for id_ in sorted(outbound)}, read(folder / "wire.rec")
    findings["outbound: a message is lost"] = sum(
        id_ >> 32 == last_lives[id_ >> 40] or is_confirmed(id_, wire) for id_ in unsent.keys() - listed
    )
    opened = collections.Counter(peers["conn"][peers["type"] == OPENING].tolist())
    findings["a peer has had its ASP Up answered twice"] = sum(count > 1 for count in opened.values())
    findings["a peer's association has ended"] = sum(each in opened for each in peers["conn"][peers["type"] == DOWN])
    first_trouble_ns = troubles[0].began * 1e9
    ended_early = backends["conn"][(backends["type"] == DOWN) & (backends["time"] < first_trouble_ns)]
    findings["a backend's association has ended"] = len(set(ended_early) & {leg for _, leg in verdict.pairings})
    ports = {(peer, leg & 0xFFFF) for peer, leg in verdict.pairings}
    findings["a source port is shared, or has changed"] = 2 * len(ports) - sum(len(set(each)) for each in zip(*ports))
    moves = len(verdict.pairings) - len(ports)
    findings["no peer has moved"] = not moves
    carried = f"{len(inbound)} messages in and {len(outbound)} out"
    print(f"{carried}; {moves} moves; {len(unread)} unread of {len(listed)} listed")
    print(f"the worst stall beside a healthy backend was {verdict.worst_s:.3f} s")
    return [f"{what} ({count})" for what, count in findings.items() if count]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("product", type=os.path.abspath, help="a checkout, with build/bin")
    parser.add_argument("out", type=os.path.abspath, help="where the programs and one folder for each run go")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=len(TROUBLES), help="of each of the two kinds of fault")
    parser.add_argument("--rate", type=int, default=4000, help="messages a second, each way")
    parser.add_argument("--transport", choices=["udp", "ip"], default="udp")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_intermixed_args()
    folder, tools = Path(options.out, f"proxy-{options.seed}"), f"{options.out}/bin"
    if not options.inside:
        subprocess.run(["make", "-s", "-C", HERE, f"BIN={tools}", f"{tools}/peer", f"{tools}/capture"], check=True)
        folder.mkdir()  # never over an earlier result
        apart = ["unshare", "--pid", "--mount", "--net", "--fork", "--kill-child", "--mount-proc"]
        status = subprocess.run([*apart, sys.executable, *sys.argv, "--inside"]).returncode
        if status == 0:
            for path in folder.glob("*.rec"):
                path.unlink()
        shutil.rmtree(folder / "state-arbiter", ignore_errors=True)
        return status
    os.chdir(folder)
    scenario = Scenario([], peers=4, associations=120, churners=0, rate=options.rate, transport=options.transport)
    site = ProxiedSite(scenario, {"new": options.product}, tools, str(folder), options.seed)
    troubles, listed, findings = play(site, random.Random(options.seed), options.rounds)
    findings += judge(folder, troubles, listed)
    print("\n".join(findings) or "passed")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main())
