"""What an operator restores from spools, and feeds back, comes once and in order."""

import base64
import json
import subprocess
import time

from commands import Operator, line
from rig import PEER, eventually


def _export(operator):
    """The lines of every spool of machine a. A notice is none."""
    return [json.loads(each) for each in operator.run("spool", "export").splitlines() if each.startswith("{")]


def _lose_standby(operator):
    primary = operator.primary()
    standby = "ab".replace(primary, "")
    operator.cut_power(standby)
    eventually(lambda: getattr(operator.site, primary).status()["standby"] is None)
    return primary, standby


def test_an_older_copy_brings_back_nothing_of_a_queue_that_was_emptied(make_site):
    _drop_one_between_two_failures(Operator(make_site()), kept=set())


def test_an_older_copy_brings_back_no_message_that_was_dropped(make_site):
    _drop_one_between_two_failures(Operator(make_site()), kept={"kept"})


def _drop_one_between_two_failures(operator, kept):
    operator.mailbox("import", stdin=line("dropped") + "".join(map(line, kept)))
    primary, _ = _lose_standby(operator)
    operator.mailbox("drop", "--name", "dropped", node=primary)
    operator.cut_power(primary)
    operator.boot("a", "b")
    operator.await_protection()
    eventually(lambda: len(operator.spools("a")) == (2 if kept else 0))
    assert {each["name"] for each in _export(operator)} == kept, "a dropped message is back"


def test_an_older_copy_exports_no_message_that_was_consumed(make_site):
    site = make_site()
    operator = Operator(site)
    operator.run("switchover", "--to", "a")
    operator.await_protection()
    operator.make_wait("consumed")
    _lose_standby(operator)
    reader = site.office.start("hitless-echo", "echo", "site/application/echo.key", "203.0.113.1:7411")
    eventually(lambda: not operator.messages("--waiting"), 40)
    reader.kill()
    operator.make_wait("unread")
    operator.cut_power("a")
    operator.boot("a", "b")
    operator.await_protection()
    eventually(lambda: not any("maybe_seen" in each for each in _export(operator)))
    exported = {base64.b64decode(each["payload"]) for each in _export(operator) if "payload" in each}
    assert b"unread" in exported
    assert b"consumed" not in exported, "a consumed message is back"


def test_a_late_copy_exports_no_message_that_was_released(make_site):
    site = make_site(settings="cold_start_after_ms = 3000")
    operator = Operator(site)
    operator.run("switchover", "--to", "a")
    operator.await_protection()
    operator.make_wait("released")
    _lose_standby(operator)
    operator.make_wait("unread")
    operator.cut_power("a")
    site.b.start()
    eventually(lambda: site.b.status().get("spools") and site.b.status()["spools_wait_for"] == ["a"], 40)
    operator.run("spool", "give-up", "a", node="b")
    reader = site.office.start("hitless-echo", "echo", "site/application/echo.key", "203.0.113.2:7411")
    eventually(lambda: not operator.spools("b"), 40)
    reader.kill()
    site.a.start()
    eventually(lambda: site.a.status().get("spools") and site.a.status()["role"] == "standby", 40)
    for cursor in site.folder.glob("site/a/state/spool/*.cursor"):
        cursor.unlink()  # It covers only a spool's beginning, which happens to be all that was released here.
    assert [base64.b64decode(each["payload"]) for each in _export(operator) if "payload" in each] == [b"unread"]


def test_a_link_that_returns_during_a_feed_gets_its_stream_in_order(make_site):
    operator, address, names = Operator(make_site()), "192.0.2.101", [str(each) for each in range(8000)]
    host = operator.site._add_host("late", address)
    operator.mailbox("import", stdin="".join(map(line, names)).replace(PEER, address))
    began = time.monotonic()
    operator.mailbox("feed", "--all", expect=1)
    took = time.monotonic() - began
    feed = operator.begin("a", ["mailbox", "feed", "-a", "echo", "--all"])
    time.sleep(took / 2)
    peer = f"hitless-peer --address {address} --udp-port 9899 --associations table --record late --command open"
    host.start(*peer.split(), stdin=subprocess.PIPE)
    feed.communicate(timeout=60)
    operator.site.await_associations(2, probed=False)
    operator.mailbox("feed", "--all")
    assert [bytes.fromhex(each["payload"]).decode() for each in operator.messages("--waiting")] == names


def test_import_says_that_it_passes_over_the_checkpoint_of_a_spool(make_site):
    head = json.dumps(dict(type="spool", messages=0, sends=0, checkpoint="c3RhdGU=")) + "\n"
    assert "Keep the export: 1 " in Operator(make_site()).mailbox("import", stdin=head + line("one"))
