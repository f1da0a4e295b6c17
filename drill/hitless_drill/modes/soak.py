"""The soak: faults drawn at random, one after the other, on the same associations."""

import dataclasses
import random
import statistics
import time

from ..workload.workload import MACHINE_ROLES, ONE_WAYS, Fault

_SPARING = [
    Fault(do="switchover"),
    Fault(do="cut-link"),
    Fault(do="cut-link", one_way="to-standby"),
    Fault(do="cut-link", one_way="to-primary"),
    *(Fault(do=do, target=role) for do in ("pause", "isolate", "cut-peers") for role in ("primary", "standby")),
    *(Fault(do=do, target=role) for do in ("deaf", "mute", "cut-management") for role in MACHINE_ROLES),
    *(Fault(do="cut-peers", target=role, one_way=way) for role in MACHINE_ROLES for way in ONE_WAYS["cut-peers"]),
    Fault(do="pause", target="primary"),
    Fault(do="cut-arbiter", target="primary"),
    Fault(do="power-off", target="arbiter"),
]
_DEADLY = [
    Fault(do=do, target=role) for do in ("kill", "power-off", "wipe") for role in ("primary", "primary", "standby")
]

_FAULT_S = (0.02, 1.0)  # Some too short to be noticed, most long enough for a takeover.
_CALM_S = (1.4, 2.0)  # The peers find a path that has come back with their next heartbeat, after 1 s and an RTO.
_LAST_CALM_NS = 4e9
_GROWTH_ALLOWED = 0.1
_GROWTH_ALLOWED_MB = 8
_SAMPLES_NEEDED = 20


async def play(drill):
    """A process that is killed every few seconds cannot show a leak, so the second half spares the processes."""
    subject, draws = drill.subject, random.Random(drill.setting.workload.seed)
    half_time_ns = (drill.origin_ns + drill.load_end_ns) / 2
    resident_mb = {name: [] for name in subject.servers}
    while time.time_ns() < drill.load_end_ns - _LAST_CALM_NS:
        if not await subject.calm(draws.uniform(*_CALM_S)):
            break
        sparing = time.time_ns() > half_time_ns
        if sparing:
            for name, server in subject.servers.items():
                resident_mb[name].append(server.measure())
        fault = draws.choice(_SPARING if sparing else _SPARING + 2 * _DEADLY)
        for_s = None if fault.do == "switchover" else draws.uniform(*_FAULT_S)
        await drill.injector.strike([dataclasses.replace(fault, for_s=for_s)])
    drill.setting.note(f"The soak struck {len(drill.injector.blows)} faults.")
    for name, samples in resident_mb.items():
        sentence, grew = judge_growth(name, samples)
        if grew:
            subject.failures.append(sentence)
        else:
            drill.setting.note(sentence)


def judge_growth(machine, samples_mb):
    """Compares the last quarter of the samples with the second. The first is for buffers to reach their size."""
    if len(samples_mb) < _SAMPLES_NEEDED:
        return f"The soak was too short to judge the growth of memory on {machine}.", False
    quarter = len(samples_mb) // 4
    early, late = statistics.median(samples_mb[quarter : 2 * quarter]), statistics.median(samples_mb[-quarter:])
    sentence = f"The gateway on {machine} went from {early:.1f} MB to {late:.1f} MB over {2 * quarter} faults."
    return sentence, late > early * (1 + _GROWTH_ALLOWED) + _GROWTH_ALLOWED_MB
