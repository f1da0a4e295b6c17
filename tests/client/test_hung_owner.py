"""An owner whose library lives, and whose application has stopped receiving."""

import subprocess
import time

import hitless
from rig import BIN, TIMEOUT_S


def command(folder, *words):
    return subprocess.run([BIN / "hitless", *words, "--config", folder / "near.toml"], capture_output=True, text=True)


def hand_over(folder):
    return command(folder, "hand-over", "--application", "app")


def test_status_and_doctor_say_that_it_is_stalled(folder, near, peer, attach):
    owner = attach(near.socket)
    owner.next(hitless.Up)
    peer.send(b"waits")
    time.sleep(1)
    status = command(folder, "status")
    assert status.returncode == 0 and "the oldest message for" in status.stdout
    deadline = time.monotonic() + TIMEOUT_S
    while (status := command(folder, "status")).returncode == 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    assert status.returncode == 4 and "STALLED" in status.stdout
    assert "app has left a message unconsumed" in command(folder, "doctor").stdout
    owner.next(hitless.Message)
    owner.client.await_acceptance(owner.client.commit())
    assert any(command(folder, "status").returncode == 0 for _ in range(100))


def test_a_command_gives_the_mailbox_to_the_twin(folder, near, peer, attach):
    owner = attach(near.socket)
    owner.next(hitless.Up)
    peer.send(b"waits")
    refused = hand_over(folder)
    assert refused.returncode == 1 and "no twin of 'app' is waiting" in refused.stderr
    twin = attach(near.socket)
    assert any(hand_over(folder).returncode == 0 for _ in range(100))  # It has yet to bid.
    assert twin.next(hitless.Message).payload == b"waits"
    owner.next(hitless.Deposed)


def test_a_deadline_from_a_reload_gives_the_mailbox_to_the_twin(folder, near, peer, attach):
    owner = attach(near.socket)
    owner.next(hitless.Up)
    twin = attach(near.socket)
    file = folder / "near.toml"
    file.write_text(file.read_text().replace('{ name = "app",', '{ name = "app", stuck_after_ms = 300,'))
    assert "application.stuck_after_ms" in command(folder, "reload").stdout
    sent_at = time.monotonic()
    peer.send(b"waits")
    assert twin.next(hitless.Message).payload == b"waits"
    assert time.monotonic() - sent_at >= 0.3
    owner.next(hitless.Deposed)
