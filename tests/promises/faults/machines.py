"""Faults of a machine: its processes, its power, its clock and its disk."""

import contextlib
import ctypes
import os
import resource
import shutil
import signal
import subprocess
from pathlib import Path
from time import sleep

from .wal_copies import has_hole


def files_of(folder: Path) -> dict[tuple[Path, int], bool]:
    """Whether each file may be written, by its name and inode."""
    files = {}
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                is_writable = os.access(path, os.W_OK)
                files[path, path.stat().st_ino] = is_writable
    return files


def set_immutable(folder: Path, immutable: bool) -> None:
    """The exit status of chattr says nothing, since a file may go meanwhile. So each file that has stayed is tried."""
    before = files_of(folder)
    flag = "+i" if immutable else "-i"
    subprocess.run(["find", f"{folder}/", "-type", "f", "-exec", "chattr", "-f", flag, "{}", "+"])
    missed = [file for file, is_writable in files_of(folder).items() if file in before and is_writable == immutable]
    assert not missed, f"chattr has not worked on {missed}"


class Machines:
    def kill(self, node, state="keep", length="0.05-1.5"):
        site, old = self.site, f"{self.site.dir}/old-{node}"
        site.kill([node])
        if state == "empty":
            site.replace_state(node)
        if state == "old" and os.path.exists(old):
            self.restore(node)
        self.lasts(length)
        site.start(node)
        self.keep_old_state(site.mate(node))

    def keep_old_state(self, node):
        """Copies the WAL of a node that is alone, for a later restart with an old state_dir."""
        old = f"{self.site.dir}/old-{node}"
        if self.rng.random() < 0.3:
            shutil.rmtree(old, ignore_errors=True)
            try:
                shutil.copytree(self.site.state(node), old)
            except OSError:
                pass  # a file went away meanwhile, which only makes the copy worse

    def terminate(self, node):
        self.site.kill([node], signal.SIGTERM)
        self.lasts("0.05-1")
        self.site.start(node)

    def off(self, *nodes):
        """A power cut, of all these machines in one instant. What their disks had not synced is lost."""
        ports = [port for node in nodes for port in self.ports(node, "all")]
        self.site.cut(ports, ports)
        for node in nodes:
            self.site.freeze_disk(node, False)
        self.site.kill([name for node in nodes for name in self.site.machine(node) if name in self.site.procs])
        for node in nodes:
            self.site.break_disk(node)

    def on(self, node, state="keep"):
        ports = self.ports(node, "all")
        self.site.rebuild_host(node)
        self.site.remount(node)
        if node not in self.filled:
            self.disk(node, "emptied")  # again, if the power cut has undone that
        if state == "old":
            self.restore(node)
        elif state != "keep":
            self.site.replace_state(node)
        self.site.cut(ports, ports, "delete")
        for name in self.site.machine(node):
            self.site.start(name)

    def power(self, node, length="0.2-1.5"):
        self.off(node)
        self.lasts(length)
        self.on(node)

    def pause(self, node, length="0.015-0.3"):
        names = self.site.machine(node) if node in self.site.boots else [node]
        self.site.send(names, signal.SIGSTOP)
        self.lasts(length)
        self.site.send(names, signal.SIGCONT)

    def freeze(self, node, length="0.015-1.5"):
        """A paused virtual machine: unlike under SIGSTOP, its kernel answers nothing either."""
        ports = self.ports(node, "all")
        self.site.cut(ports, ports)
        self.site.send(self.site.machine(node), signal.SIGSTOP)
        self.lasts(length)
        self.site.cut(ports, ports, "delete")
        self.site.send(self.site.machine(node), signal.SIGCONT)

    def flap(self, node):
        for _ in range(self.rng.randint(5, 15)):
            self.pause(node, "0.01-0.12")
            sleep(self.draw("runs", 0.002, 0.2))

    def stutter(self, node):
        """A rationed virtual machine: it runs for 4 ms between pauses that grow, for 8 s."""
        for pause_ms in (10, 13, 16, 20, 24, 30, 40, 55):
            for _ in range(1000 // (pause_ms + 4)):
                self.site.send(self.site.machine(node), signal.SIGSTOP)
                sleep(pause_ms / 1000)
                self.site.send(self.site.machine(node), signal.SIGCONT)
                sleep(0.004)

    def kill_arbiter(self, state="keep"):
        self.site.kill(["arbiter"])
        if state == "empty":
            self.site.replace_state("arbiter")
        self.lasts("0.1-2.5")
        self.site.start("arbiter")
        sleep(1.5)  # it is polled once a second, so the status may not have noticed

    def step_clock(self, node, *then):
        self.entry["clock"] = self.rng.choice([-86400, -3600, -90, -2, 0, 2, 90, 3600, 86400])
        self.site.knob(f"clock_{node}", self.entry["clock"])
        self.lasts("0.3-1")
        self.then(*then)

    def crash(self, *names):
        self.site.kill(list(names))

    def term(self, *names):
        self.site.kill(list(names), signal.SIGTERM)

    def ask(self, name):
        """SIGTERM, without waiting. `gone` waits."""
        self.asked[name] = self.site.procs.pop(name)
        self.asked[name].terminate()

    def gone(self):
        while self.asked:
            name, process = self.asked.popitem()
            if process.wait():
                self.wrong(f"{name}_stopped_with_{process.returncode}")

    def start(self, *names):
        for name in names:
            self.site.start(name)

    def stop(self, node):
        self.site.send(self.site.machine(node) if node in self.site.boots else [node], signal.SIGSTOP)

    def cont(self, node):
        self.site.send(self.site.machine(node) if node in self.site.boots else [node], signal.SIGCONT)

    def save(self, name):
        """A backup of the state_dir, for `on NODE old` or `restore`."""
        shutil.rmtree(f"{self.site.dir}/old-{name}", ignore_errors=True)
        subprocess.run(["cp", "-a", self.site.state(name), f"{self.site.dir}/old-{name}"], stderr=subprocess.DEVNULL)

    def restore(self, name):
        old = f"{self.site.dir}/old-{name}"
        self.site.replace_state(name, old)
        if has_hole(Path(old)):
            self.entry["copy_has_hole"] = True

    def disk(self, node, how):
        """frozen and thawed; full and emptied; or broken, which only a power cut mends."""
        site, filler = self.site, f"{self.site.dir}/disk-{node}/filler"
        if how in ("full", "emptied") and site.s.full_disk_refuses:
            set_immutable(Path(site.state(node)), how == "full")
        if how == "full":
            self.filled.add(node)
            with open(filler, "ab") as f:
                for size in (1 << 26, 1 << 20, 1 << 12):
                    while (
                        ctypes.CDLL(None).fallocate(
                            f.fileno(), 0, ctypes.c_long(os.fstat(f.fileno()).st_size), ctypes.c_long(size)
                        )
                        == 0
                    ):
                        pass
        elif how == "emptied":
            self.filled.discard(node)
            subprocess.run(["rm", "-f", filler])
        else:
            site.break_disk(node) if how == "broken" else site.freeze_disk(node, how == "frozen")

    def hang(self, node, thread, length, *then):
        """Stops the gateway's threads of this name, and no others. `then` must not end this gateway."""
        libc, pid = ctypes.CDLL(None), self.site.procs[node].pid
        tids = [
            int(t)
            for t in os.listdir(f"/proc/{pid}/task")
            if open(f"/proc/{pid}/task/{t}/comm").read().strip() == thread
        ]
        self.entry["threads"] = len(tids)
        for tid in tids:
            libc.ptrace(0x4206, tid, None, None), libc.ptrace(0x4207, tid, None, None), os.waitpid(
                tid, 0x40000000
            )  # seize, interrupt
        self.lasts(length)
        self.then(*then)
        for tid in tids:
            if libc.ptrace(17, tid, None, None) and tid != pid:  # detach, or reap it if it has died
                os.waitpid(tid, 0x40000000)

    def watcher(self, node, number):
        """Signals hitless-watch, the process that tells the mate of the gateway's death."""
        if number != "SIGCONT":  # that is for the one that was stopped, whose gateway may have gone
            found = subprocess.run(
                ["ps", "-o", "pid=", "--ppid", str(self.site.procs[node].pid)], capture_output=True, text=True
            )
            self.watchers = self.entry["watchers"] = [int(pid) for pid in found.stdout.split()]
        for pid in self.watchers:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, getattr(signal, number))

    def descriptors(self, node, how):
        """With "none" the gateway can open no further file or socket."""
        pid = self.site.procs[node].pid
        hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3 if how == "none" else hard, hard))

    def squeeze(self, hogs):
        """Both gateways and the arbiter get one core, together with this many busy loops. "off" undoes it."""
        site, cores = self.site, self.site.cores_of("a")
        site.kill([name for name in site.procs if name.startswith("hog")])
        for i in range(0 if hogs == "off" else int(hogs)):
            site.spawn(f"hog{i}", None, "taskset", "-c", cores[0], "sh", "-c", "while :; do :; done")
        for name in {"a", "b", "arbiter"} & set(site.procs):
            subprocess.run(
                [
                    "taskset",
                    "-apc",
                    ",".join(map(str, cores if hogs == "off" else cores[:1])),
                    str(site.procs[name].pid),
                ],
                capture_output=True,
            )

    def version(self, name, which):
        """From its next start, that process is of the "old" or the "new" checkout."""
        self.site.versions[name] = which
