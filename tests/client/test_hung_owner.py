"""An owner whose library lives, and whose application has stopped receiving."""

import subprocess
import time

import hitless
from rig import BIN


def command(folder, *words):
    return subprocess.run([BIN / "hitless", *words, "--config", folder / "near.toml"], capture_output=True, text=True)


def hand_over(folder):
    return command(folder, "hand-over", "--application", "app")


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
