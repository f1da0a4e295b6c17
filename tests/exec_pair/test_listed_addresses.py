"""A peer may list any address in its handshake. That gives it nothing of another peer's."""

import errno

import pytest
from lab import eventually

ONE, TWO, ALSO, PRIVATE = "192.0.2.21", "192.0.2.22", "192.0.2.23", "192.0.2.29"
# It says what it reads. It answers that where it came from, or at the address that follows an "@".
ECHO = """
ours = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, address = ours.recvfrom(100)
    say("read", message.decode())
    try: ours.sendto(message, (message.partition(b"@")[2].decode() or address[0], PORT))
    except OSError as error: say("refused", error.errno)
"""
LINKS = """
links = {{address: sctp() for address in {addresses}}}
for address, ours in links.items(): ours.connect((address, PORT))
for address, ours in links.items(): ours.send(b"{who} " + address.encode())
time.sleep(100)
"""


@pytest.fixture
def gateway(lab):
    return ["--pair", "peer", "-g", lab.endpoint("p")]


def exchange(peer, message):
    peer.send(message)
    eventually(lambda: message in peer.got)


@pytest.mark.parametrize("first, second", [([PRIVATE], [PRIVATE]), ([TWO], [])], ids=["shared", "anothers"])
def test_each_peer_gets_its_own_answers_whatever_it_lists(run, listing, first, second):
    program = run(ECHO)
    one, two = listing(ONE, lists=first).connect(), listing(TWO, lists=second).connect()
    for who in b"a", b"b":
        exchange(one, who + b" one")
        exchange(two, who + b" two")
        program.stop()
        program = run(ECHO)
    assert (one.got, two.got) == ([b"a one", b"b one"], [b"a two", b"b two"])


def test_an_address_goes_to_its_owner_as_soon_as_that_has_come(run, listing):
    program = run(ECHO)
    one = listing(ONE, lists=[TWO]).connect()
    one.send(b"before@" + TWO.encode())
    program.await_saying("refused")
    two = listing(TWO).connect()
    exchange(two, b"two")
    assert one.got == []


def test_a_late_answer_does_not_go_to_a_peer_that_has_listed_its_address(run, listing):
    run(ECHO)
    one, two = listing(ONE, lists=[TWO]).connect(), listing(TWO).connect()
    exchange(two, b"two")
    two.abort()
    again = listing(TWO)
    late = b"late@" + TWO.encode()
    eventually(lambda: one.send(late) or again.got or one.got)
    assert one.got == []


def test_a_multihomed_peer_is_one_peer_at_each_of_its_addresses(run, listing):
    program = run(ECHO)
    earlier = listing(ONE, has=[ALSO]).connect()
    exchange(earlier, b"first@" + ALSO.encode())
    program.stop()
    earlier.send(b"unread")
    earlier.abort()
    later = listing(ALSO, has=[ONE]).connect()
    later.send(b"again@" + ONE.encode())
    assert run(ECHO).await_saying("read", 2) == ["unread", "again@" + ONE]
    eventually(lambda: b"again@" + ONE.encode() in later.got)


@pytest.mark.parametrize("address, lists", [(ALSO, []), (TWO, [ALSO])], ids=["its own", "listed"])
@pytest.mark.parametrize("succeeded", [False, True], ids=["same program", "successor"])
def test_an_association_that_has_ended_takes_no_address_from_a_newcomer(run, listing, address, lists, succeeded):
    """The program reads nothing. When it is told to, it writes to the newcomer's addresses."""
    text = """
ours = listening(kind=socket.SOCK_SEQPACKET)
for line in sys.stdin:
    for address in line.split():
        try: ours.sendto(address.encode(), (address, PORT))
        except OSError: pass
"""
    program = run(text)
    earlier = listing(address, lists=lists).connect()
    earlier.send(b"unread")
    earlier.abort()
    later = listing(ONE, has=[ALSO]).connect()
    program.stdin.write(f"{ONE}\n".encode())
    eventually(lambda: later.got)
    if succeeded:
        program.stop()
        program = run(text)
    program.stdin.write(f"{ONE} {ALSO} {ONE}\n".encode())
    eventually(lambda: later.got.count(ONE.encode()) == 3)
    assert [each.decode() for each in later.got] == [ONE, ONE, ALSO, ONE]


def test_the_answer_to_an_aborted_peer_does_not_go_to_a_newcomer_that_lists_its_address(run, listing):
    program = run(
        """
ours = listening(kind=socket.SOCK_SEQPACKET)
sys.stdin.readline()
while True:
    message, address = ours.recvfrom(100)
    try: ours.sendto(message, socket.MSG_DONTWAIT, address)
    except OSError: pass
"""
    )
    earlier = listing(TWO).connect()
    earlier.send(b"earlier")
    earlier.abort()
    later = listing(ONE, lists=[TWO]).connect()
    later.send(b"later")
    program.stdin.write(b"\n")
    eventually(lambda: b"later" in later.got)
    assert later.got == [b"later"]


@pytest.mark.parametrize("dialled", [TWO, ALSO])
def test_a_successors_connect_is_not_given_a_peer_that_has_listed_its_address(run, listing, dialled):
    """The second peer answers from its first address, whichever is dialled."""
    one, two = listing(ONE, lists=[TWO]), listing(TWO, has=[ALSO])
    first = run(LINKS.format(who="a", addresses=[ONE, dialled]))
    eventually(lambda: one.got and two.got)
    first.stop()
    run(LINKS.format(who="b", addresses=[dialled, ONE]))
    eventually(lambda: len(one.got + two.got) == 4)
    assert [each.decode() for each in one.got + two.got] == [f"a {ONE}", f"b {ONE}", f"a {dialled}", f"b {dialled}"]


def test_a_peer_does_not_get_what_is_sent_to_an_absent_peer_whose_address_it_lists(run, listing):
    program = run(ECHO)
    one, absent = listing(ONE, lists=[TWO]).connect(), listing(TWO)
    one.send(b"for another@" + TWO.encode())
    assert program.await_saying("refused") == [str(errno.EADDRNOTAVAIL)]
    exchange(one, b"its own")
    assert (one.got, absent.got) == ([b"its own"], [])
    assert f"The peer at {ONE} lists {TWO}" in program.log()


def test_a_successors_connect_to_a_new_peer_is_not_given_one_that_has_listed_its_address(run, listing):
    one, two = listing(ONE, lists=[TWO]), listing(TWO)
    first = run(LINKS.format(who="a", addresses=[ONE]))
    eventually(lambda: one.got)
    first.stop()
    run(LINKS.format(who="b", addresses=[TWO, ONE]))
    eventually(lambda: len(one.got + two.got) == 3)
    assert [each.decode() for each in one.got + two.got] == [f"a {ONE}", f"b {ONE}", f"b {TWO}"]
