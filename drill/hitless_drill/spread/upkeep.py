"""What an operator does on a gateway's machine during a run: ask for the verdict, and upgrade by the manual."""

import asyncio
import json
import time
import urllib.request
from pathlib import Path
from typing import Any

from ..site.program import Program
from ..waiting import sleep_until


async def verdict(address: str, port: int) -> str | None:
    """None if the gateway does not answer."""

    def ask() -> str:
        with urllib.request.urlopen(f"http://{address}:{port}/status", timeout=1) as answer:
            return str(json.load(answer)["verdict"])

    try:
        return await asyncio.to_thread(ask)
    except OSError:
        return None


async def roll(machine: str, gateway: Program, hitless: Path, file: Path, notes: Any, at_ns: float) -> None:
    """The steps of docs/start/deployment.md. Like an operator, it stops at the first that fails."""

    async def succeeds(step: str) -> bool:
        pipes: dict[str, Any] = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.STDOUT}
        command = await asyncio.create_subprocess_exec(hitless, step, "--config", file, **pipes)
        output, _ = await command.communicate()
        if command.returncode:
            notes.add(failure=f"`hitless {step}` failed on {machine}: {output.decode().strip()}")
        return not command.returncode

    await sleep_until(at_ns)
    drained_ns = time.time_ns()
    if not (await succeeds("check") and await succeeds("drain")):
        return
    stopped_ns = time.time_ns()
    await gateway.stop()
    gateway.command[0] = str(hitless)
    gateway.start()
    notes.add(fault={"do": "switchover", "target": None, "host": None, "begin_ns": drained_ns, "end_ns": stopped_ns})
    restart = {"do": "kill", "target": "standby", "host": machine, "begin_ns": stopped_ns, "end_ns": time.time_ns()}
    notes.add(fault=restart)
    await succeeds("wait")
