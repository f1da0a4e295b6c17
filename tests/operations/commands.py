"""Every command that changes the pair's state, each with a way to see how often it has happened."""

import json
import shutil
import subprocess
from collections import namedtuple

from rig import PEER, await_protection, eventually, is_redundant

Command = namedtuple("Command", "words times stdin", defaults=[""])


def line(name):
    """An exported message of the peer's first association. Its payload is its name."""
    link = dict(peer_address=PEER, peer_port=10000, local_port=2905)
    message = dict(stream=0, payload_protocol=0, unordered=False, payload=name.encode().hex())
    return json.dumps(dict(name=name, reason="skipped", time=0) | link | message) + "\n"


def note_block(gateway, address):
    """Gives the disk of a stopped gateway a block that nobody else knows of."""
    block = dict(id=7, peer=address, peer_port=0, local_port=0, networks=[f"{address}/32"])
    (gateway.config.parent / "state/blocks.json").write_text(json.dumps(dict(in_force=[block], lifted=[])))


class Operator:
    """A protected pair with one idle association, and no application."""

    def __init__(self, site, program="hitless", peers_host=None):
        self.site, self.programs = site, dict.fromkeys("ab", program)
        site.start_arbiter()
        self.boot("a", "b")
        (site.folder / "table").write_text("0 10000 2905 192.0.2.1 dial\n")
        peers_host = peers_host or site._add_host("peer", PEER)
        peer = f"hitless-peer --address {PEER} --udp-port 9899 --associations table --record record --command open"
        peers_host.start(*peer.split(), "--heartbeat-ms", 60000, stdin=subprocess.PIPE)  # It bears any outage.
        site.await_associations(1, probed=False)

    def plug(self, name):
        self.site.office.shell(f"ip link set to-{name} master switch")

    def unplug(self, name):
        self.site.office.shell(f"ip link set to-{name} nomaster")

    def boot(self, *names):
        for name in names:
            gateway = getattr(self.site, name)
            gateway.process = gateway.host.start(self.programs[name], "run", gateway.config)
        self.await_protection()

    def await_protection(self):
        eventually(lambda: is_redundant(self.site.a.status()), 40)
        await_protection(self.site.a, self.site.b)

    def cut_power(self, *names):
        for name in names:
            getattr(self.site, name).process.kill()
        for name in names:
            getattr(self.site, name).kill()
            shutil.rmtree(self.site.folder / "site" / name / "run")

    def primary(self):
        return self.site.a.status()["primary"]

    def begin(self, node, words, stdin=""):
        gateway = getattr(self.site, node)
        (self.site.folder / "input").write_text(stdin)
        with open(self.site.folder / "input") as source:
            streams = dict(stdin=source, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            return gateway.host.start("hitless", *words, "--config", gateway.config, **streams)

    def run(self, *words, stdin="", expect=0, node="a"):
        process = self.begin(node, words, stdin)
        output = process.communicate(timeout=60)[0]
        assert expect in (None, process.returncode), output
        return output

    def mailbox(self, verb, *words, **options):
        return self.run("mailbox", verb, "-a", "echo", *words, **options)

    def messages(self, *words):
        lines = [json.loads(each) for each in self.mailbox("export", *words).splitlines()]
        return [line for line in lines if line.get("type") != "window"]

    def count(self, name, *words):
        return sum(each["payload"] == name.encode().hex() for each in self.messages(*words))

    def make_wait(self, name):
        self.mailbox("import", stdin=line(name))
        self.mailbox("feed", "--name", name)
        return self.messages("--waiting")[-1]["name"]

    def spools(self, node):
        return sorted(each["id"] for each in getattr(self.site, node).status()["spools"])

    def end_lineage(self):
        """A lone primary that has lost power cannot know that its WAL is whole. Each machine spools its copy."""
        primary = self.primary()
        self.cut_power("ab".replace(primary, ""))
        eventually(lambda: getattr(self.site, primary).status()["standby"] is None)
        self.run("block", "--peer", "192.0.2.250", node=primary)
        self.cut_power(primary)
        self.boot("a", "b")
        eventually(lambda: self.spools("a") and self.spools("a") == self.spools("b"))

    def blocks(self, address):
        return sum(each["peer"] == address for each in self.site.a.ask("peers")["blocks"])

    def commands(self):
        """Each is prepared only once the one before has been carried out."""
        echo = ["-a", "echo"]
        yield Command(["mailbox", "import", *echo], lambda: self.count("one"), line("one"))
        yield Command(["mailbox", "feed", *echo, "--all"], lambda: self.count("one", "--waiting") - self.count("one"))
        skip = ["mailbox", "skip", *echo, "--name", self.messages("--waiting")[0]["name"]]
        yield Command(skip, lambda: self.count("one") - self.count("one", "--waiting"))
        yield Command(["mailbox", "drop", *echo, "--all"], lambda: 1 - self.count("one"))
        yield Command(["block", "--peer", "192.0.2.200"], lambda: self.blocks("192.0.2.200"))
        yield Command(["unblock", "--peer", "192.0.2.200"], lambda: 1 - self.blocks("192.0.2.200"))
        number = self.site.a.ask("associations")[0]["id"]
        yield Command(["reset", "--id", number], lambda: 1 - len(self.site.a.ask("associations", "--id", number)))
