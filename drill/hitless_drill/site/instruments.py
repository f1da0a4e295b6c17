"""The programs that run in the switch: the capture and the wires."""

import math

from .program import Program


class Instrument(Program):
    """Prints `ready` when it is."""

    talks = True
    ready = False

    def on_line(self, line):
        self.ready |= line == "ready"


class Capture(Instrument):
    FILE = "capture.bin"

    def __init__(self, setting, machines, vantage):
        """`machines` pairs each machine with every port, or address, by which it is known from that vantage."""
        command = [setting.tool("hitless-capture"), "--out", setting.path(self.FILE), *vantage, *setting.rogue_option]
        for name, mark in machines:
            command += ["--machine", f"{name}={mark}"]
        command += ["--ring-mib", _ring_mebibytes(setting.workload.traffic)]
        if setting.pcap:
            command += ["--pcap", setting.pcap]
        super().__init__("capture", command, setting.log("capture"))


def _ring_mebibytes(traffic):
    """Room for some seconds of traffic. The ring is locked memory, which counts when there are 300 of them."""
    mean_size = sum(size * weight for size, weight in traffic.sizes) / sum(weight for _, weight in traffic.sizes)
    return min(512, 16 + round(8 * _peak_per_s(traffic) * (mean_size + 300) / 2**20))


def _wire_threads(traffic):
    """For each direction. A frame costs its thread the receiver's wake-up too, which is 20 µs on a slow machine."""
    return min(12, 1 + int(_peak_per_s(traffic) // 15_000))


def _peak_per_s(traffic):
    peak = math.prod(max(1, times) for _, _, times in traffic.bursts)
    return (traffic.inbound_per_s + traffic.outbound_per_s) * peak


class Wire(Instrument):
    def __init__(self, setting, network, ends, **conditions):
        command = [setting.tool("hitless-wire"), *ends, "--seed", setting.workload.seed]
        command += ["--threads", _wire_threads(setting.workload.traffic)]
        for name, value in conditions.items():
            command += ["--" + name.replace("_", "-"), value]
        super().__init__(f"wire of the {network} network", command, setting.log(f"wire-{network}"))
        self._setting = setting
        self.lateness = {"p99_late_ns": 0, "spells": []}  # Known once it has stopped.

    def on_line(self, line):
        super().on_line(line)
        match line.split():
            case ["p99", late_ns]:
                self.lateness["p99_late_ns"] = int(late_ns)
            case ["late", at_ns, late_ns]:
                self.lateness["spells"].append({"at_ns": int(at_ns), "late_ns": int(late_ns)})
            case ["overflows", count] if count != "0":
                self._setting.note(f"The {self.name} fell behind and lost {count} frames more than it was asked to.")

    def ask_to_stop(self):
        self.tell("quit")
