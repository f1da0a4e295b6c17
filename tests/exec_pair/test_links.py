"""A successor never writes to another link's association. Links that nothing tells apart are opened anew."""

import json

import hitless
import pytest
from lab import SERVICE, Peer, Program, eventually

LINKS = """
def link(number, blocking=True):
    ours = sctp()
    if number in {bound}: ours.bind(("", 20000 + 4 * PORT + number))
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


def await_links(lab, port, count):
    def listing():
        return json.loads(lab.command(lab.primary(), "associations", "--json") or "[]")

    eventually(lambda: sum(each["peer_port"] == port for each in listing()) == count)


def start(run, who, connect, bound=()):
    return run(LINKS.format(who=who, connect=connect, bound=bound))


def streams(peer, messages):
    peer.await_messages(messages)
    return sorted(filter(None, [peer.got(up.association) for up in peer.of(hitless.Up)]))


def expected(kept=(), anew=()):
    whole = [[b"a %d" % number, b"b %d" % number] for number in kept]
    return sorted(whole + [[b"%c %d" % (who, number)] for number in anew for who in b"ab"])


def link_of(peer, number):
    return next(each.association for each in peer.of(hitless.Message) if each.payload == b"a %d" % number)


@pytest.mark.parametrize(
    "before, after",
    [
        pytest.param(AT_ONCE, AT_ONCE, id="at-once"),
        pytest.param(ONE_ANEW, IN_TURN, id="one-anew"),
        pytest.param(ONE_SHUT_DOWN, IN_TURN, id="one-shut-down"),
        pytest.param(EACH_RENEWED, IN_TURN, id="each-renewed"),
        pytest.param(LAST_RENEWED, IN_TURN, id="last-renewed"),
        pytest.param(LAST_FIRST, IN_TURN, id="reordered"),
    ],
)
def test_a_twin_does_not_swap_its_links_to_one_peer(run, peer, port, before, after):
    peer.listen(port)
    first = start(run, "a", before)
    peer.await_messages(6)
    second = start(run, "b", after)
    if after == AT_ONCE:
        second.await_saying("asked")
    first.stop()
    assert streams(peer, 12) == expected(anew=range(6))
    eventually(lambda: all(peer.of(hitless.Down, link_of(peer, number)) for number in range(6)))
    assert "Bind their ports" in second.log()


@pytest.mark.parametrize("bound", [range(6), range(1, 6)], ids=["all", "all but one"])
def test_links_from_bound_ports_are_kept_in_any_order(run, peer, port, bound):
    peer.listen(port)
    first = start(run, "a", LAST_FIRST, bound)
    peer.await_messages(6)
    first.stop()
    start(run, "b", IN_TURN, bound)
    assert streams(peer, 12) == expected(kept=range(6))


@pytest.mark.parametrize("leave", ["close()", "shutdown(socket.SHUT_WR)"])
def test_an_only_link_is_kept_though_it_was_opened_anew(run, peer, port, leave):
    peer.listen(port)
    first = start(run, "a", f"old = link(0); old.{leave}; links = {{0: link(0)}}")
    peer.await_messages(1)
    first.stop()
    start(run, "b", "links = {0: link(0)}")
    assert streams(peer, 2) == expected(kept=[0])


@pytest.mark.parametrize("ended, bound, kept", [(0, (), []), (1, (), []), (0, (1,), [1])])
def test_no_link_takes_the_place_of_one_that_the_peer_has_ended(lab, run, peer, port, ended, bound, kept):
    peer.listen(port)
    first = start(run, "a", TWO, bound)
    peer.await_messages(2)
    peer.client.shutdown(link_of(peer, ended))
    await_links(lab, port, 1)
    first.crash()
    start(run, "b", f"links = {{number: link(number) for number in {ended, 1 - ended}}}", bound)
    assert streams(peer, 4) == expected(kept, anew={0, 1} - {*kept})


def test_the_only_link_that_is_back_after_an_outage_is_still_one_of_several(lab, run, peer, port):
    peer.listen(port)
    first = start(run, "a", TWO + "; [(each.recv(1), each.close()) for each in links.values()]; links = {1: link(1)}")
    eventually(lambda: len(peer.of(hitless.Up)) == 2)
    for up in peer.of(hitless.Up):
        peer.client.shutdown(up.association)
    peer.await_messages(1)
    first.stop()
    start(run, "b", TWO)
    assert streams(peer, 3) == [[b"a 1"], [b"b 0"], [b"b 1"]]


@pytest.mark.parametrize("has_ended", [False, True], ids=["up", "ended"])
def test_the_unread_messages_of_one_of_several_links_are_set_aside(lab, run, peer, port, aside, has_ended):
    peer.listen(port)
    first = start(run, "a", TWO)
    peer.await_messages(2)
    first.stop()
    peer.send(link_of(peer, 0), b"unread")
    eventually(lambda: aside.command("export", "--waiting"))
    if has_ended:
        peer.client.shutdown(link_of(peer, 0))
        await_links(lab, port, 1)
    start(run, "b", TWO)
    assert streams(peer, 4) == expected(anew=range(2))
    assert aside.await_payloads(1, "unread") == [b"unread"]


def test_links_that_were_dialled_at_different_addresses_of_one_peer_are_kept(lab, name, port, tmp_path):
    """The program runs at the single gateway, since only the pair has two addresses."""
    peer = Peer(name, lab.endpoint(lab.primary()), "lab")
    peer.listen(port)

    def start_beside(who, order):
        connect = f"links = {{}}\nfor number in {order}: PEER = {SERVICE}[number], PORT; links[number] = link(number)"
        options = ["-a", name, "--pair", "peer", "-g", lab.endpoint("p"), "--aside", tmp_path / "aside"]
        return Program(LINKS.format(who=who, connect=connect, bound=()), port, options, tmp_path / who)

    with peer.client:
        first = start_beside("a", (0, 1))
        peer.await_messages(2)
        first.stop()
        second = start_beside("b", (1, 0))
        assert streams(peer, 4) == expected(kept=range(2))
        second.stop()


def test_a_program_with_one_link_keeps_it_though_an_earlier_one_had_two(run, peer, port):
    peer.listen(port)
    for who, connect, messages in ("z", TWO, 2), ("a", "links = {0: link(0)}", 3), ("b", "links = {0: link(0)}", 4):
        program = start(run, who, connect)
        peer.await_messages(messages)
        program.stop()
    assert streams(peer, 4) == [[b"a 0", b"b 0"], [b"z 0"], [b"z 1"]]


def test_a_port_that_is_drawn_by_chance_does_not_name_a_link(run, peer, port):
    """The successor draws ports until it has that of one of the links, and connects from there for another."""
    count = 100
    peer.listen(port)
    first = start(run, "a", f"links = {{number: link(number) for number in range({count})}}")
    peer.await_messages(count)
    first.stop()
    ports = {up.peer_port for up in peer.of(hitless.Up) if up.association != link_of(peer, 0)}
    draw = f"""
while (drawn := sctp()).bind(("", 0)) or drawn.getsockname()[1] not in {ports}: drawn.close()
drawn.connect(PEER); links = {{0: drawn}}
"""
    start(run, "b", draw)
    assert [b"b 0"] in streams(peer, count + 1)
