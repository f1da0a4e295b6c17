"""The arbiter's host, with the embedded arbiter or etcd on it, and the watch on the pair's record."""

import base64
import json
import time

from . import addresses, configuration, linux
from .program import Program
from .waiting import require

_ADDRESS = addresses.MANAGEMENT["arbiter"]


class _Watch(Program):
    """Hands each line of JSON that the program prints to `on_object`."""

    talks = True

    def __init__(self, name, command, log, on_object):
        super().__init__(name, command, log)
        self._on_object = on_object

    def on_line(self, line):
        if line.startswith("{"):
            self._on_object(json.loads(line))


class EmbeddedArbiter:
    _ENDPOINT = f"{_ADDRESS}:7413"

    def __init__(self, setting, host, on_record):
        command = [setting.hitless, "arbiter", "--listen", self._ENDPOINT, "--data", host.disk.path]
        command += ["--key-file", configuration.key_file(setting, "pair")]
        self.servers = [_Watch("arbiter", command, setting.log("arbiter"), self._on_swap)]
        self._on_record = on_record
        self._host = host
        host.programs += self.servers

    def client_settings(self):
        return {"kind": "embedded", "endpoints": [self._ENDPOINT]}

    async def bring_up(self):
        self._host.start(self.servers[0])

    def _on_swap(self, swap):
        self._on_record(swap["record"], swap["time_ns"])


class EtcdArbiter:
    """Three members with TLS and client certificates. They share a host, so a fault on the arbiter hits them all."""

    _MEMBERS = {
        f"member{index}": (f"https://{_ADDRESS}:{2379 + 10 * index}", f"https://{_ADDRESS}:{2380 + 10 * index}")
        for index in range(3)
    }

    def __init__(self, setting, host, on_record):
        self._authority, self._certificate, self._key = _make_certificates(setting.path("keys/etcd"))
        self._on_record = on_record
        self._host = host
        self._seen = set()
        members = [
            Program(f"etcd {name}", self._member(name, host), setting.log(f"etcd-{name}")) for name in self._MEMBERS
        ]
        self._watch = _Watch("watch on etcd", self._watcher(), setting.log("etcd-watch"), self._on_changes)
        self.servers = [*members, self._watch]
        host.programs += self.servers

    def client_settings(self):
        return {
            "kind": "etcd",
            "endpoints": [client for client, _ in self._MEMBERS.values()],
            "ca_file": self._authority,
            "certificate_file": self._certificate,
            "private_key_file": self._key,
        }

    async def bring_up(self):
        for program in self.servers:
            self._host.start(program)
        members = self.servers[:-1]
        await require(
            lambda: all("ready to serve client requests" in member.log.read_text() for member in members),
            self.servers,
            "etcd did not elect a leader",
        )

    def _member(self, name, host):
        client, peer = self._MEMBERS[name]
        command = ["etcd", "--name", name, "--data-dir", host.disk.path / name, "--logger", "zap"]
        command += ["--listen-client-urls", client, "--advertise-client-urls", client]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        command += ["--initial-cluster", ",".join(f"{each}={urls[1]}" for each, urls in self._MEMBERS.items())]
        for side in ("--", "--peer-"):
            command += [f"{side}cert-file", self._certificate, f"{side}key-file", self._key]
            command += [f"{side}trusted-ca-file", self._authority, f"{side}client-cert-auth"]
        return command

    def _watcher(self):
        command = ["etcdctl", "--endpoints", ",".join(self.client_settings()["endpoints"]), "--dial-timeout", "60s"]
        command += ["--cacert", self._authority, "--cert", self._certificate, "--key", self._key, "--write-out", "json"]
        return [*command, "watch", "--rev", 1, f"/hitless/pairs/{configuration.PAIR}/record"]

    def _on_changes(self, response):
        for event in response["Events"] or ():
            change = event["kv"]["mod_revision"], event["kv"].get("value")
            if change[1] and change not in self._seen:  # A watch that is started again begins at the beginning.
                self._seen.add(change)
                self._on_record(json.loads(base64.b64decode(change[1])), time.time_ns())


def _make_certificates(stem):
    """Returns an authority, and one certificate with its key that serves every member and client."""
    authority, authority_key, certificate, key = (f"{stem}-{name}.pem" for name in ("ca", "ca-key", "member", "key"))
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 30".split()
    linux.run(*request, "-subj", "/CN=drill authority", "-keyout", authority_key, "-out", authority)
    linux.run(
        *request,
        *("-CA", authority, "-CAkey", authority_key, "-keyout", key, "-out", certificate),
        *("-subj", "/O=drill", "-addext", f"subjectAltName=IP:{_ADDRESS}", "-addext", "basicConstraints=CA:FALSE"),
    )
    return authority, certificate, key


ARBITERS = {"embedded": EmbeddedArbiter, "etcd": EtcdArbiter}
