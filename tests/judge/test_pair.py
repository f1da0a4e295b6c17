"""Defects planted in a run of the pair with twin applications: machine a loses power, and later b is paused."""

import pytest
from recorded_run import MS, Chunk, Flag, Kind, Origin, Seen


def records_after(pair, at_ns):
    return [change for change in pair.manifest["arbiter"] if change["at_ns"] > at_ns]


def last_confirmed_delivery(tenure):
    confirmed = tenure[tenure.last(kind=Kind.COMMIT_CONFIRMED)]["id"]
    deliveries = tenure.where(kind=Kind.RECEIVED)
    return deliveries[deliveries < tenure.last(kind=Kind.COMMIT_ASKED, id=confirmed)][-1]


def test_the_untouched_run_passes_and_its_recoveries_are_timed(pair):
    report = pair.assert_passes()
    assert len(pair.tenures) >= 3
    assert (report["takeovers"], len(report["takeover_ms"]), len(report["redundant_s"])) == (2, 2, 2)


@pytest.mark.parametrize("chunk", [Chunk.DATA, Chunk.SACK])
@pytest.mark.parametrize("stale, fault", [(Origin.A, "power-off"), (Origin.B, "pause")])
def test_the_old_primary_may_speak_just_before_the_new_one_but_not_after(pair, chunk, stale, fault):
    new = dict(after_ns=pair.fault(fault)["begin_ns"], origin=1 - stale)
    first = min(pair.capture.where(type=kind, **new)[0] for kind in (Chunk.DATA, Chunk.SACK))
    old = pair.capture.where(type=chunk, origin=stale, tag=pair.capture[first]["tag"])
    pair.capture.copy(old[old < first][-1], first - 1, time_ns=pair.capture[first]["time_ns"])
    pair.assert_passes()
    pair.capture.rows[[first, first + 1]] = pair.capture.rows[[first + 1, first]]
    pair.assert_finds(stale_output=1)


def test_the_port_says_who_spoke_and_the_address_does_not(pair):
    from_a = pair.capture[pair.capture.where(type=Chunk.DATA, origin=Origin.A)[0]]["source"]
    pair.capture.rows["source"][pair.capture.where(origin=Origin.B)] = from_a
    pair.assert_passes()


def forward(pair, chunk, after, origin, epoch):
    """Adds a copy of the chunk after another, as a follower would send it for the primary of that epoch."""
    time_ns = pair.capture[after]["time_ns"]
    pair.capture.copy(chunk, after, kind=Seen.FIRST_CHUNK, origin=origin, time_ns=time_ns)
    pair.capture.copy(after + 1, after, kind=Seen.FORWARDED, flags=epoch % 16)


def first_epochs(pair):
    """Of A's first term, and of B's."""
    records = [change["record"] for change in pair.manifest["arbiter"]]
    return [next(each["epoch"] for each in records if each["primary"]["node"] == node) for node in "ab"]


def test_the_standby_may_forward_data_but_only_of_an_epoch_that_its_mate_has_begun(pair):
    data = pair.capture.where(type=Chunk.DATA, origin=Origin.A)[0]
    of_a, of_b = first_epochs(pair)
    forward(pair, data, data, Origin.B, of_a)
    pair.assert_passes()
    for wrong in (of_b, pair.manifest["arbiter"][-1]["record"]["epoch"], of_a + 8):
        pair.capture[data + 1]["flags"] = wrong % 16
        pair.assert_finds(stale_output=1)


@pytest.mark.parametrize("origin", [Origin.A, Origin.B])
def test_naming_its_old_epoch_does_not_excuse_a_stale_packet(pair, origin):
    first = pair.capture.where(type=Chunk.DATA, origin=Origin.B)[0]
    old = pair.capture.where(type=Chunk.SACK, origin=Origin.A, tag=pair.capture[first]["tag"])
    forward(pair, old[old < first][-1], first, origin, first_epochs(pair)[0])
    pair.assert_finds(stale_output=1)


def test_a_forwarded_packet_does_not_excuse_the_next(pair):
    first = pair.capture.where(type=Chunk.DATA, origin=Origin.B)[0]
    forward(pair, first, first, Origin.A, first_epochs(pair)[1])
    pair.assert_passes()
    pair.capture.copy(first + 2)
    pair.assert_finds(stale_output=1)


def test_the_standby_may_answer_heartbeats_but_not_send_data(pair):
    data = pair.capture.where(type=Chunk.DATA, origin=Origin.A)[0]
    pair.capture.copy(data, origin=Origin.B, type=Chunk.HEARTBEAT_ACK)
    pair.assert_passes()
    pair.capture[data + 1]["type"] = Chunk.DATA
    pair.assert_finds(stale_output=1)


def test_a_slow_takeover(pair):
    before_ms = pair.assert_passes()["takeover_ms"][0]
    pair.fault("power-off")["begin_ns"] -= 150 * MS
    assert pair.assert_fails("The takeover after the power-off")["takeover_ms"][0] == pytest.approx(before_ms + 150)


def test_a_takeover_too_many(pair):
    pair.expect["takeovers"] = 1
    pair.assert_fails("The primary changed 2 times")


def test_no_takeover_follows_the_death_of_the_primary(pair):
    pair.manifest["faults"].append({"do": "kill", "host": "a", "begin_ns": pair.manifest["end_ns"]})
    pair.assert_fails("No takeover followed the kill")


@pytest.mark.parametrize("words", ["only redundant 3.50 s", "not yet redundant 4.00 s"])
def test_a_machine_rejoins_late_or_never(pair, words):
    back_ns = pair.fault("pause")["end_ns"]
    pair.manifest["end_ns"] = pair.capture[-1]["time_ns"] = back_ns + 4000 * MS
    for change in records_after(pair, back_ns):
        change["at_ns"] = back_ns + (3500 if "only" in words else 4500) * MS
    pair.assert_fails(words)


def test_a_record_that_names_a_dead_process_is_no_redundancy(pair):
    pair.expect["redundant_s"] = 1
    dead = records_after(pair, 0)[0]["record"]["primary"]
    for change in records_after(pair, pair.fault("power-off")["begin_ns"]):
        if change["record"]["primary"]["node"] == "b":
            change["record"]["standby"] = dead
    pair.assert_fails("not yet redundant")


def test_time_without_a_standby_counts_against_the_limit_only_while_no_fault_is_in_force(pair):
    del pair.expect["redundant_s"]
    pair.expect["unprotected_s"] = 1
    before = pair.assert_passes()
    assert before["unprotected_in_all_s"] > before["unprotected_s"]
    last = pair.manifest["arbiter"][-1]
    dropped_ns = pair.manifest["end_ns"]
    pair.manifest["arbiter"].append({"at_ns": dropped_ns, "record": last["record"] | {"standby": None}})
    pair.manifest["end_ns"] = pair.capture[-1]["time_ns"] = dropped_ns + 1500 * MS
    after = pair.assert_fails("unprotected for")
    assert after["unprotected_s"] == pytest.approx(before["unprotected_s"] + 1.5, abs=0.002)
    pair.manifest["faults"].append({"do": "cut-link", "begin_ns": dropped_ns})
    pair.assert_passes()


def test_a_standby_that_is_dropped_without_a_fault_fails_the_run_however_soon_it_is_back(pair):
    del pair.expect["redundant_s"]
    last = pair.manifest["arbiter"][-1]
    dropped_ns = pair.manifest["end_ns"] + 4000 * MS
    pair.manifest["arbiter"].append({"at_ns": dropped_ns, "record": last["record"] | {"standby": None}})
    pair.manifest["arbiter"].append({"at_ns": dropped_ns + MS, "record": last["record"]})
    pair.manifest["end_ns"] = pair.capture[-1]["time_ns"] = dropped_ns + 10 * MS
    pair.assert_fails("dropped its standby")
    pair.manifest["faults"].append({"do": "stop-reading", "begin_ns": dropped_ns - 200 * MS, "end_ns": dropped_ns})
    pair.assert_fails("dropped its standby")
    pair.manifest["faults"].append({"do": "cut-link", "begin_ns": dropped_ns - 200 * MS, "end_ns": dropped_ns - MS})
    pair.assert_passes()


def test_a_twin_delivers_when_its_commit_takes_effect(pair):
    pair.application.remove(pair.application.where(kind=Kind.COMMIT_CONFIRMED)[1:-1])
    pair.application[pair.application.last(kind=Kind.COMMIT_CONFIRMED)]["time_ns"] += 1000 * MS
    pair.assert_fails("The inbound message")


def test_a_twins_delivery_that_is_never_committed_is_lost(pair):
    delivery = last_confirmed_delivery(pair.application)
    pair.application.copy(delivery, len(pair.application.rows) - 1)
    pair.application.remove(delivery)
    pair.assert_finds(sacked_but_lost=1)


def test_a_twin_is_given_what_its_predecessor_committed(pair):
    committed = pair.tenures[0][last_confirmed_delivery(pair.tenures[0])]
    pair.application.copy(pair.application.where(kind=Kind.RECEIVED)[0], **dict(zip(committed.dtype.names, committed)))
    pair.assert_finds(duplicated=1)


def test_what_a_dead_twin_saw_and_did_not_commit_is_given_again_but_must_be_flagged(pair):
    again = pair.application.last(kind=Kind.RECEIVED)
    seen = pair.application[again]
    pair.tenures[0].copy(0, len(pair.tenures[0].rows) - 1, **dict(zip(seen.dtype.names, seen)))
    pair.assert_finds(seen_but_not_flagged=1)
    seen["flags"] |= Flag.MAYBE_SEEN
    pair.assert_passes()


def test_a_worker_that_resumes_in_its_generation_may_be_given_again_only_what_it_had_not_committed(pair):
    pair.manifest["application"]["workers"] = 2
    earlier = pair.tenures[0]
    seen = pair.application[pair.application.last(kind=Kind.RECEIVED)]
    seen["flags"] |= Flag.MAYBE_SEEN
    earlier.copy(0, len(earlier.rows) - 1, **dict(zip(seen.dtype.names, seen)))
    assert pair.judge()["duplicated"] > 0
    for tenure in pair.tenures[:-1]:
        tenure.copy(0, len(tenure.rows) - 1, kind=Kind.DEPOSED)
    assert pair.judge()["duplicated"] == 0
    committed = earlier[last_confirmed_delivery(earlier)]
    pair.application.copy(pair.application.where(kind=Kind.RECEIVED)[0], **dict(zip(committed.dtype.names, committed)))
    assert pair.judge()["duplicated"] == 1


def test_a_commit_that_was_never_confirmed_counts_if_the_twin_resumed_from_it(pair):
    pair.tenures[0].remove(pair.tenures[0].where(kind=Kind.COMMIT_CONFIRMED)[-20:])
    pair.assert_passes()


def test_a_deposed_twins_commit_is_confirmed(pair):
    deposed = pair.tenures[0]
    deposed.copy(deposed.last(kind=Kind.COMMIT_CONFIRMED), len(deposed.rows) - 1, id=2**31)
    pair.assert_finds(commit_forgotten=1)


def begin_lineage(pair, epoch):
    for change in pair.manifest["arbiter"]:
        if change["record"]["epoch"] >= epoch:
            change["record"]["lineage"] += 1


def test_a_twin_starts_from_nothing_though_the_lineage_goes_on(pair):
    pair.tenures[1][0]["due_ns"] = 0
    pair.expect["restarts"] = "reported"
    assert pair.judge()["defects"]["commit_forgotten"] > 0
    begin_lineage(pair, epoch=3)  # Seconds too late to excuse it.
    assert pair.judge()["defects"]["commit_forgotten"] > 0


def test_a_twin_may_start_from_nothing_in_a_new_lineage_only_where_restarts_are_allowed(pair):
    pair.tenures[1][0]["due_ns"] = 0
    begin_lineage(pair, epoch=2)
    assert pair.judge()["defects"]["commit_forgotten"] > 0
    pair.expect["restarts"] = "reported"
    assert "commit_forgotten" not in pair.judge()["defects"]


def test_a_twin_may_not_start_from_an_old_checkpoint_even_if_told_of_a_loss_in_a_new_lineage(pair):
    heir = pair.tenures[1]
    heir[0]["size"] //= 2
    pair.expect["restarts"] = "reported"
    heir.copy(0, kind=Kind.STATE_LOST)
    assert pair.judge()["defects"]["commit_forgotten"] > 0
    begin_lineage(pair, epoch=2)
    assert pair.judge()["defects"]["commit_forgotten"] > 0


def test_a_deposed_twin_may_commit_again_only_after_a_loss_and_in_a_new_lineage(pair):
    deposed = pair.tenures[0]
    confirmation, late_ns = deposed.last(kind=Kind.COMMIT_CONFIRMED), int(pair.application[-1]["time_ns"])
    deposed.copy(confirmation, len(deposed.rows) - 1, id=2**31, time_ns=late_ns)
    pair.expect["restarts"] = "reported"
    changes = pair.manifest["arbiter"]
    changes.append({"at_ns": late_ns, "record": changes[-1]["record"] | {"lineage": 1}})
    assert pair.judge()["defects"]["commit_forgotten"] > 0
    deposed.copy(confirmation, len(deposed.rows) - 2, kind=Kind.STATE_LOST, time_ns=late_ns)
    assert "commit_forgotten" not in pair.judge()["defects"]
    changes.pop()
    assert pair.judge()["defects"]["commit_forgotten"] > 0


def test_a_failure_notice_is_repeated(pair):
    sent = pair.application.last(kind=Kind.SENT)
    pair.application.copy(sent, kind=Kind.CLOSED)
    pair.application.copy(sent, kind=Kind.SEND_FAILED, flags=Flag.TRANSMITTED)
    pair.assert_passes()
    pair.application.copy(sent + 1)
    pair.assert_finds(notice_repeated=1)
