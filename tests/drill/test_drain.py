"""What the drill makes of messages that are still missing after the load."""

import asyncio
from types import SimpleNamespace

import pytest
from hitless_drill import drill
from hitless_drill.players.tally import Tally


def drain(monkeypatch, restarts, comes):
    """One message is missing for longer than the drill's limit. Returns the failures, and whether it was waited for."""
    missing = Tally(*[0] * len(Tally._fields))._replace(inbound_sent=1)
    counts, limit_s = [missing], 4.4

    async def until(condition, timeout_s):
        if comes and timeout_s > limit_s:
            counts.append(missing._replace(inbound_received=1))
        return condition()

    monkeypatch.setattr(drill, "until", until)
    run = object.__new__(drill.Drill)
    workload = SimpleNamespace(
        expect=SimpleNamespace(restarts=restarts, redundant_s=None),
        application=SimpleNamespace(placement="remote", workers=1),
        peers=SimpleNamespace(churn_per_s=0),
    )
    run.setting, run.subject = SimpleNamespace(subject="pair", workload=workload), SimpleNamespace(failures=[])
    run._players, run.injector = [], SimpleNamespace(blows=[])
    run.tally, run._drain_timeout_s = lambda: counts[-1], lambda now: limit_s
    asyncio.run(run._drain())
    return run.subject.failures, counts[-1].balanced


def test_a_very_late_message_is_waited_for_and_still_fails_the_run(monkeypatch):
    (failure,), came = drain(monkeypatch, "none", comes=True)
    assert came and "none moved for over 4.4 s" in failure


@pytest.mark.parametrize("restarts, comes", [("none", False), ("reported", True)])
def test_the_rest_is_left_to_the_judge(monkeypatch, restarts, comes):
    assert drain(monkeypatch, restarts, comes) == ([], False)
