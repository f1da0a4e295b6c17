"""The reference peer against itself, on both stacks."""

import time

import numpy
import pytest
from peer_rig import DORMANT, ENTRY, TRANSMITTED, UNORDERED, WAITED, Kind, Rig, messages, wait_until

TUNED = (
    "--rto-initial-ms 200 --rto-min-ms 100 --rto-max-ms 400 --path-max-retrans 2 --heartbeat-ms 1000 "
    "--quick-failover off --asconf off"
)
HASTY = "--rto-initial-ms 60 --rto-min-ms 60 --rto-max-ms 60 --init-max-retrans 2 --init-rto-max-ms 60"


@pytest.fixture(params=["usrsctp", "linux"])
def make_rig(request, tmp_path):
    rigs = []

    def make(**arguments):
        rigs.append(Rig(tmp_path, request.param, **arguments))
        return rigs[-1]

    yield make
    for rig in rigs:
        for side in rig.sides:
            side.end()


def assert_carried(sender, receiver):
    """Whatever the sender's stack accepted arrives once, whole, after it was due, and in stream order."""
    sender.await_status(playing=0, queued=0)
    sent = sender.records(Kind.SENT)
    assert len(sent) > 0
    receiver.await_status(received=len(sent), corrupt=0)
    received = receiver.records(Kind.RECEIVED)
    fields = ["id", "due_ns", "association", "size", "protocol", "stream"]
    assert sorted(sent[fields].tolist()) == sorted(received[fields].tolist())
    assert set(sent["id"][sent["flags"] & UNORDERED > 0]) == set(received["id"][received["flags"] & UNORDERED > 0])
    ordered = received[received["flags"] & UNORDERED == 0]
    by_stream = ordered[numpy.lexsort((ordered["stream"], ordered["association"]))]
    same_stream = (numpy.diff(by_stream["stream"]) == 0) & (numpy.diff(by_stream["association"]) == 0)
    assert (by_stream["id"][1:] > by_stream["id"][:-1])[same_stream].all()
    # A guest's clock may trail the host's by the time that the fastest `clock` command took.
    assert (received["time_ns"] - received["due_ns"]).min() > -5_000_000


@pytest.mark.parametrize(
    "ipv6, transport, switch_dials",
    [(False, "--udp-port 9899", True), (False, "", False), (True, "--udp-port 9899", False), (True, "", True)],
)
def test_carries_every_size_both_ways(make_rig, ipv6, transport, switch_dials):
    rig = make_rig(ipv6=ipv6, switch_addresses=2)
    rig.launch(20, both=f"{transport} --receive-window 262144", switch_dials=switch_dials)
    for side in rig.sides:
        side.play(
            messages(400, 0.3, 20, sizes=[2**20, 70001] + [32, 33, 250, 1500, 8000] * 20, flags=[0, 0, UNORDERED])
        )
    assert_carried(rig.switch, rig.server)
    assert_carried(rig.server, rig.switch)
    assert rig.switch.status()["sent"] == rig.server.status()["sent"] == 400


def test_echoes_on_hundreds_of_associations_and_keeps_its_record_when_killed(make_rig):
    rig = make_rig()
    rig.launch(500, switch="--echo")
    rig.server.play(messages(1000, 0.5, 500))
    assert_carried(rig.server, rig.server)
    wait_until(lambda: (rig.switch.folder / "record").stat().st_size >= (3 * 500 + 2 * 1000) * 40)
    time.sleep(0.2)
    rig.switch.process.kill()
    rig.switch.process.wait()
    assert len(rig.switch.records(Kind.RECEIVED)) == len(rig.switch.records(Kind.SENT)) == 1000


def test_churn_loses_nothing_and_accounts_for_what_was_not_offered(make_rig):
    rig = make_rig()
    rig.launch(10, switch="--dials-per-s 50")
    churn = numpy.array(
        [(n * 20_000_000, 0, n % 10, 0, 0, 0, kind, 0) for n in range(10) for kind in (Kind.CLOSE, Kind.OPEN)], ENTRY
    )
    sends = messages(600, 0.6, 10, flags=[0, 0, 0, DORMANT])
    rig.switch.play(numpy.concatenate([sends, churn]))
    assert_carried(rig.switch, rig.server)
    rig.switch.await_status(up=10, lost=0, dropped=0)
    assert len(rig.switch.records(Kind.CLOSED)) == len(rig.server.records(Kind.CLOSED)) == 10
    sent, skipped = (set(rig.switch.records(kind)["id"]) for kind in (Kind.SENT, Kind.NOT_OFFERED))
    assert len(sent) + len(skipped) == 600 and skipped >= set(sends["id"][sends["flags"] == DORMANT])


def test_a_stopped_reader_closes_its_window_and_holds_up_no_other_association(make_rig):
    rig = make_rig()
    rig.launch(2, both="--udp-port 9899 --receive-window 65536 --send-buffer 65536")
    rig.switch.tell("stop-reading 0")
    rig.switch.status()
    schedule = messages(200, 0.3, 2, sizes=[8000])
    rig.server.play(schedule)
    rig.switch.await_status(received=int((schedule["association"] == 1).sum()))
    assert rig.server.status()["queued"] > 50
    rig.switch.tell("resume-reading")
    assert_carried(rig.server, rig.switch)
    assert (rig.server.records(Kind.SENT)["flags"] & WAITED).any()


def test_abort_with_full_queues_accounts_for_every_message_and_opens_again(make_rig):
    rig = make_rig()
    rig.launch(2, switch="--send-buffer 65536")
    rig.drop_at_server("udp dport 9899 @th,160,8 0")  # Packets that begin with DATA.
    schedule = messages(2000, 0.1, 2)
    rig.switch.play(schedule)
    rig.switch.await_status(playing=0)
    rig.switch.tell("abort", "open")
    wait_until(lambda: len(rig.switch.records(Kind.UP)) == 4)
    rig.server.await_status(lost=2, up=2, received=0)
    sent, failed, dropped = (rig.switch.records(kind) for kind in (Kind.SENT, Kind.SEND_FAILED, Kind.DROPPED))
    assert sorted(failed["id"]) == sorted(sent["id"])
    assert set(failed["flags"]) == {0, TRANSMITTED}
    assert len(dropped) > 0 and sorted([*sent["id"], *dropped["id"]]) == list(schedule["id"])


def test_moves_to_the_second_path_when_the_first_dies(make_rig):
    rig = make_rig()
    rig.launch(5, switch=TUNED)
    wait_until(lambda: (rig.switch.records(Kind.PATH_CHANGED)["size"] == 5).sum() >= 5)
    rig.drop_at_server("ip daddr 192.0.2.1")
    rig.switch.play(messages(500, 1.5, 5))
    assert_carried(rig.switch, rig.server)
    wait_until(lambda: rig.switch.records(Kind.PATH_CHANGED)[["stream", "size"]].tolist().count((0, 1)) >= 5)
    assert rig.switch.status()["timeouts"] > 0 and rig.switch.status()["lost"] == 0


def test_dials_the_other_address_after_a_failure(make_rig):
    rig = make_rig()
    rig.launch(3, switch=HASTY)
    rig.drop_at_server("ip daddr 192.0.2.2")
    rig.server.tell("abort")
    wait_until(lambda: len(rig.switch.records(Kind.UP)) == 6)
    dialed = rig.switch.records(Kind.DIALED)
    assert list(dialed["stream"][dialed["association"] == 0]) == [0, 1, 0]
    assert len(rig.switch.records(Kind.LOST)) == len(rig.switch.records(Kind.DIAL_FAILED)) == 3


def test_reconfigures_its_addresses(make_rig):
    rig = make_rig(switch_addresses=2)
    rig.launch(1, both="--udp-port 9899 --asconf on")
    for command, change in ("remove-address", 2), ("add-address", 3), ("ask-primary", 4):
        rig.switch.tell(f"{command} 192.0.2.11")
        wait_until(lambda: (1, change) in rig.server.records(Kind.PATH_CHANGED)[["stream", "size"]].tolist())
        time.sleep(0.1)


def test_half_a_message_cut_off_by_an_abort_is_not_taken_for_a_corrupt_one(make_rig):
    rig = make_rig()
    rig.launch(1, both="--udp-port 9899 --receive-window 65536")
    rig.switch.tell("stop-reading")
    rig.switch.status()
    rig.server.play(messages(1, 0, 1, sizes=[2**20]))
    time.sleep(0.5)
    rig.server.tell("abort")
    rig.server.await_status(lost=1)
    time.sleep(0.1)
    rig.switch.tell("resume-reading")
    rig.switch.await_status(lost=1, up=1)
    assert rig.switch.status()["received"] == 0


@pytest.mark.parametrize("make_rig", ["usrsctp"], indirect=True)
@pytest.mark.parametrize("option, lost", [("", 1), ("--unlimited-chunk-sends", 0)])
def test_the_limit_on_sends_of_one_chunk_can_be_lifted(make_rig, option, lost):
    rig = make_rig()
    rig.launch(1, switch=option)
    rig.drop_at_server("udp dport 9899 @th,160,8 0 @th,176,16 1016")  # The only DATA chunk of that length.
    rig.switch.play(messages(400, 0.8, 1, sizes=[1000] + [32] * 399))
    rig.switch.await_status(playing=0)
    assert rig.switch.status()["fast_retransmits"] > 25 and rig.switch.status()["lost"] == lost
