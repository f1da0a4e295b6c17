"""--upgrade-from: a rolling upgrade under load, and the way back. Each build follows the other, and leads it."""

import time

from ..workload.workload import Fault

_RESTART_STANDBY = Fault(do="kill", target="standby", for_s=0.1)
_ROLL = (_RESTART_STANDBY, Fault(do="switchover"), _RESTART_STANDBY)
_CALM_S = 2  # For the peers to find the path that has come back.


async def play(drill):
    pair = drill.subject
    for build in (drill.setting.hitless(), drill.setting.hitless(old=True)):
        for step in _ROLL:
            if not await pair.calm(_CALM_S):
                return
            if step is _RESTART_STANDBY:
                standby = pair.holder("standby").name
                pair.servers[standby].command[0] = str(build)
                pair.announce(f"{standby} changes to {build}", time.time_ns())
            await drill.injector.strike([step])
    if await pair.calm(_CALM_S) and time.time_ns() > drill.load_end_ns:
        pair.failures.append("The load ended before the upgrade did: the workload must be longer.")
