"""The commands for messages that are set aside or spooled touch only what they name, and say what is so."""

import json

from commands import Operator, line
from rig import eventually


def _has_missed_the_reader(site):
    result = site.a.host.run("hitless", "status", site.a.config, "--json")
    assert result.returncode == (3 if json.loads(result.stdout)["verdict"] == "unprotected" else 4)
    return result.returncode == 4


def test_a_value_that_is_false_empty_or_odd_never_widens_a_command(make_site):
    operator = Operator(make_site())
    operator.mailbox("import", stdin=line("one"))
    for verb in "drop", "feed":
        for words in ["--all=false"], ["--all=0"], ["--all="], ["--all", "false"], ["--name", ""], ["--name", ","]:
            operator.mailbox(verb, *words, expect=2)
    assert operator.count("one") == 1
    for words in ["--peer-port", ""], ["--peer-port", "-1"], ["--local-port", "68441"]:
        operator.run("reset", "--peer", "192.0.2.100", *words, expect=2)
    for words in ["--to", ""], ["--force="]:
        operator.run("switchover", *words, expect=2)
    assert operator.site.a.ask("block", "--peer", "192.0.2.7", "--peer-port", "0100")["target"]["peer_port"] == 100


def test_an_import_that_cannot_be_kept_whole_changes_nothing(make_site):
    operator = Operator(make_site())
    operator.mailbox("import", stdin=line("one"))
    namesake = line("two").replace('"two"', '"one"')
    assert "two different" in operator.mailbox("import", stdin=line("new") + namesake, expect=1)
    assert "room" in operator.mailbox("import", stdin="".join(line(str(each)) for each in range(65536)), expect=1)
    assert [each["name"] for each in operator.messages()] == ["one"]


def test_a_spool_is_reported_as_soon_as_the_pair_is_protected(make_site):
    operator = Operator(make_site())
    operator.make_wait("one")
    operator.end_lineage()
    node = operator.site.a
    eventually(lambda: node.status()["redundant"])
    result = node.host.run("hitless", "status", node.config, "--json")
    assert result.returncode == 4, "the spool goes unreported"


def test_a_spool_is_reported_can_be_restored_and_is_gone_when_remove_says_so(make_site):
    operator = Operator(make_site())
    name = operator.make_wait("one")
    operator.end_lineage()
    eventually(lambda: _has_missed_the_reader(operator.site), 30)
    operator.mailbox("import", stdin=operator.run("spool", "export"))
    assert [(each["name"], each["reason"]) for each in operator.messages()] == [(name, "state_lost")]

    primary = operator.primary()
    answer = operator.run("spool", "remove", "--id", ",".join(operator.spools(primary)), node=primary)
    operator.cut_power(primary)
    assert "No application will get" in answer
    assert operator.spools("ab".replace(primary, "")) == []
