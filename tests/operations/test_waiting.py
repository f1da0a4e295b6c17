"""`status` gives one verdict in every form, and `wait` waits for just what the next step of an upgrade needs."""

import json
import subprocess
from typing import Callable

from rig import Site, eventually
from test_looking import metrics_of


def start_with_an_exposed_peer(make_site: Callable[[], Site]) -> Site:
    site = make_site()
    site.start()
    site.start_peer([2905], "--asconf", "off")
    site.await_associations(1)
    eventually(lambda: all(json.loads(each.get("/health")[1])["verdict"] != "protected" for each in (site.a, site.b)))
    return site


def test_a_partly_protected_pair_is_called_protected_nowhere(make_site: Callable[[], Site]) -> None:
    site = start_with_an_exposed_peer(make_site)
    for gateway in site.a, site.b:
        answers = [gateway.ask("status", expect=5), *(json.loads(gateway.get(to)[1]) for to in ("/status", "/health"))]
        for answer in answers:
            assert (answer["verdict"], answer["protected"], answer["redundant"]) == ("partly-protected", False, True)
            assert not answer.get("why_unprotected")
        metrics = metrics_of(gateway)
        assert [metrics[f"hitless_{name}"] for name in ("protected", "unprotected", "redundant")] == [0, 0, 1]


def test_wait_ends_once_a_restarted_standby_is_back_whatever_the_caveats(make_site: Callable[[], Site]) -> None:
    site = start_with_an_exposed_peer(make_site)
    site.b.kill()
    eventually(lambda: site.a.status()["standby"] is None)
    assert "not redundant" in site.a.ask("wait", "--timeout", 0.3, expect=1)["error"]
    assert "no gateway answers" in site.b.ask("wait", "--timeout", 0, expect=1)["error"]

    waits = [each.host.start("hitless", "wait", each.config, stdout=subprocess.DEVNULL) for each in (site.a, site.b)]
    site.b.start()
    assert [wait.wait(20) for wait in waits] == [0, 0]
    status = site.a.status()
    assert (status["standby"], status["verdict"]) == ("b", "partly-protected")
