"""A steering hook that has broken since its last run shows in the verdict, and nothing is moved to find that out."""

from typing import Callable

from rig import Gateway, Site, eventually

_HOOK = '#!/bin/sh\necho "$@" >>calls\n[ ! -e broken ]\n'


def start(make_site: Callable[..., Site], settings: str) -> Site:
    site = make_site(steering="adoption")
    for gateway in site.a, site.b:
        hook = gateway.config.with_name("hook")
        hook.write_text(_HOOK.replace("calls", f"{hook}.calls").replace("broken", f"{hook}.broken"))
        hook.chmod(0o755)
        text = gateway.config.read_text()
        gateway.config.write_text(text.replace("[steering]", f'[steering]\nhook = ["{hook}"]\n{settings}'))
    site.start()
    return site


def calls_of(gateway: Gateway) -> list[str]:
    return gateway.config.with_name("hook.calls").read_text().splitlines()


def finding_of(gateway: Gateway) -> str:
    findings = gateway.ask("doctor", expect=None)["findings"]
    return str(next(each["verdict"] for each in findings if each["check"] == "hook"))


def test_a_hook_that_knows_check_is_tried_for_doctor_and_drain(make_site: Callable[..., Site]) -> None:
    site = start(make_site, "hook_check_interval_ms = 600000")
    eventually(lambda: site.a.status()["protected"])
    before = calls_of(site.b)
    broken = site.b.config.with_name("hook.broken")
    broken.touch()
    assert "standby's steering hook fails" in site.a.ask("drain", expect=1)["error"]
    assert finding_of(site.b) == "failed"
    broken.unlink()
    assert finding_of(site.b) == "ok"
    assert set(calls_of(site.b)[len(before) :]) == {"check 192.0.2.1 192.0.2.2"}


def test_a_hook_that_knows_only_take_and_release_gets_no_other_verb(make_site: Callable[..., Site]) -> None:
    site = start(make_site, "")
    assert finding_of(site.b) == "warning"
    assert "hook-untested" in {each["name"] for each in site.a.ask("status", expect=5)["caveats"]}
    assert site.b.ask("drain")["result"] == "ready"
    assert {call.split()[0] for call in calls_of(site.b)} == {"take", "release"}

    site.b.config.with_name("hook").unlink()
    eventually(lambda: site.a.status()["flaws"] == ["standby-hook"])
