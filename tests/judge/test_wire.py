"""Defects planted in the capture."""

import pytest
from recorded_run import MS, Chunk, Origin, Seen

ENDS = [Origin.A, Origin.PEERS]


def data_from(run, origin):
    """The place of a DATA chunk of a live association."""
    return run.capture.last(type=Chunk.DATA, origin=origin, association=run.steady_association())


@pytest.mark.parametrize("origin", ENDS)
def test_an_abort(run, origin):
    run.capture.copy(data_from(run, origin), type=Chunk.ABORT, flags=0)
    run.assert_finds(abort=1)


def test_an_out_of_the_blue_abort_that_reflects_the_tag(run):
    reflected = run.capture[data_from(run, Origin.PEERS)]["tag"]
    run.capture.copy(data_from(run, Origin.A), type=Chunk.ABORT, flags=1, tag=reflected)
    run.assert_finds(abort=1)


def test_a_peers_aborts_count_unless_the_workload_caused_them(run):
    run.manifest["faults"].remove(run.fault("abort"))
    run.assert_finds(abort=6)


def test_an_abort_that_answers_a_late_packet_is_normal_even_once_the_association_is_open_again(run):
    abort = run.capture.where(type=Chunk.ABORT, origin=Origin.PEERS)[0]
    late = run.capture[abort].copy()
    answer = dict(origin=Origin.A, flags=1, time_ns=run.manifest["end_ns"])
    answer |= dict(source=late["destination"], source_port=late["destination_port"])
    answer |= dict(destination=late["source"], destination_port=late["source_port"])
    run.capture.copy(abort, len(run.capture.rows) - 2, **answer)
    run.assert_passes()


@pytest.mark.parametrize("origin", ENDS)
def test_an_init(run, origin):
    run.capture.copy(data_from(run, origin), type=Chunk.INIT, tag=0, tsn=12345)
    run.assert_finds(init=1)


@pytest.mark.parametrize(
    "but",
    [
        None,
        "nothing failed",
        "the fault came later",
        "only the arbiter failed",
        "the address was in use",
        "the burst was over",
        "the gateway sent it",
    ],
)
def test_an_init_that_waited_in_the_peers_host_for_a_dead_address_is_older_than_the_association(run, but):
    capture, abort = run.capture, run.fault("abort")
    echo = capture[capture.where(abort["begin_ns"], type=Chunk.ECHO)[0]].copy()
    opened, unused_address = echo["time_ns"], capture.rows["destination"].max() + 1

    def send(after_ms, **fields):
        at = opened + after_ms * MS
        fields = {name: echo[name] for name in ("origin", "source", "source_port", "destination_port")} | fields
        fields = dict(kind=Seen.FIRST_CHUNK, time_ns=at, destination=unused_address) | fields
        capture.copy(0, capture.where(at)[0] - 1, **fields)

    if but != "nothing failed":
        outage = dict(do="cut-peers", target="standby", host="b", begin_ns=abort["begin_ns"], end_ns=int(opened) + MS)
        outage |= {
            "the fault came later": dict(begin_ns=int(opened) + MS, end_ns=int(opened) + 2 * MS),
            "only the arbiter failed": dict(do="pause", target="arbiter", host="arbiter"),
        }.get(but, {})
        run.manifest["faults"].append(abort | outage)
    for after_ms in {"the address was in use": [50], "the burst was over": range(100, 300, 50)}.get(but, []):
        send(after_ms, type=Chunk.HEARTBEAT_ACK, tag=echo["tag"])
    back = dict(origin=Origin.A, source=echo["destination"], destination=echo["source"])
    back |= dict(source_port=echo["destination_port"], destination_port=echo["source_port"])
    send(300, type=Chunk.HEARTBEAT_ACK, tag=echo["tag"])
    send(300, type=Chunk.INIT, tag=0, tsn=12345, **(back if but == "the gateway sent it" else {}))
    run.assert_finds(init=1) if but else run.assert_passes()


@pytest.mark.parametrize("origin", ENDS)
def test_a_new_tag(run, origin):
    run.capture.copy(data_from(run, origin), tag=12345)
    run.assert_finds(tag_change=1)


def test_the_gateway_closes_an_association(run):
    sack = run.capture.last(type=Chunk.SACK, tag=run.capture[data_from(run, Origin.A)]["tag"])
    run.capture.copy(sack, type=Chunk.SHUTDOWN)
    run.assert_finds(shutdown=1)


def test_an_unreachable_counts_from_a_machine_even_where_restarts_are_allowed(run):
    run.expect["restarts"] = "reported"
    run.capture.copy(data_from(run, Origin.PEERS), kind=Seen.UNREACHABLE)
    run.assert_passes()
    run.capture.copy(data_from(run, Origin.A), kind=Seen.UNREACHABLE)
    run.assert_finds(unreachable=1)


def test_a_tsn_may_be_sent_again_after_its_sack_but_only_with_the_same_bytes(run):
    data = data_from(run, Origin.A)
    run.capture.copy(data, len(run.capture.rows) - 2)
    run.assert_passes()
    run.capture[-2]["digest"] ^= 1
    run.assert_finds(tsn_reused=1)


def test_a_malformed_packet(run):
    run.capture.copy(data_from(run, Origin.A), kind=Seen.UNDECODABLE)
    run.assert_finds(undecodable=1)


def test_a_capture_that_dropped_packets_is_no_pass(run):
    run.capture.copy(data_from(run, Origin.A), kind=Seen.DROPPED, tsn=7, digest=0)
    assert run.assert_finds(status=2, capture_dropped=7)["capture"]["dropped"] == 7


def test_a_capture_that_was_killed_is_no_pass(run):
    run.capture.remove(-1)
    run.assert_finds(status=2, capture_cut_short=1)


def test_a_capture_that_overlooked_a_message_is_no_pass(run):
    data = run.capture[data_from(run, Origin.A)]
    run.capture.remove(run.capture.where(type=Chunk.DATA, tag=data["tag"], tsn=data["tsn"]))
    run.assert_finds(status=2, capture_missed=1)
