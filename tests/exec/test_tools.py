"""Debian's own tools, as client and as server. The other end is always the same tool on Linux's SCTP."""

import itertools
import os
import re
import threading

import pytest
from places import *

_ports = itertools.count(30000, 2)


def await_listener(linux, port):
    def visit():
        visitor = linux.socket()
        reached = visitor.call("connect_ex", (GATEWAY, port)) == 0
        visitor.close()
        return reached

    eventually(visit)


def test_socat_as_a_server_forks_for_each_client(linux, run):
    port = next(_ports)
    run("socat", f"SCTP6-LISTEN:{port},fork", "PIPE")
    await_listener(linux, port)
    targets = f"SCTP4-CONNECT:{GATEWAY}:{port}", f"SCTP6-CONNECT:[{GATEWAY6}]:{port}"
    clients = [linux.start(["socat", "-t0.1", "-", target]) for target in targets]
    for client in clients:
        linux.tell(client, b"echo\n")
        assert linux.read(client) == b"echo\n"
    assert [linux.finish(client) for client in clients] == [(0, b"")] * 2


def test_socat_as_a_client_carries_a_file_and_closes(linux, run):
    port, content = next(_ports), os.urandom(500_000)
    server = linux.start(["socat", "-u", f"SCTP4-LISTEN:{port}", "-"])
    eventually(lambda: linux.is_listening(port))
    client = run("socat", "-u", "-", f"SCTP4-CONNECT:{GUEST}:{port}")
    threading.Thread(target=client.communicate, args=(content,)).start()
    assert linux.finish(server) == (0, content)
    assert client.wait(TIMEOUT_S) == 0


def sctp_test(local, port, *more):
    return ["stdbuf", "-oL", "sctp_test", "-H", local, "-P", str(port), "-d", "2", *map(str, more)]


def sizes(output, call):
    return re.findall(rb"%s\(sk=\d+[^)]*\)\s+(?:Data )?(\d+) bytes" % call, output)


@pytest.mark.parametrize("style", [(), ("-T",)], ids=["one-to-many", "one-to-one"])
def test_sctp_test_as_a_client(linux, run, style):
    port = next(_ports)
    server = linux.start(sctp_test(GUEST, port, "-l", *style))
    eventually(lambda: linux.is_listening(port))
    client = run(*sctp_test(GATEWAY, port + 1, "-s", "-h", GUEST, "-p", port, "-c", 2, "-x", 1, *style))
    sent = sizes(client.communicate(timeout=TIMEOUT_S)[0], b"sendmsg")
    assert client.returncode == 0 and len(sent) >= 10
    heard = b""
    while not re.search(b"SHUTDOWN_COMP|No association is present", heard):  # It may read the end of file first.
        heard += (more := linux.read(server))
        assert more, heard
    assert sizes(heard, b"recvmsg") == sent


@pytest.mark.parametrize("style", [(), ("-T",)], ids=["one-to-many", "one-to-one"])
def test_sctp_test_as_a_server(linux, run, style):
    port = next(_ports)
    server = run(*sctp_test(GATEWAY, port, "-l", *style))
    await_listener(linux, port)
    server.read_through(b"SHUTDOWN_COMP")
    client = linux.start(sctp_test(GUEST, port + 1, "-s", "-h", GATEWAY, "-p", port, "-c", 2, "-x", 1, *style))
    status, output = linux.finish(client)
    sent = sizes(output, b"sendmsg")
    assert status == 0 and len(sent) >= 10
    assert sizes(server.read_through(b"SHUTDOWN_COMP"), b"recvmsg") == sent


def sctp_darn(local, port, *more):
    return ["stdbuf", "-oL", "sctp_darn", "-H", local, "-P", str(port), *map(str, more)]


def test_sctp_darn_as_a_client(linux, run):
    port = next(_ports)
    server = linux.start(sctp_darn(GUEST, port, "-l"))
    eventually(lambda: linux.is_listening(port))
    client = run(*sctp_darn(GATEWAY, port + 1, "-s", "-h", GUEST, "-p", port))
    client.tell("first\nsecond")
    heard = b""
    while b"second" not in heard:
        heard += (more := linux.read(server))
        assert more, heard
    assert b"first" in heard


def test_sctp_darn_as_a_server(linux, run):
    port = next(_ports)
    server = run(*sctp_darn(GATEWAY, port, "-l"))
    await_listener(linux, port)
    client = linux.start(sctp_darn(GUEST, port + 1, "-s", "-h", GATEWAY, "-p", port))
    linux.tell(client, b"first\nsecond\n")
    assert b"first" in server.read_through(b"second")
