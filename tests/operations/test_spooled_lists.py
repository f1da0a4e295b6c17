"""The commands do not pass over what is in a spool, nor take a late spool for one that is due."""

import json

from commands import Operator, line
from rig import eventually


def test_a_list_that_is_in_a_spool_is_not_shown_as_empty(make_site):
    operator = Operator(make_site())
    operator.mailbox("import", stdin=line("one"))
    operator.end_lineage()
    for words in ["list"], ["export", "--set-aside"], ["export", "--set-aside", "--name", "one"]:
        assert "is in the spools" in operator.mailbox(*words, expect=1)
    operator.mailbox("import", stdin=operator.run("spool", "export"))
    primary = operator.primary()
    operator.run("spool", "remove", "--id", ",".join(operator.spools(primary)), node=primary)
    assert [each["name"] for each in operator.messages("--set-aside")] == ["one"]


def test_a_late_spool_is_listed_as_late(make_site):
    site = make_site(settings="cold_start_after_ms = 3000")
    operator = Operator(site)
    operator.run("switchover", "--to", "a")
    operator.await_protection()
    operator.make_wait("both")
    operator.cut_power("b")
    eventually(lambda: site.a.status()["standby"] is None)
    operator.make_wait("alone")
    operator.cut_power("a")
    site.b.start()
    eventually(lambda: site.b.status().get("spools_wait_for") == ["a"], 40)
    operator.run("spool", "give-up", "a", node="b")
    site.a.start()

    def late(spools):
        return {each["id"] for each in spools if each["late"] and each["state"] == "on-disk"}

    ids = eventually(lambda: late(site.b.status()["spools"]), 40)
    assert ids <= late(json.loads(operator.run("spool", "list", "--json", node="b")))
    assert "LATE" in operator.run("spool", "list", node="b")
