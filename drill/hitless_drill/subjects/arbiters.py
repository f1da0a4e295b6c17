"""The arbiter's host, with the embedded arbiter or etcd on it, and the watch on the pair's record."""

import base64
import json
import time

from ..site import addresses, linux
from ..site.disk import make_disk
from ..site.host import Host
from ..site.program import Program
from ..waiting import require
from . import configuration

_ADDRESS = addresses.ARBITER


class _Watch(Program):
    """Hands each line of JSON that the program prints to `on_object`."""

    talks = True

    def __init__(self, name, command, log, on_object):
        super().__init__(name, command, log)
        self._on_object = on_object

    def on_line(self, line):
        if line.startswith("{"):
            self._on_object(json.loads(line))


class _Arbiter:
    def __init__(self, setting):
        self.host = Host("arbiter", ports=[], disk=make_disk(setting, "arbiter"))
        self.watchers = {}  # For each pair's name, a function that takes a record and its time.

    async def bring_up(self):
        for program in self.host.programs:
            self.host.start(program)


class EmbeddedArbiter(_Arbiter):
    _ENDPOINT = f"{_ADDRESS}:7413"

    def __init__(self, setting):
        super().__init__(setting)
        command = [setting.hitless(), "arbiter", "--listen", self._ENDPOINT, "--data", self.host.disk.path]
        command += ["--key-file", configuration.key_file(setting, "pair")]
        self.host.programs.append(_Watch("arbiter", command, setting.log("arbiter"), self._on_swap))

    def client_settings(self):
        return {"kind": "embedded", "endpoints": [self._ENDPOINT]}

    def _on_swap(self, swap):
        self.watchers[swap["pair"]](swap["record"], swap["time_ns"])


class EtcdArbiter(_Arbiter):
    """Three members with TLS and client certificates. They share a host, so a fault on the arbiter hits them all."""

    _MEMBERS = {
        f"member{index}": (f"https://{_ADDRESS}:{2379 + 10 * index}", f"https://{_ADDRESS}:{2380 + 10 * index}")
        for index in range(3)
    }

    def __init__(self, setting):
        super().__init__(setting)
        self._authority, self._certificate, self._key = _make_certificates(setting.path("keys/etcd"))
        self._seen = set()
        self.members = [
            Program(f"etcd {name}", self._member(name), setting.log(f"etcd-{name}")) for name in self._MEMBERS
        ]
        again_and_again = ["sh", "-c", 'while :; do "$@"; sleep 0.05; done', "watch"]  # It gives up in an election.
        watch = again_and_again + self._etcdctl("watch", "--rev", "1", "--prefix", "/hitless/pairs/")
        self.host.programs += [
            *self.members,
            _Watch("watch on etcd", watch, setting.log("etcd-watch"), self._on_changes),
        ]

    def client_settings(self):
        return {
            "kind": "etcd",
            "endpoints": [client for client, _ in self._MEMBERS.values()],
            "ca_file": self._authority,
            "certificate_file": self._certificate,
            "private_key_file": self._key,
        }

    async def bring_up(self):
        await super().bring_up()
        await require(
            lambda: all("serving client traffic" in member.log.read_text() for member in self.members),
            self.host.programs,
            "etcd did not elect a leader",
        )

    @property
    def writes(self):
        return len(self._seen)

    def leader(self):
        with self.host.entered():
            statuses = [each["Status"] for each in json.loads(linux.run(*self._etcdctl("endpoint", "status")))]
        return next(
            member
            for member, status in zip(self.members, statuses)
            if status["header"]["member_id"] == status["leader"]
        )

    def _member(self, name):
        client, peer = self._MEMBERS[name]
        command = ["etcd", "--name", name, "--data-dir", self.host.disk.path / name, "--logger", "zap"]
        command += ["--listen-client-urls", client, "--advertise-client-urls", client]
        command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
        command += ["--initial-cluster", ",".join(f"{each}={urls[1]}" for each, urls in self._MEMBERS.items())]
        for side in ("--", "--peer-"):
            command += [f"{side}cert-file", self._certificate, f"{side}key-file", self._key]
            command += [f"{side}trusted-ca-file", self._authority, f"{side}client-cert-auth"]
        return command

    def _etcdctl(self, *words):
        command = ["etcdctl", "--endpoints", ",".join(self.client_settings()["endpoints"]), "--dial-timeout", "60s"]
        command += ["--cacert", self._authority, "--cert", self._certificate, "--key", self._key, "--write-out", "json"]
        return [*command, *words]

    def _on_changes(self, response):
        for entry in (event["kv"] for event in response["Events"] or ()):
            *_, pair, name = base64.b64decode(entry["key"]).decode().split("/")
            change = entry["mod_revision"], entry.get("value")
            if name == "record" and "value" in entry and change not in self._seen:
                self._seen.add(change)  # A watch that is started again begins at the beginning.
                self.watchers[pair](json.loads(base64.b64decode(entry["value"])), time.time_ns())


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
