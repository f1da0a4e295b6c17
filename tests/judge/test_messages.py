"""Defects planted in the records of the two ends."""

import numpy as np
import pytest
from recorded_run import MS, TAG_REFLECTED, Chunk, Flag, Kind, Origin


@pytest.fixture(params=["inbound", "outbound"])
def delivery(request, run):
    """The receiver's record, and the place in it of the last message of a steady association."""
    association = run.steady_association()
    receiver = run.application if request.param == "inbound" else run.peer_of(association)
    return receiver, receiver.last(kind=Kind.RECEIVED, association=association)


def lose_inbound(run):
    index = run.application.last(kind=Kind.RECEIVED, association=run.steady_association())
    message = run.application[index].copy()
    run.application.remove(index)
    return message


def lose_outbound(run, association):
    """Returns the place of its send in the application's record."""
    peer = run.peer_of(association)
    index = peer.last(kind=Kind.RECEIVED, association=association)
    sent = run.application.last(kind=Kind.SENT, association=association, id=peer[index]["id"])
    peer.remove(index)
    return sent


def take_back_sacks(run, message):
    """Turns each SACK of the message's last chunk into one of what came before. Returns the first such SACK."""
    capture = run.capture
    data = capture.where(type=Chunk.DATA, origin=Origin.PEERS, association=message["association"], id=message["id"])[0]
    tsn = capture[capture.where(type=Chunk.DATA, tag=capture[data]["tag"])]["tsn"].max()
    flow = dict(destination=capture[data]["source"], destination_port=capture[data]["source_port"])
    sacks = capture.where(capture[data]["time_ns"], type=Chunk.SACK, **flow)
    capture.rows["digest"][sacks] = 0
    last = sacks[capture[sacks]["tsn"] == tsn]
    capture.rows["tsn"][last] -= 1
    return last[0]


def fail_association(run, association, told=True, flags=0):
    for table in (run.peer_of(association), run.application)[: 2 if told else 1]:
        up = table.last(kind=Kind.UP, association=association)
        table.copy(up, len(table.rows) - 1, kind=Kind.LOST, flags=flags, time_ns=run.manifest["end_ns"])


def test_the_untouched_run_passes_with_its_aborts_closes_and_retransmissions(run):
    report = run.assert_passes()
    assert report["messages"] == sum(len(table.where(kind=Kind.SENT)) for table in (*run.peers, run.application))
    assert report["peer_retransmissions"] > 0
    assert sum(profile["delivered"] for profile in report["by_profile"].values()) == report["delivered"]


def test_a_duplicate(run, delivery):
    receiver, index = delivery
    receiver.copy(index)
    assert run.assert_finds(duplicated=1)["duplicated"] == 1


def test_two_messages_of_a_stream_change_places(run, delivery):
    receiver, index = delivery
    stream = receiver.where(kind=Kind.RECEIVED, association=receiver[index]["association"], stream=1)[-2:]
    receiver.rows[stream] = receiver.rows[stream[::-1]]
    assert run.assert_finds(reordered=1)["reordered"] == 1


def test_one_stream_may_overtake_another(run, delivery):
    receiver, index = delivery
    stream = receiver.where(kind=Kind.RECEIVED, association=receiver[index]["association"], stream=1)
    receiver.rows = receiver.rows[sorted(range(len(receiver.rows)), key=lambda row: row in stream)]
    run.assert_passes()


@pytest.mark.parametrize("flag, defect", [(Flag.CORRUPT, "corrupted"), (Flag.MISROUTED, "misrouted")])
def test_a_bad_payload_or_a_wrong_stream(run, delivery, flag, defect):
    receiver, index = delivery
    receiver[index]["flags"] |= flag
    lost = "sacked_but_lost" if receiver is run.application else "accepted_but_lost"
    assert run.assert_finds(**{defect: 1, lost: 1})["corrupted"] == 1


def test_a_wrong_payload_protocol_identifier(run, delivery):
    receiver, index = delivery
    receiver[index]["protocol"] = receiver[index]["protocol"].byteswap()
    run.assert_finds(wrong_protocol=1)


def test_a_message_that_nobody_sent(run):
    association = run.steady_association()
    run.application[run.application.last(kind=Kind.SENT, association=association)]["kind"] = Kind.NOT_OFFERED
    run.assert_finds(invented=1, refused_while_up=1)


def test_a_sacked_message_is_never_delivered(run):
    lose_inbound(run)
    assert run.assert_finds(sacked_but_lost=1)["lost"] == 1


def test_an_unsacked_message_is_never_delivered_though_its_association_lives(run):
    take_back_sacks(run, lose_inbound(run))
    assert run.assert_finds(undelivered=1)["lost"] == 1


@pytest.mark.parametrize("reach", ["sacked", "transmitted", "never_transmitted"])
def test_the_report_says_how_far_each_missing_message_had_come(run, reach):
    message = lose_inbound(run)
    association, number = int(message["association"]), int(message["id"])
    if reach != "sacked":
        take_back_sacks(run, message)
    if reach == "never_transmitted":
        copies = run.capture.where(type=Chunk.DATA, origin=Origin.PEERS, association=association, id=number)
        run.capture.rows["id"][copies] += 1
    report = run.judge()
    assert report["missing"] == [
        {"association": association, "direction": "inbound", "reach": reach, "ids": [[number, number]]}
    ]
    assert f"inbound messages, {reach == 'sacked':d} had been SACKed" in " ".join(report["notes"])


def test_the_report_says_that_a_missing_send_was_accepted_and_sacked(run):
    lose_outbound(run, run.steady_association())
    report = run.judge()
    assert [(each["direction"], each["reach"]) for each in report["missing"]] == [("outbound", "sacked")]
    assert "accepted sends, 1 had been SACKed" in " ".join(report["notes"])


def test_an_unsacked_message_may_fail_with_its_association_but_not_one_sacked_in_a_gap_block(run):
    run.expect["restarts"] = "reported"
    message = lose_inbound(run)
    sack = take_back_sacks(run, message)
    fail_association(run, message["association"])
    run.assert_passes()
    run.capture[sack]["tsn"] -= 1
    run.capture[sack]["digest"] = 2 << 16 | 2
    run.assert_finds(sacked_but_lost=1)


@pytest.mark.parametrize("destroyed, told", [(True, True), (True, False), (False, True)])
def test_a_sacked_message_may_be_missing_only_if_every_copy_was_destroyed_and_that_was_said(run, destroyed, told):
    run.expect["restarts"] = "reported"
    fail_association(run, lose_inbound(run)["association"], flags=Flag.MAY_BE_MISSING if told else 0)
    if destroyed:
        run.manifest["faults"].append({"do": "wipe", "host": "a", "begin_ns": run.manifest["end_ns"]})
    if destroyed and told:
        assert run.assert_passes()["destroyed_and_reported"] == 1
    else:
        run.assert_finds(sacked_but_lost=1)


@pytest.mark.parametrize("named_again", [False, True])
def test_a_standby_that_has_restarted_is_no_copy_until_the_record_names_it_again(run, named_again):
    run.expect["restarts"] = "reported"
    fail_association(run, lose_inbound(run)["association"], flags=Flag.MAY_BE_MISSING)
    end_ns = run.manifest["end_ns"]
    for incarnation, before_ms in [(1, 900), (2, 300)][: 1 + named_again]:
        members = {"primary": {"node": "a", "incarnation": 1}, "standby": {"node": "b", "incarnation": incarnation}}
        record = {"epoch": 1, "lineage": 1} | members
        run.manifest["arbiter"].append({"at_ns": end_ns - before_ms * MS, "record": record})
    run.manifest["faults"] += [
        {"do": "kill", "host": "b", "begin_ns": end_ns - 700 * MS, "end_ns": end_ns - 500 * MS},
        {"do": "wipe", "host": "a", "begin_ns": end_ns},
    ]
    assert run.judge()["defects"].get("sacked_but_lost", 0) == named_again


@pytest.mark.parametrize("still_cut_off", [False, True])
def test_a_primary_that_is_cut_off_holds_the_only_copy_even_after_a_fresh_start(run, still_cut_off):
    run.expect["restarts"] = "reported"
    fail_association(run, lose_inbound(run)["association"], flags=Flag.MAY_BE_MISSING)
    end_ns = run.manifest["end_ns"]
    for lineage, node, before_ms in [(1, "a", 900), (2, "b", 300)]:
        record = {"epoch": lineage, "lineage": lineage, "primary": {"node": node, "incarnation": 1}, "standby": None}
        run.manifest["arbiter"].append({"at_ns": end_ns - before_ms * MS, "record": record})
    mended_ns = None if still_cut_off else end_ns - 100 * MS
    run.manifest["faults"] += [
        {"do": "isolate", "host": "a", "begin_ns": end_ns - 700 * MS, "end_ns": mended_ns},
        {"do": "wipe", "host": "a", "begin_ns": end_ns},
    ]
    assert run.judge()["defects"].get("sacked_but_lost", 0) == (not still_cut_off)


def test_an_accepted_send_is_neither_received_nor_listed(run):
    lose_outbound(run, run.steady_association())
    assert run.assert_finds(accepted_but_lost=1)["lost"] == 1


def test_a_send_is_listed_though_its_association_lives(run):
    run.application.copy(lose_outbound(run, run.steady_association()), kind=Kind.SEND_FAILED, flags=0)
    run.assert_finds(refused_while_up=1)


def test_a_send_that_arrived_may_be_listed_as_unknown_but_not_as_never_sent(run):
    run.expect["restarts"] = "reported"
    association = run.steady_association()
    sent = run.application.last(kind=Kind.SENT, association=association)
    run.application.copy(sent, kind=Kind.SEND_FAILED, flags=Flag.TRANSMITTED)
    fail_association(run, association)
    run.assert_passes()
    run.application[sent + 1]["flags"] = 0
    run.assert_finds(never_sent_but_arrived=1)


def test_a_message_never_leaves_its_senders_queue(run):
    run.manifest["scheduled"]["outbound"] += 1
    run.assert_finds(unplayed=1)


def test_an_ended_association_excuses_workers_from_no_other_associations_schedule(pair):
    pair.manifest["application"]["workers"] = 2
    ended = pair.steady_association()
    last = pair.application.last(kind=Kind.RECEIVED, association=ended)
    pair.application.copy(last, kind=Kind.CLOSED, flags=0)
    pair.peer_of(ended).copy(pair.peer_of(ended).last(kind=Kind.SENT, association=ended), kind=Kind.CLOSED, flags=0)
    rows = np.concatenate([tenure.rows for tenure in pair.tenures])
    sent = rows["association"][rows["kind"] == Kind.SENT]
    by_association = np.bincount(sent, minlength=pair.manifest["associations"]).tolist()
    scheduled = pair.manifest["scheduled"] | {"outbound_by_association": by_association}
    pair.manifest["scheduled"] = scheduled

    def unplayed_with_more_for(association):
        scheduled["outbound"] += 10_000
        by_association[association] += 10_000
        return pair.judge()["defects"].get("unplayed", 0)

    assert unplayed_with_more_for(ended) == 0
    assert unplayed_with_more_for(pair.steady_association()) > 9_000


def test_an_association_fails(run):
    fail_association(run, run.steady_association())
    assert run.assert_finds(restarted=1)["restarts"] == 1


def test_only_the_application_sees_a_failure_which_is_normal_if_the_peer_had_closed(run):
    closed = run.application.last(kind=Kind.CLOSED)
    run.application[closed]["kind"] = Kind.LOST
    run.assert_passes()
    run.application.copy(closed, association=run.steady_association())
    run.assert_finds(restarted=1)


def test_an_association_may_fail_only_if_the_application_is_told(run):
    run.expect["restarts"] = "reported"
    fail_association(run, run.steady_association(), told=False)
    run.assert_finds(unreported_failure=1)


@pytest.mark.parametrize("lacking", [None, "order to close", "notice", "completion", "leave to restart"])
def test_a_close_that_the_peer_gave_up_may_be_told_as_graceful_only_if_the_peer_then_completed_it(run, lacking):
    run.expect["restarts"] = "none" if lacking == "leave to restart" else "reported"
    closed = run.application.last(kind=Kind.CLOSED)
    association = run.application[closed]["association"]
    peer = run.peer_of(association)
    peer[peer.last(kind=Kind.CLOSED, association=association)]["kind"] = Kind.LOST
    if lacking == "order to close":
        peer.remove(peer.last(kind=Kind.CLOSE, association=association))
    if lacking == "notice":
        run.application.remove(closed)
    if lacking != "completion":
        completion = run.capture[run.capture.last(type=Chunk.COMPLETE, origin=Origin.PEERS)]
        asked = run.capture[run.capture.last(type=Chunk.SHUTDOWN_ACK, destination_port=completion["source_port"])]
        completion["tag"], completion["flags"] = asked["tag"], TAG_REFLECTED
    if lacking is None:
        assert run.assert_passes()["restarts"] == 1
    else:
        run.assert_finds(**{"restarted" if lacking == "leave to restart" else "unreported_failure": 1})


def test_word_that_state_was_lost_covers_only_associations_that_the_application_had_not_heard_of(run):
    run.expect["restarts"] = "reported"
    association = run.steady_association()
    fail_association(run, association, told=False)
    run.application.copy(0, len(run.application.rows) - 1, kind=Kind.STATE_LOST, association=2**32 - 1)
    run.assert_finds(unreported_failure=1)
    run.application.remove(run.application.where(kind=Kind.UP, association=association))
    run.assert_passes()


def test_an_association_never_comes_up(run):
    association = run.steady_association()
    peer = run.peer_of(association)
    peer.remove(peer.where(kind=Kind.UP, association=association))
    run.assert_finds(never_up=1)


def test_a_stall_counts_from_when_the_message_was_due(run, delivery):
    receiver, index = delivery
    receiver[index]["time_ns"] = receiver[index]["due_ns"] + 3001 * MS
    assert run.assert_fails("waited 3001.0 ms")["max_stall_ms"] == 3001


def test_a_wait_behind_a_blocking_fault_counts_from_its_end_and_is_shown_apart(run):
    fault = run.fault("stop-reading")
    blocked = run.application.where(fault["end_ns"], kind=Kind.RECEIVED)[0]
    assert run.assert_passes()["by_direction"]["inbound"]["behind_faults"]["messages"] > 200
    run.application[blocked]["time_ns"] = fault["end_ns"] + 3200 * MS
    assert run.assert_fails("waited 3200.0 ms")["by_direction"]["inbound"]["behind_faults"]["max_ms"] == 3200


def test_a_fault_excuses_only_the_direction_that_it_blocks(run):
    run.expect["max_stall_ms"] = 1300
    run.assert_passes()
    run.fault("stop-reading")["do"] = "peers-stop-reading"
    run.assert_fails("The inbound message")


def test_the_p99_is_that_of_the_worse_direction(run):
    run.expect["p99_ms"] = 2900
    run.assert_passes()
    slow = run.peers[0].where(kind=Kind.RECEIVED)[:20]
    run.peers[0].rows["time_ns"][slow] = run.peers[0].rows["due_ns"][slow] + 2950 * MS
    assert 2950 <= run.assert_fails("The outbound p99")["p99_ms"] < 2965


@pytest.mark.parametrize("flags, status", [(0, 2), (Flag.WAITED, 1)])
def test_a_late_sender_makes_the_run_inconclusive_unless_it_was_held_back(run, flags, status):
    association = run.steady_association()
    peer = run.peer_of(association)
    sent = peer[peer.last(kind=Kind.SENT, association=association)]
    received = run.application[run.application.last(kind=Kind.RECEIVED, association=association, id=sent["id"])]
    sent["flags"] = flags
    sent["time_ns"] += 3500 * MS
    received["time_ns"] += 3500 * MS
    assert run.assert_fails("waited", status)["generator_was_the_limit"] == (status == 2)


@pytest.mark.parametrize(
    "wait_ms, ends_after_ms, late_ms, status",
    [(3500, 3400, 3300, 2), (3500, 3400, 100, 1), (3500, 9000, 3300, 1), (9000, 3400, 1000, 1)],
)
def test_a_late_wire_makes_the_run_inconclusive_only_if_it_explains_the_wait(
    run, wait_ms, ends_after_ms, late_ms, status
):
    received = run.peers[0][run.peers[0].last(kind=Kind.RECEIVED)]
    due_ns = int(received["due_ns"])
    received["time_ns"] = due_ns + wait_ms * MS
    spell = {"at_ns": due_ns + ends_after_ms * MS, "late_ns": late_ms * MS}
    run.manifest["wires"] = [{"p99_late_ns": 0, "spells": [spell]}]
    assert run.assert_fails("waited", status)["wire_was_the_limit"] == (status == 2)


def test_a_late_wire_excuses_no_loss(run):
    run.manifest["wires"] = [
        {"p99_late_ns": 10**10, "spells": [{"at_ns": run.manifest["end_ns"], "late_ns": 10**11}]}
    ]
    run.application.remove(run.application.where(kind=Kind.RECEIVED)[0])
    run.assert_finds(sacked_but_lost=1)


def test_a_gap_counts_from_the_oldest_waiting_message_and_not_during_a_blocking_fault(run):
    run.expect["max_gap_ms"] = 1300
    run.assert_passes()
    end_ns = run.fault("stop-reading")["end_ns"]
    late = run.application.where(end_ns, kind=Kind.RECEIVED, association=run.steady_association())
    run.application.rows["time_ns"][late] = run.application.rows["time_ns"][late].clip(end_ns + 1400 * MS)
    assert run.assert_fails("delivered none of its waiting inbound messages")["max_gap_ms"] == 1400
    run.application[late[0]]["time_ns"] = end_ns + 700 * MS
    assert run.assert_passes()["max_stall_ms"] >= 1400


def test_a_fault_never_strikes(run):
    run.manifest["faults"].append({"do": "kill", "target": "primary", "host": None, "begin_ns": None})
    run.assert_fails("never struck")


def test_the_page_needs_no_other_file_and_no_text_can_break_out_of_it(run):
    run.manifest["notes"].append("</script><script>alert(1)")
    run.judge("--html", run.folder / "report.html")
    page = (run.folder / "report.html").read_text()
    assert page.count("</script>") == 2 and "src=" not in page and "href=" not in page
