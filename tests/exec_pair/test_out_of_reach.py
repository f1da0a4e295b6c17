"""A program whose sockets the library cannot serve is refused, and does not run unprotected."""

import subprocess

import pytest
from lab import TIMEOUT_S
from test_processes import compiled

REFUSED = 125
# Like Go's programs, it asks the kernel itself. It carries on whatever the answer.
SERVER = r"""
#include <netinet/in.h>
#include <sys/syscall.h>
MORE
int main() {
  syscall(SYS_socket, AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  sleep(100);
}
"""
KINDS = {
    "linked statically": ["-DMORE=", "-static"],
    "is linked statically": ["-DMORE=", "-static-pie"],
    "a Go program": ['-DMORE=__attribute__((section(".go.buildinfo"), used)) char info[32] = "Go buildinf:";'],
}


def wrapped(folder, line):
    script = folder / "wrapper"
    script.write_text(f"#!/bin/sh\n{line}\n")
    script.chmod(0o755)
    return script


@pytest.mark.parametrize("kind", KINDS)
def test_a_static_or_go_program_is_refused_before_it_takes_the_associations(run, tmp_path, kind):
    program = run(compiled(tmp_path, SERVER, *KINDS[kind]))
    assert program.wait(TIMEOUT_S) == REFUSED
    assert kind in program.log() and "is the owner" not in program.log()


@pytest.mark.parametrize("line", ["exec %s", "%s; sleep 100", "%s &"])
@pytest.mark.parametrize("options", [["-static"], []], ids=["static", "raw calls"])
def test_it_is_refused_behind_a_wrapper_script(run, tmp_path, line, options):
    program = run(wrapped(tmp_path, line % compiled(tmp_path, SERVER, "-DMORE=", *options)))
    assert program.wait(TIMEOUT_S) == REFUSED
    assert "server has asked the kernel for an SCTP socket" in program.log()


def test_a_static_wrapper_and_the_dynamic_loader_may_start_a_program(run, peer, port, tmp_path):
    echo = r"""
#include <arpa/inet.h>
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int ours = accept(door, 0, 0);
  char text[200];
  write(ours, text, read(ours, text, sizeof text)), sleep(100);
}
"""
    loader = subprocess.check_output("ldd /bin/sh | grep -o '/lib[^ ]*/ld-[^ ]*'", shell=True, text=True).strip()
    run(wrapped(tmp_path, f"exec busybox env {loader} {compiled(tmp_path, echo)} $1"))
    peer.send(peer.connect(port), b"hello")
    assert peer.await_messages(1) == [b"hello"]
