"""Debian's Kamailio as a proxy, whose successor numbers the links anew."""

import re
import socket

import hitless
import pytest
from lab import PEER, TIMEOUT_S, eventually
from soak_kamailio import LIBRARIES
from test_out_of_reach import wrapped

CONFIGURATION = f"""
log_stderror=yes
enable_sctp=1
sctp_children=1
children=1
disable_tcp=yes
auto_aliases=no
listen=sctp:192.0.2.1:%(port)d
listen=udp:127.0.0.1:%(port)d
mpath="{LIBRARIES}/modules"
loadmodule "sctp.so"
request_route {{ forward(); }}
"""


def request(server_port, client_port, call):
    lines = [f"MESSAGE sip:a@{PEER}:{server_port};transport=sctp SIP/2.0"]
    lines += [f"Via: SIP/2.0/SCTP {PEER}:{client_port};branch=z9hG4bK{call}", "From: <sip:b@b>;tag=1", "To: <sip:a@a>"]
    return "\r\n".join([*lines, f"Call-ID: {call}", "CSeq: 1 MESSAGE", "Content-Length: 0", "", ""]).encode()


def calls_in(messages):
    return [int(re.search(rb"Call-ID: (\d+)", each)[1]) for each in messages]


def test_the_response_to_a_predecessors_forward_reaches_its_own_client(run, peer, port, tmp_path):
    (tmp_path / "k.cfg").write_text(CONFIGURATION % dict(port=port))
    script = wrapped(tmp_path, f"exec /usr/sbin/kamailio -DD -E -f {tmp_path}/k.cfg -Y $(mktemp -d -p {tmp_path})")
    peer.listen(port + 1)
    first, clients = run(script, "--finished-by", "answer"), {}
    for count, client_port in enumerate(range(20000, 20004), 1):
        clients[client_port] = peer.connect(port, client_port)
        peer.send(clients[client_port], request(port + 1, client_port, client_port))
        peer.await_messages(count)
    peer.client.shutdown(clients.pop(20000))
    eventually(lambda: peer.of(hitless.Down))
    forwards = peer.of(hitless.Message)[1:]
    first.crash()
    run(script, "--finished-by", "answer")
    peer.await_messages(7)
    for each in forwards:
        peer.send(each.association, b"SIP/2.0 200 OK" + each.payload[each.payload.index(b"\r\n") :])
    peer.await_messages(10)
    calls = {client_port: calls_in(peer.got(link)) for client_port, link in clients.items()}
    assert calls == {client_port: [client_port] for client_port in clients}


@pytest.mark.parametrize("via_has_port", [True, False])
def test_one_that_comes_by_udp_reaches_its_client_or_is_listed(run, peer, port, aside, tmp_path, via_has_port):
    (tmp_path / "k.cfg").write_text(CONFIGURATION % dict(port=port))
    script = wrapped(tmp_path, f"exec /usr/sbin/kamailio -DD -E -f {tmp_path}/k.cfg -Y $(mktemp -d -p {tmp_path})")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", port + 1))
        server.settimeout(TIMEOUT_S)
        first, clients, forwards = run(script, "--finished-by", "answer"), {}, []
        for client_port in range(20000, 20004):
            clients[client_port] = peer.connect(port, client_port)
            last = request(port + 1, client_port if via_has_port else 5060, client_port)
            last = last.replace(PEER.encode(), b"127.0.0.1", 1).replace(b"=sctp", b"=udp")
            peer.send(clients[client_port], last)
            forwards.append(server.recv(4000))
        peer.client.shutdown(clients.pop(20000))
        eventually(lambda: aside.has_consumed_the_end_of(port, 20000))  # Or the successor numbers that link too.
        first.crash()
        run(script, "--finished-by", "answer")
        peer.send(clients[20003], last)
        server.recv(4000)
        for each in forwards:
            server.sendto(b"SIP/2.0 200 OK" + each[each.index(b"\r\n") :], ("127.0.0.1", port))

    def listed():
        return sorted(calls_in(each for each in aside.payloads() if each.startswith(b"SIP")))

    eventually(lambda: len(peer.got()) >= len(clients) and listed())
    assert listed() == [20000]
    for client_port, link in clients.items():
        assert calls_in(peer.got(link)) == [client_port]


@pytest.mark.parametrize("neighbour_is_new", [False, True])
def test_the_response_for_a_client_that_has_left_is_kept_from_its_neighbour(run, peer, port, aside, neighbour_is_new):
    asked = request(port + 1, 5060, 1)
    response = b"SIP/2.0 200 OK" + asked[asked.index(b"\r\n") :]
    first = run("ours = listening(kind=socket.SOCK_SEQPACKET)\nwhile True: ours.recv(2000); say('read')")
    leaver = peer.connect(port, 20000)
    neighbour = None if neighbour_is_new else peer.connect(port, 20001)
    peer.send(leaver, asked)
    first.await_saying("read")
    peer.client.shutdown(leaver)
    eventually(lambda: aside.has_consumed_the_end_of(port, 20000))
    first.crash()
    text = f"ours = listening().accept()[0]; ours.recv(9); ours.send({response}); ours.send(b'last'); time.sleep(99)"
    run(text).await_turn()
    peer.send(neighbour or peer.connect(port, 20001), b"go")
    assert peer.await_last(b"last") == [b"last"]
    assert aside.await_payloads(1, "unsent") == [response]
