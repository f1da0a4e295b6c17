"""The role hook hears of every stop, once and in order, however the gateway ends."""

import os
import signal
from pathlib import Path

import pytest
from rig import eventually

LIFE = ["joining stopped", "primary joining", "stopped primary"]


@pytest.fixture
def gateway(make_site):
    """A single one, whose hook for `primary` has begun and waits for the file `go`."""
    gateway = make_site().a
    (gateway.host.folder / "hook").write_text(
        '[ $1 != primary ] || { touch began; until [ -e go ]; do sleep 0.01; done; }; echo "$1 $2" >>roles'
    )
    gateway.config.write_text(
        """on_role_change = ["sh", "hook"]
        pair = "site"
        node = "a"
        key_file = "pair.key"
        state_dir = "state"
        run_dir = "run"
        nodes.a = { service = "192.0.2.1/24", management = "203.0.113.1" }"""
    )
    gateway.start()
    eventually((gateway.host.folder / "began").exists)
    return gateway


def _roles(gateway):
    return (gateway.host.folder / "roles").read_text().splitlines()


def _let_hook_finish(gateway):
    (gateway.host.folder / "go").touch()
    eventually(lambda: _roles(gateway)[-1] == LIFE[1])


def _live_again(gateway):
    lives = _roles(gateway).count(LIFE[1])
    gateway.start()
    eventually(lambda: _roles(gateway).count(LIFE[1]) > lives)
    gateway.process.terminate()
    assert gateway.process.wait(30) == 0


def _runner_of(gateway):
    tasks = Path(f"/proc/{gateway.process.pid}/task").iterdir()
    (task,) = [each for each in tasks if (each / "comm").read_text() == "role-hook\n"]
    return int((task / "children").read_text())


def test_the_role_hook_is_told_of_a_kill(gateway):
    _let_hook_finish(gateway)
    gateway.kill()
    eventually(lambda: _roles(gateway) == LIFE)
    _live_again(gateway)
    assert _roles(gateway)[:5] == LIFE + LIFE[:2]


def test_a_hook_that_hangs_at_the_kill_is_ended_first(gateway):
    gateway.kill()
    eventually(lambda: _roles(gateway) == [LIFE[0], LIFE[2]], 8)
    (gateway.host.folder / "go").touch()
    _live_again(gateway)
    assert _roles(gateway)[:4] == [LIFE[0], LIFE[2], *LIFE[:2]]


def test_the_next_process_tells_of_a_kill_that_took_the_whole_service(gateway):
    _let_hook_finish(gateway)
    os.kill(_runner_of(gateway), signal.SIGKILL)
    gateway.kill()
    _live_again(gateway)
    assert _roles(gateway)[:5] == LIFE + LIFE[:2]


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("trouble, times", [("exit 1", 2), ("sleep 60", 1)])
def test_a_stop_is_told_again_if_its_command_failed_but_not_if_it_was_slow(gateway, ending, trouble, times):
    _let_hook_finish(gateway)
    hook = gateway.host.folder / "hook"
    hook.with_name("next").write_text(f"{hook.read_text()}; [ $1 != stopped ] || {trouble}")
    hook.with_name("next").rename(hook)
    gateway.process.send_signal(ending)
    gateway.process.wait(30)
    _live_again(gateway)
    assert _roles(gateway)[: 4 + times] == LIFE[:2] + LIFE[2:] * times + LIFE[:2]
