"""The `hitless` command, as an operator uses it, on a pair that lives on loopback addresses."""

import ctypes
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest

HITLESS = Path(os.environ["HITLESS_BIN"]) / "hitless"
NETWORK = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
REFUSAL = 33  # the type of that frame

CONFIGURATION = """
pair = "test"
node = "{node}"
key_file = "pair.key"
state_dir = "{node}/state"
run_dir = "{node}/run"
nodes.a = {{service = "{network}.1", link = "{network}.3", management = "{network}.5"}}
nodes.b = {{service = "{network}.2", link = "{network}.4", management = "{network}.6"}}
arbiter.endpoints = ["{network}.7:7413"]
application = [{{name = "echo"}}]
application_tls = {{ca_file = "ca.pem", certificate_file = "gateway.pem", private_key_file = "gateway.key"}}
"""


def until(condition):
    give_up = time.monotonic() + 10
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.02)


class Pair:
    def __init__(self, folder):
        self.folder = folder
        self.processes = {}
        (folder / "pair.key").write_text("0123456789abcdef")
        self.certify("ca", authority=None)
        self.certify("gateway")
        for node in "ab":
            (folder / f"{node}.toml").write_text(CONFIGURATION.format(node=node, network=NETWORK))

    def certify(self, name, authority="ca"):
        command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem"
        if authority:
            command += f" -CA {authority}.pem -CAkey {authority}.key"
        subprocess.run(command.split(), cwd=self.folder, check=True, capture_output=True)

    def start(self, name, *arguments, launcher=()):
        with open(self.folder / f"{name}.log", "a") as log:
            command = [*launcher, HITLESS, *(arguments or ("run", f"{name}.toml"))]
            self.processes[name] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def command(self, node, *arguments):
        command = [HITLESS, *arguments, "--config", f"{node}.toml"]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=20)

    def status(self, node):
        return json.loads(self.command(node, "status", "--json").stdout or "{}")

    def protected(self):
        return all(
            self.command(node, "status").returncode in (0, 5) and self.status(node)["redundant"] for node in "ab"
        )

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def attach(self, name):
        """Returns whether the gateway lets in the holder of that certificate."""
        context = ssl.create_default_context(cafile=self.folder / "ca.pem")
        context.load_cert_chain(self.folder / f"{name}.pem", self.folder / f"{name}.key")
        with context.wrap_socket(socket.create_connection((f"{NETWORK}.5", 7411)), server_hostname="gateway") as tls:
            tls.settimeout(0.5)
            try:
                self.refusal = tls.recv(1000)  # Nothing else comes before the Hello.
                return False
            except TimeoutError:
                return True
            except OSError:
                return False


@pytest.fixture
def pair(tmp_path):
    pair = Pair(tmp_path)
    try:
        pair.start("arbiter", "arbiter", "--listen", f"{NETWORK}.7:7413", "--data", ".", "--key-file", "pair.key")
        pair.start("a")
        pair.start("b")
        until(pair.protected)
        yield pair
    finally:
        for name, process in pair.processes.items():
            process.kill()
            process.wait()
            print(pair.log(name))


def test_switchover_can_be_asked_of_either_node(pair):
    for expected in "ba":
        done = pair.command("a", "switchover", "--json")
        assert (done.returncode, json.loads(done.stdout)["primary"]) == (0, expected)
        assert pair.status(expected)["role"] == "primary"
        until(pair.protected)


def test_primary_switches_over_before_it_stops(pair):
    pair.processes["a"].send_signal(signal.SIGTERM)
    assert pair.processes["a"].wait(5) == 0
    status = pair.status("b")
    assert (status["role"], status["reason"]) == ("primary", "switchover")


def test_primary_whose_loop_hangs_is_waited_for_and_then_taken_over(pair):
    # A debugger stops one thread, and the loop's is the first.
    ptrace, loop = ctypes.CDLL(None).ptrace, pair.processes["a"].pid
    if ptrace(PTRACE_SEIZE, loop, None, None) != 0:
        pytest.skip("tracing is not permitted")
    hung_at = time.monotonic()
    assert ptrace(PTRACE_INTERRUPT, loop, None, None) == 0
    os.waitpid(loop, 0)
    until(lambda: "Now primary" in pair.log("b"))
    assert 0.2 < time.monotonic() - hung_at < 3


def test_allocators_thread_is_favoured_like_the_loop_and_cannot_preempt_it(pair):
    process = Path(f"/proc/{pair.processes['a'].pid}")
    if "not_realtime" in pair.log("a") or "jemalloc" not in (process / "maps").read_text():
        pytest.skip("real-time scheduling is not permitted, or a sanitizer has replaced the allocator")
    threads = {(task / "comm").read_text(): task for task in (process / "task").iterdir()}
    thread = int(threads["jemalloc_bg_thd\n"].name)
    assert os.getpriority(os.PRIO_PROCESS, thread) == os.getpriority(os.PRIO_PROCESS, pair.processes["a"].pid) < 0
    assert os.sched_getscheduler(thread) == os.SCHED_OTHER


def test_lone_primary_says_so_and_refuses_a_switchover(pair):
    pair.processes["b"].kill()
    until(lambda: pair.status("a")["standby"] is None)
    assert pair.command("a", "status").returncode == 3
    assert pair.command("b", "status").returncode == 1
    refused = pair.command("a", "switchover")
    assert refused.returncode == 1 and "refused" in refused.stderr


def test_lone_primary_resumes_from_its_wal(pair):
    pair.processes["b"].kill()
    until(lambda: pair.status("a")["wal"] == "complete")
    pair.processes["a"].kill()
    pair.processes["a"].wait()
    pair.start("a")
    until(lambda: pair.status("a").get("role") == "primary")
    assert pair.status("a")["reason"] == "resumed"


def test_wal_is_not_given_to_another_pair_even_after_a_clean(pair):
    until(lambda: pair.status("a")["wal"] == "complete" and (pair.folder / "a/state/pair").exists())
    pair.processes["a"].kill()
    pair.processes["a"].wait()
    pair.start("a", "clean", "--config", "a.toml")
    assert pair.processes["a"].wait() == 0
    config = pair.folder / "a.toml"
    config.write_text(re.sub(r'^pair = ".*"', 'pair = "south"', config.read_text(), flags=re.MULTILINE))
    pair.start("a")
    until(lambda: pair.processes["a"].poll() is not None or "south/a" in pair.log("a"))
    assert pair.processes["a"].poll() == 1 and "may hold that pair's messages" in pair.log("a")


def test_note_that_the_disk_has_failed_is_written_later(pair):
    state = pair.folder / "b/state"
    until(lambda: (state / "pair").exists() and (state / "arbiter").exists())
    pair.processes["b"].kill()
    pair.processes["b"].wait()
    (state / "arbiter").unlink()
    (state / "arbiter.new").mkdir()
    pair.start("b")
    until(lambda: "note_not_saved" in pair.log("b"))
    (state / "arbiter.new").rmdir()
    until((state / "arbiter").exists)


def test_wal_that_the_gateway_may_not_open_is_kept_until_it_may(pair):
    pair.processes["b"].kill()
    until(lambda: pair.status("a")["standby"] is None and pair.status("a")["wal"] == "complete")
    pair.processes["a"].kill()
    pair.processes["a"].wait()
    segments = list((pair.folder / "a/state").glob("*.wal"))
    for segment in segments:
        segment.chmod(0)
    pair.start("a", launcher=["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else [])
    until(lambda: pair.processes["a"].poll() is not None or pair.status("a").get("role") == "primary")
    assert segments and all(segment.exists() for segment in segments)
    assert pair.processes["a"].poll() == 1 and "Permission denied" in pair.log("a")

    for segment in segments:
        segment.chmod(0o600)
    pair.start("a")
    until(lambda: pair.status("a").get("role") == "primary")
    assert pair.status("a")["reason"] == "resumed"


def test_pair_outlives_the_death_of_both_gateways(pair):
    until(lambda: pair.status("a")["shares_log"])
    for node in "ab":
        pair.processes[node].send_signal(signal.SIGSTOP)
    for node in "ab":
        pair.processes[node].kill()
        pair.processes[node].wait()
    for node in "ab":
        pair.start(node)
    until(lambda: pair.status("a").get("role") == "primary")
    assert pair.status("a")["reason"] == "resumed"


def test_status_says_when_memory_alone_is_chosen(pair):
    assert "memory alone" not in pair.command("a", "status").stdout
    pair.processes["b"].kill()
    pair.processes["b"].wait()
    with open(pair.folder / "b.toml", "a") as configuration:
        configuration.write("wal.always = false\n")
    pair.start("b")
    until(lambda: "memory alone  b has wal.always off" in pair.command("a", "status").stdout)


HUNG_DISK = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  while (strstr(to, "/maintenance") && access("hangs", F_OK) == 0) usleep(10000);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_maintenance_on_a_hung_disk_holds_up_no_other_command(pair):
    compile_it = "cc", "-shared", "-fPIC", "-x", "c", "-o", "hung.so", "-"
    subprocess.run(compile_it, input=HUNG_DISK, text=True, cwd=pair.folder, check=True)
    pair.processes["b"].terminate()
    pair.processes["b"].wait()
    pair.start("b", launcher=("env", "LD_PRELOAD=./hung.so", "ASAN_OPTIONS=verify_asan_link_order=0"))
    until(pair.protected)
    (pair.folder / "hangs").touch()
    for _ in range(4):
        assert "the disk" in pair.command("b", "maintenance", "on", "--reason", "it hangs").stderr
    assert pair.status("b")["maintenance"] is None
    (pair.folder / "hangs").unlink()
    until(lambda: pair.status("b")["maintenance"] == "it hangs")


@pytest.mark.parametrize(
    "first, second, is_taken", [("berlin", "paris", True), ("paris", "berlin", False), ("b", "a", False)]
)
def test_nodes_may_be_renamed_only_so_that_they_keep_their_sides(pair, first, second, is_taken):
    until((pair.folder / "b/state/side").exists)
    pair.processes["b"].terminate()
    pair.processes["b"].wait()
    file, names = pair.folder / "b.toml", dict(a=first, b=second)
    file.write_text(re.sub(r'(node = "|nodes\.)([ab])\b', lambda match: match[1] + names[match[2]], file.read_text()))
    assert (pair.command("b", "check").returncode == 0) == is_taken
    if not is_taken:
        assert "sort as the old ones did" in pair.command("b", "run").stderr


def test_second_process_on_the_same_folders_disturbs_nothing(pair):
    second = pair.command("a", "run")
    assert second.returncode == 1 and "another gateway is using" in second.stderr
    assert pair.protected()


def test_certificate_must_be_the_authoritys_and_name_an_application(pair):
    pair.certify("echo")
    assert pair.attach("echo")
    pair.certify("other")
    assert not pair.attach("other")
    assert pair.refusal[4] == REFUSAL and b'its certificate is for "other"' in pair.refusal
    until(lambda: 'its certificate is for "other"' in pair.log("a"))
    pair.certify("echo", authority=None)
    assert not pair.attach("echo")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs another user")
def test_local_user_who_is_not_listed_is_told_so(pair):
    stranger = ["setpriv", "--reuid=54321", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    stranger += ["env", "HITLESS_PAIR=test"]
    command = [*stranger, HITLESS.with_name("hitless-echo"), "echo", "pair.key", pair.folder / "a/run/application.sock"]
    with open(pair.folder / "echo.log", "w") as log:
        pair.processes["echo"] = subprocess.Popen(command, cwd=pair.folder, stderr=log)
    until(lambda: "the local user 54321 is no application's `user`" in pair.log("echo"))
