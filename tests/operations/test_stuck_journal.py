"""A journal that nobody reads holds up no process of ours, and no child of one."""

import os
from collections.abc import Iterator
from typing import Any

import pytest
from rig import Gateway, eventually

# It prints more than a pipe holds, to both outputs, before it does its work.
CHATTY_HOOK = """["sh", "-c", "seq 30000; seq 30000 >&2; touch did-$1", "hook"]"""


@pytest.fixture
def stuck_journal() -> Iterator[int]:
    """A full pipe."""
    read_end, write_end = os.pipe()
    with open(f"/proc/self/fd/{write_end}", "wb", buffering=0) as filler:
        os.set_blocking(filler.fileno(), False)
        while filler.write(b"."):
            pass
    yield write_end
    os.close(read_end)
    os.close(write_end)


def _single_gateway(make_site: Any, setting: str) -> Gateway:
    gateway: Gateway = make_site().a
    gateway.config.write_text(
        f"""{setting}
        pair = "site"
        node = "a"
        key_file = "pair.key"
        state_dir = "state"
        run_dir = "run"
        nodes.a = {{ service = "192.0.2.1/24", interface = "eth0", management = "203.0.113.1" }}"""
    )
    return gateway


@pytest.mark.parametrize(
    "key, at_start, at_end", [("on_role_change", "primary", "stopped"), ("steering.hook", "take", "release")]
)
def test_a_hook_that_prints_does_its_work(
    make_site: Any, stuck_journal: int, key: str, at_start: str, at_end: str
) -> None:
    gateway = _single_gateway(make_site, f"{key} = {CHATTY_HOOK}")
    folder = gateway.host.folder
    process = gateway.host.start("hitless", "run", gateway.config, stdout=stuck_journal, stderr=stuck_journal)
    eventually((folder / f"did-{at_start}").exists)
    (folder / f"did-{at_end}").unlink(missing_ok=True)
    process.terminate()
    assert process.wait(8) == 0
    assert (folder / f"did-{at_end}").exists()


@pytest.mark.parametrize("key", ["on_role_change", "steering.hook"])
def test_what_a_hook_prints_is_in_the_log(make_site: Any, key: str) -> None:
    gateway = _single_gateway(make_site, f"""{key} = ["sh", "-c", "echo one; echo two >&2"]""")
    gateway.start()
    for word in "one", "two":
        eventually(lambda: f"site/a hook_output: {word}\n" in (gateway.host.folder / "log").read_text())


def test_a_service_that_cannot_start_ends_so_that_it_is_started_again(make_site: Any, stuck_journal: int) -> None:
    site = make_site()
    elsewhere = "arbiter", "--listen", "198.18.0.1:no-port", "--data", "records", "--key-dir", "site/arbiter"
    for command in ("run", site.a.config), elsewhere:  # The office has none of a's addresses.
        assert site.office.start("hitless", *command, stdout=stuck_journal, stderr=stuck_journal).wait(8) != 0
