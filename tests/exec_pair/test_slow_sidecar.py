"""A program that writes faster than its sidecar collects should keep within the gateway's reserve."""

import time

import hitless
import pytest
from lab import BY_ECHO, eventually
from test_processes import compiled
from test_small_send_buffer import gateway  # noqa: F401

# It makes about five writes while the sidecar collects one, and so never uses its credit up.
PARTS = """
ours = listening().accept()[0]
while message := ours.recv(100):
    for _ in range(int(message)):
        ours.send(bytes(1000)); due = time.monotonic() + 0.0002
        while time.monotonic() < due: pass
    ours.send(message)
"""
# `operator new`, for the copy of each part that `hitless exec` makes.
SLOW_COPIES = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <time.h>
void* _Znwm(size_t size) {
  static void* (*next)(size_t);
  const struct timespec nap = {0, 1000000};
  if (size == 1000 && strcmp(program_invocation_short_name, "exec") == 0) nanosleep(&nap, 0);
  if (!next) next = dlsym(RTLD_NEXT, "_Znwm");
  return next(size);
}
"""


@pytest.fixture
def slow_copies(tmp_path, monkeypatch):
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0:detect_leaks=0")
    return compiled(tmp_path, SLOW_COPIES, "-shared", "-fPIC")


def test_its_death_does_not_abort_a_peer_that_has_stopped_reading(run, peer, port, slow_copies):
    first, association = run(PARTS, *BY_ECHO, preload=slow_copies), peer.connect(port)
    # The small steps fill the peer's window and most of the send buffer, and the next exceeds the reserve.
    for parts in [10] * 12 + [84, 20]:
        peer.send(association, b"%d" % parts)
        time.sleep(0.1 + parts * 0.004)
    first.crash()
    run(PARTS, *BY_ECHO).await_turn()
    eventually(lambda: b"20" in peer.got() or peer.of(hitless.Down))
    assert peer.of(hitless.Down) == [], "it has exceeded the reserve"
