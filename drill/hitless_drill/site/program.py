"""A program on a host: the same command, started again after each death, with one log for all its lives."""

import asyncio
import contextlib
import os
import signal
import subprocess
from pathlib import Path

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Program:
    """Subclasses that set `talks` have a pipe each way: `tell` writes a line, and `on_line` is given each answer."""

    talks = False

    def __init__(self, name, command, log):
        self.name = name
        self.command = [str(word) for word in command]
        self.log = log
        self.lives = 0
        self.crashes = []  # A sentence for each exit that the drill did not cause.
        self.peak_rss_mb = 0.0
        self._process = None
        self._exited = None
        self._earlier_cpu_s = 0.0
        self._cpu_s = 0.0

    @property
    def running(self):
        return self._process is not None

    def start(self):
        """Starts it in the calling thread's network namespace."""
        with open(self.log, "ab") as log:
            process = subprocess.Popen(
                self.command,
                stdin=subprocess.PIPE if self.talks else subprocess.DEVNULL,
                stdout=subprocess.PIPE if self.talks else log,
                stderr=log,
                bufsize=0,
                start_new_session=True,
            )
        self._process = process
        self.lives += 1
        self._earlier_cpu_s, self._cpu_s = self.cpu_s, 0.0
        self._exited = asyncio.ensure_future(self._attend(process))

    def on_line(self, line):
        raise NotImplementedError

    def tell(self, line):
        if self.running:
            with contextlib.suppress(BrokenPipeError):  # Its death is reported by _attend.
                self._process.stdin.write(f"{line}\n".encode())

    def signal(self, number):
        if self.running:
            os.killpg(self._process.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self._process = None

    async def stop(self, timeout_s=10):
        """Ends it in order, or by force if that takes too long."""
        process = self._process
        if process:
            self.signal(signal.SIGCONT)
            self.ask_to_stop()
            self._process = None
            await asyncio.wait([self._exited], timeout=timeout_s)
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
        await self.exited()

    def ask_to_stop(self):
        self.signal(signal.SIGTERM)

    async def exited(self):
        if self._exited:
            await asyncio.shield(self._exited)

    @property
    def cpu_s(self):
        """Of all its lives, up to the last call of `measure`."""
        return self._earlier_cpu_s + self._cpu_s

    def measure(self):
        """Reads the kernel's accounts of the process, and returns its resident megabytes, or None if it is dead."""
        if not self.running:
            return None
        folder = Path(f"/proc/{self._process.pid}")
        times = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
        self._cpu_s = sum(map(int, times)) / _TICKS_PER_S
        status = dict(line.split(":", 1) for line in (folder / "status").read_text().splitlines())
        if "VmHWM" not in status:
            return None
        resident, peak = (int(status[name].split()[0]) / 1024 for name in ("VmRSS", "VmHWM"))
        self.peak_rss_mb = max(self.peak_rss_mb, peak)
        return resident

    def last_words(self):
        lines = self.log.read_text(errors="replace").strip().splitlines()
        return " | ".join(line.strip()[:300] for line in lines[-3:]) or "nothing"

    async def _attend(self, process):
        if self.talks:
            async for line in await lines_from(process.stdout):
                self.on_line(line.decode(errors="replace").strip())
        await _until_dead(process.pid)
        status = process.wait()
        if self._process is process:
            self._process = None
            how = f"by {signal.Signals(-status).name}" if status < 0 else f"with status {status}"
            self.crashes.append(f"The {self.name} ended {how}, unasked. It last logged: {self.last_words()}")


async def lines_from(pipe):
    reader = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), pipe)
    return reader


async def _until_dead(pid):
    loop = asyncio.get_running_loop()
    dead = asyncio.Event()
    descriptor = os.pidfd_open(pid)
    loop.add_reader(descriptor, dead.set)
    try:
        await dead.wait()
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
