"""A successor with several links to one peer goes on with each where its predecessor left it."""

import json

import hitless
import pytest
from lab import eventually

LINKS = """
def link(number, blocking=True):
    ours = sctp()
    if number == {bound}: ours.bind(("", PORT + 1))
    ours.setblocking(blocking)
    ours.connect_ex(PEER)
    ours.setblocking(True)
    return ours
{connect}
say("asked")
for number, ours in sorted(links.items()):
    select.select([], [ours], [])
    ours.send(b"{who} %d" % number)
time.sleep(100)
"""
IN_TURN = "links = {number: link(number) for number in range(6)}"
TWO = "links = {number: link(number) for number in range(2)}"
AT_ONCE = "links = {number: link(number, blocking=False) for number in range(6)}"
ONE_ANEW = IN_TURN + "; links[1].close(); links[1] = link(1)"
EACH_RENEWED = IN_TURN + "\nfor number in range(6): new = link(number); links[number].close(); links[number] = new"
ONE_SHUT_DOWN = IN_TURN + "; links[1].shutdown(socket.SHUT_WR); links[1] = link(1)"
LAST_RENEWED = IN_TURN + "; new = link(5); links[5].shutdown(socket.SHUT_WR); links[5] = new"
LAST_FIRST = "links = {number: link(number) for number in (5, 0, 1, 2, 3, 4)}"
UNKNOWABLE = pytest.mark.xfail(
    strict=True, reason="journal/bug-exec-links-swapped.md", shows="sorted(filter(None, streams)) =="
)
BY_CHANCE = pytest.mark.xfail(run=False, reason="journal/bug-exec-links-swapped.md")


def await_links(lab, port, count):
    listing = lambda: json.loads(lab.command(lab.primary(), "associations", "--json") or "[]")
    eventually(lambda: sum(each["peer_port"] == port for each in listing()) == count)


@pytest.mark.parametrize(
    "before, after, bound",
    [
        pytest.param(AT_ONCE, AT_ONCE, None, id="at-once"),
        pytest.param(ONE_ANEW, IN_TURN, None, id="one-anew"),
        pytest.param(ONE_SHUT_DOWN, IN_TURN, None, id="one-shut-down", marks=BY_CHANCE),
        pytest.param(EACH_RENEWED, IN_TURN, None, id="each-renewed"),
        pytest.param(LAST_RENEWED, IN_TURN, None, id="last-renewed"),
        pytest.param(LAST_FIRST, IN_TURN, 5, id="one-bound"),
        pytest.param(LAST_FIRST, IN_TURN, None, id="reordered", marks=UNKNOWABLE),
    ],
)
def test_a_twin_does_not_swap_its_links_to_one_peer(run, peer, port, before, after, bound):
    peer.listen(port)
    first = run(LINKS.format(who="a", connect=before, bound=bound))
    peer.await_messages(6)
    second = run(LINKS.format(who="b", connect=after, bound=bound))
    if after == AT_ONCE:
        second.await_saying("asked")
    first.stop()
    eventually(lambda: len(peer.got()) == 12)
    streams = [peer.got(up.association) for up in peer.of(hitless.Up)]
    assert sorted(filter(None, streams)) == [[b"a %d" % number, b"b %d" % number] for number in range(6)]


def test_a_successor_reads_the_unread_messages_of_a_link_that_was_renewed_twice(run, peer, port):
    connect = "def link(): ours = sctp(); ours.connect(PEER); return ours\n"
    peer.listen(port)
    first = run(connect + "one = link(); two = link(); one.close(); three = link(); say('renewed'); time.sleep(100)")
    first.await_saying("renewed")
    eventually(lambda: len(peer.of(hitless.Up)) == 3)
    second = peer.of(hitless.Up)[1].association
    peer.send(second, b"unread")
    peer.client.shutdown(second)
    eventually(lambda: peer.of(hitless.Down, second))
    first.stop()
    assert run(connect + "ours = link(); say('got', ours.recv(100).decode())").await_saying("got") == ["unread"]


def test_links_are_not_swapped_because_the_peer_has_ended_the_last(run, peer, port):
    peer.listen(port)
    first = run(LINKS.format(who="a", connect=ONE_ANEW, bound=None))
    peer.await_messages(6)
    first.stop()
    links = {peer.got(up.association)[0]: up.association for up in peer.of(hitless.Up) if peer.got(up.association)}
    last = links.pop(b"a 5")
    peer.send(last, b"unread")
    peer.client.shutdown(last)
    eventually(lambda: peer.of(hitless.Down, last))
    run(LINKS.format(who="b", connect=IN_TURN + "; ended = links.pop(5)", bound=None))
    eventually(lambda: len(peer.got()) == 11)
    assert {first: peer.got(each)[-1] for first, each in links.items()} == {b"a %d" % n: b"b %d" % n for n in range(5)}


def test_a_link_that_has_ended_with_unread_messages_keeps_its_place(lab, run, peer, port):
    peer.listen(port)
    first = run(LINKS.format(who="a", connect=IN_TURN, bound=None))
    peer.await_messages(6)
    first.stop()
    links = {peer.got(up.association)[0]: up.association for up in peer.of(hitless.Up)}
    ended = links.pop(b"a 0")
    peer.send(ended, b"unread")
    peer.client.shutdown(ended)
    await_links(lab, port, 5)
    run(LINKS.format(who="b", connect=IN_TURN + "; ended = links.pop(0)", bound=None))
    eventually(lambda: len(peer.got()) == 11)
    assert [peer.got(links[b"a %d" % n]) for n in range(1, 6)] == [[b"a %d" % n, b"b %d" % n] for n in range(1, 6)]


@UNKNOWABLE
@pytest.mark.parametrize("before", [IN_TURN, ONE_ANEW], ids=["in-turn", "one-anew"])
@pytest.mark.parametrize("ended", [0, 4])
@pytest.mark.parametrize("noticed", [True, False], ids=["noticed", "unnoticed"])
def test_a_link_that_the_peer_has_ended_is_opened_anew_and_shifts_no_other(
    lab, run, peer, port, before, ended, noticed
):
    peer.listen(port)
    program = LINKS.format(who="a", connect=before, bound=None)
    first = run(program.replace("time.sleep", f"links[{ended}].recv(1); say('noticed'); time.sleep"))
    peer.await_messages(6)
    if not noticed:
        first.stop()
    gone = next(up.association for up in peer.of(hitless.Up) if peer.got(up.association) == [b"a %d" % ended])
    peer.client.shutdown(gone)
    await_links(lab, port, 5)
    if noticed:
        first.await_saying("noticed")
        first.stop()
    run(LINKS.format(who="b", connect=IN_TURN, bound=None))
    eventually(lambda: len(peer.got()) == 12)
    streams = [peer.got(up.association) for up in peer.of(hitless.Up)]
    kept = [[b"a %d" % number, b"b %d" % number] for number in range(6) if number != ended]
    assert sorted(filter(None, streams)) == sorted([*kept, [b"a %d" % ended], [b"b %d" % ended]])


@pytest.mark.parametrize(
    "before, goodbyes",
    [
        pytest.param(EACH_RENEWED.replace("links[number].close()", "leave(links[number])"), 6, id="each-renewed"),
        pytest.param(f"probe = link(6); {IN_TURN}; last = link(7); probe.close(); last.close()", 0, id="probes"),
    ],
)
def test_a_gap_in_the_ranks_is_not_taken_for_a_link_that_is_down(lab, run, peer, port, before, goodbyes):
    leave = "def leave(old): old.send(b'bye'); old.recv(1); old.close()\n"
    peer.listen(port)
    first = run(leave + LINKS.format(who="a", connect=before, bound=None))
    for count in range(goodbyes):
        peer.await_messages(count + 1)
        peer.client.shutdown(peer.of(hitless.Message)[count].association)
    peer.await_messages(goodbyes + 6)
    await_links(lab, port, 6)
    first.stop()
    run(LINKS.format(who="b", connect=IN_TURN, bound=None), "--claim-within", 100)
    peer.await_messages(goodbyes + 12)
    streams = [peer.got(up.association) for up in peer.of(hitless.Up)]
    assert sorted(filter(None, streams)) == [[b"a %d" % n, b"b %d" % n] for n in range(6)] + [[b"bye"]] * goodbyes


@pytest.mark.parametrize("connect, bound, reported", [(IN_TURN, None, True), (TWO, 1, False)], ids=["alike", "bound"])
def test_links_that_only_their_order_tells_apart_are_reported(run, peer, port, connect, bound, reported):
    peer.listen(port)
    first = run(LINKS.format(who="a", connect=connect, bound=bound))
    first.await_saying("asked")
    first.stop()
    second = run(LINKS.format(who="b", connect=connect, bound=bound))
    second.await_saying("asked")
    second.stop()
    assert ("they may be swapped" in second.log(), "links_matched_by_order" in second.log()) == (reported, reported)


def test_a_link_that_may_have_moved_up_into_the_place_of_an_ended_one_is_reported(lab, run, peer, port):
    peer.listen(port)
    first = run(LINKS.format(who="a", connect=TWO, bound=None))
    peer.await_messages(2)
    peer.client.shutdown(next(each.association for each in peer.of(hitless.Message) if each.payload == b"a 0"))
    await_links(lab, port, 1)
    first.stop()
    second = run(LINKS.format(who="b", connect=TWO, bound=None))
    eventually(lambda: "they may be swapped" in second.log())
