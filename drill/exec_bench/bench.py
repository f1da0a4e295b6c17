"""Measures a program under `hitless exec`, as twins on a protected pair.

It needs root, and runs in namespaces of its own. A step is one of
    window:N            the rate with so many messages in flight
    rate:RATE           latency and CPU at that rate
    kill:RATE:TIMES     SIGKILL to the program at work, so many times under that load
    power:RATE:TIMES    its machine's ports go down, and its gateway, sidecar and program are killed
    restart:RATE:TIMES  planned restarts
    away:RATE:SECONDS   neither twin runs for so long, and then one takes up the backlog
    retained            every message so far must be among the retained reads, as it is if no program has lived for 60 s

Each prints a line of JSON. The exit status is 1 if a message was lost unlisted, repeated unmarked or entered twice,
or if osmo-stp had one reordered or set aside.
"""

import argparse
import itertools
import json
import os
import random
import select
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from pair import HOSTS, Pair, child_of, shell, until

Result = dict[str, Any]
LEDGER_PORT = 7001
CONTRACTS = {program: ["--finished-by", "rest"] for program in ("echo", "ngap")}
CONTRACTS |= {program: ["--finished-by", "answer"] for program in ("m3ua", "guide", "diameter")}
# It acknowledges each line once that is in the file.
LEDGER_SERVER = f"""
import os, socketserver, sys
class Entries(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            os.write(ledger, line)
            self.wfile.write(b".")
ledger = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
socketserver.ThreadingTCPServer(("127.0.0.1", {LEDGER_PORT}), Entries).serve_forever()
"""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin", type=lambda text: Path(text).resolve(), help="the folder of the built programs")
    parser.add_argument(
        "program",
        choices=["echo", "m3ua", "guide", "diameter", "ngap"],
        help="ours, osmo-stp, osmo-stp with Debian's own file, freeDiameterd, or ours in Go",
    )
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--links", type=int, default=60, help="associations")
    parser.add_argument("--group", type=int, default=1, help="ASPs that share the load of an AS")
    parser.add_argument("--uneven", action="store_true", help="half of the messages go to a twentieth of the links")
    parser.add_argument("--ledger", choices=["write", "stdio", "tcp", "mapping"], help="how the echo enters a message")
    parser.add_argument("--threads", action="store_true", help="the echo has one for each association")
    parser.add_argument("--disk", type=Path, default=Path("/var/tmp"), help="where the WALs go")
    parser.add_argument("--room", help="gives each gateway a file system of that size in memory, as 2G")
    parser.add_argument("--sidecar", type=Path, help="another hitless-exec, to compare with")
    parser.add_argument("--option", action="append", default=[], help="for hitless exec, as --option=--cold-standby")
    parser.add_argument("--no-contract", action="store_true", help="declare none, as for a sidecar of 2.0.1")
    parser.add_argument("--seconds", type=float, default=3, help="of a measurement")
    parser.add_argument("--between", type=float, default=0.3, help="seconds from a recovery to the next fault")
    parser.add_argument("--patience", type=float, default=10, help="a silence after which the rest counts as lost")
    parser.add_argument("--logs", type=Path, help="where to keep the logs")
    return parser.parse_intermixed_args()


def stp_command(folder: Path, links: int, group: int) -> list[object]:
    lines = ["log stderr", " logging filter all 1", " logging color 0", " logging level set-all notice"]
    lines += ["line vty", " no login", "cs7 instance 0"]
    for asp in range(links):
        lines += [f" asp p{asp} {10000 + asp} 2905 m3ua", "  remote-ip 192.0.2.10"]
    codes = {server: f"{server >> 11}.{server >> 3 & 255}.{server & 7}" for server in range(1, links // group + 1)}
    for server, code in codes.items():
        lines += [f" as s{server} m3ua", *(f"  asp p{server * group - 1 - asp}" for asp in range(group))]
        lines += ["  traffic-mode loadshare"] * (group > 1) + [f"  routing-key {server} {code}"]
    lines += [" route-table system", *(f"  update route {code} 7.255.7 linkset s{n}" for n, code in codes.items())]
    (folder / "stp.cfg").write_text("\n".join([*lines, " listen m3ua 2905", ""]))
    return ["osmo-stp", "-c", folder / "stp.cfg"]


def diameter_command(folder: Path) -> list[object]:
    shell(
        f"cd {folder}; openssl genpkey -genparam -algorithm DH -pkeyopt group:ffdhe2048 -out dh.pem; openssl req -x509"
        " -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout r.key -out r.pem -subj /CN=relay.relay 2>/dev/null"
    )
    (folder / "acl.conf").write_text("ALLOW_IPSEC *.client\nALLOW_IPSEC *.server\n")
    (folder / "fd.conf").write_text(
        'Identity = "relay.relay"; Realm = "relay"; Port = 3868; SecPort = 0; No_TCP; No_IPv6;\n'
        f'TLS_Cred = "{folder}/r.pem", "{folder}/r.key"; TLS_CA = "{folder}/r.pem"; TLS_DH_File = "{folder}/dh.pem";\n'
        f'ListenOn = "192.0.2.1"; LoadExtension = "acl_wl.fdx" : "{folder}/acl.conf";\n'
    )
    return ["freeDiameterd", "-c", folder / "fd.conf"]


def ngap_command(folder: Path) -> list[object]:
    here = Path(__file__).resolve().parent
    shutil.copytree(here / "amf", folder / "amf")
    shell(f"cd {folder}/amf; export CGO_ENABLED=0; go run {here}/../../exec/go/replace.go >/dev/null; go build")
    return [folder / "amf/amf", 38412]


def cpu_seconds(process: int) -> float:
    return time.clock_gettime(~process << 3 | 2)  # clock_getcpuclockid


class Bench:
    def __init__(self, options: argparse.Namespace, pair: Pair) -> None:
        self.options, self.pair, self.ledger = options, pair, pair.folder / "ledger"
        self.listed_before = self.sent = 0
        port, pair.program = self.choose_program()
        pair.start_twin("a")
        pair.owner()
        pair.start_twin("b")
        load = [options.bin / "hitless-exec-load", pair.folder / "far/application.sock", "192.0.2.1", port]
        load += [options.program, "--links", options.links, "--group", options.group] + ["--uneven"] * options.uneven
        self.load = pair.start("far", "load", load, piped=True)
        self.hear()

    def choose_program(self) -> tuple[int, list[object]]:
        if self.options.program == "m3ua":
            return 2905, stp_command(self.pair.folder, self.options.links, self.options.group)
        if self.options.program == "guide":
            return 2905, ["osmo-stp", "-c", "/etc/osmocom/osmo-stp.cfg"]
        if self.options.program == "diameter":
            return 3868, diameter_command(self.pair.folder)
        if self.options.program == "ngap":
            return 38412, ngap_command(self.pair.folder)
        command: list[object] = [self.options.bin / "hitless-exec-echo", "threads" if self.options.threads else "epoll"]
        if self.options.ledger == "tcp":
            for host in HOSTS:
                self.pair.start(host, "ledger", [sys.executable, "-c", LEDGER_SERVER, self.ledger])
            time.sleep(0.5)
        if self.options.ledger:
            command += [self.options.ledger, LEDGER_PORT if self.options.ledger == "tcp" else self.ledger]
        return 7000, command

    def tell(self, line: str) -> None:
        assert self.load.stdin
        self.load.stdin.write(line.encode() + b"\n")

    def hear(self) -> bytes:
        assert self.load.stdout
        if not select.select([self.load.stdout], [], [], 300)[0]:
            raise TimeoutError("the peers are silent")
        return bytes(self.load.stdout.readline())

    def processes_at_work(self) -> dict[str, int]:
        sidecar = self.pair.twins[self.pair.owner()].pid
        if self.options.program != "ngap":
            return {"program": child_of(sidecar), "sidecar": sidecar}
        return {"program": child_of(child_of(sidecar)), "agent": child_of(sidecar), "sidecar": sidecar}

    def measure(self, rate: int, window: int) -> Result:
        processes = self.processes_at_work()
        self.tell(f"run {rate} {window} {self.options.seconds} {self.options.patience}")
        time.sleep(0.5)
        began, before = time.monotonic(), {name: cpu_seconds(pid) for name, pid in processes.items()}
        time.sleep(self.options.seconds - 0.6)
        shares = {
            name: (cpu_seconds(pid) - before[name]) / (time.monotonic() - began) for name, pid in processes.items()
        }
        result: Result = json.loads(self.hear())
        return result | {f"{name}_us": round(1e6 * used / max(result["per_s"], 1), 1) for name, used in shares.items()}

    def strike_once(self, fault: str) -> float:
        """Returns the time until the successor is given data."""
        pair, host = self.pair, self.pair.owner()
        began = time.monotonic()
        if fault == "power":
            pair.cut_power(host)
        elif fault == "kill":
            os.kill(self.processes_at_work()["program"], signal.SIGKILL)
        else:
            pair.twins[host].terminate()
        other = next(each for each in HOSTS if each != host)
        until(lambda: "Data has waited" in pair.said(other), "a succession")
        succession = time.monotonic() - began
        pair.twins[host].wait()
        if fault == "power":
            pair.restore_power(host)
        pair.start_twin(host)
        return succession

    def strike(self, fault: str, rate: int, times: int) -> Result:
        self.tell(f"run {rate} 0 1e6 {self.options.patience}")
        successions, listed = [], []
        for _ in range(times):
            time.sleep(self.options.between * random.uniform(1, 1.5))
            listed.append(self.pair.count_listed())
            successions.append(round(1e3 * self.strike_once(fault)))
        time.sleep(self.options.between)
        self.tell("stop")
        result: Result = json.loads(self.hear())
        listed.append(self.pair.count_listed())
        result["most_set_aside"] = max(after - before for before, after in itertools.pairwise(listed))
        return result | {"succession_p50_ms": sorted(successions)[times // 2], "succession_max_ms": max(successions)}

    def stay_away(self, rate: int, seconds: int) -> Result:
        self.tell(f"run {rate} 0 {seconds + 1} {self.options.patience}")
        time.sleep(1)
        owner = self.pair.owner()
        for host in sorted(HOSTS, key=lambda each: each == owner):
            self.pair.twins[host].terminate()
            self.pair.twins[host].wait()
        time.sleep(seconds)
        for host in HOSTS:
            self.pair.start_twin(host)
        result: Result = json.loads(self.hear())
        return result | {"succession_ms": result["gap_ms"] - 1000 * seconds}

    def number_in(self, payload: bytes) -> int:
        number_at = 16 if self.options.program == "diameter" else 100
        return int.from_bytes(payload[number_at : number_at + 4], "big")

    def are_all_retained(self) -> bool:
        is_retained = bytearray(self.sent)
        for payload in self.pair.export("--retained"):
            is_retained[self.number_in(payload)] = True
        print(json.dumps({"step": "retained", "sent": self.sent, "missing": is_retained.count(False)}), flush=True)
        return all(is_retained)

    def run(self, step: str) -> bool:
        if step == "retained":
            return self.are_all_retained()
        kind, *words = step.split(":")
        numbers = [int(word) for word in words]
        if kind in ("window", "rate"):
            result = self.measure(0, numbers[0]) if kind == "window" else self.measure(numbers[0], 0)
        elif kind == "away":
            result = self.stay_away(numbers[0], numbers[1])
        else:
            result = self.strike(kind, numbers[0], numbers[1])
        self.sent += result["sent"]
        listed = [self.number_in(payload) for payload in self.pair.export()]
        missing = set(result.pop("missing"))
        result |= {"unanswered": len(missing), "lost": len(missing - set(listed))}
        result["set_aside"], self.listed_before = len(listed) - self.listed_before, len(listed)
        if self.options.ledger:
            entries = self.ledger.read_text().split()
            result["entered_twice"] = len(entries) - len(set(entries))
        print(json.dumps({"step": step} | result), flush=True)
        faults = ["lost", "repeated", "rejected", "ends", "entered_twice"]
        faults += ["reordered", "set_aside"] * (self.options.program in ("m3ua", "guide"))
        return not any(result.get(fault) for fault in faults)


def main() -> int:
    options = parse()
    if os.getpid() != 1:
        isolation = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *isolation, sys.executable, "-B", *sys.argv])
    with tempfile.TemporaryDirectory(dir=options.disk) as disk:
        sidecar = [options.sidecar or options.bin / "hitless-exec", *options.option]
        if not options.no_contract:
            sidecar += CONTRACTS[options.program]
        sidecar += ["--on-succession", "keep"] * (options.program == "ngap" and not options.sidecar)  # It has no UEs.
        if options.room:
            shell("; ".join(f"mount -m -t tmpfs -o size={options.room} state {disk}/{host}" for host in HOSTS))
        pair = Pair(options.bin / "hitless", sidecar, Path(disk))
        try:
            bench = Bench(options, pair)
            return 0 if all([bench.run(step) for step in options.steps]) else 1
        finally:
            pair.stop()
            if options.room:
                shell("; ".join(f"umount --lazy {disk}/{host}" for host in HOSTS))
            if options.logs:
                options.logs.mkdir(parents=True, exist_ok=True)
                for log in pair.folder.glob("*.log"):
                    shutil.copy(log, options.logs)


if __name__ == "__main__":
    sys.exit(main())
