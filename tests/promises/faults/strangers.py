"""Those who should not be there."""

import json
import os
import re
import subprocess
import sys

from rig import HOSTILE, HOSTS, sh


class Strangers:
    def stranger(self, name, side):
        """A third machine runs that side of a pair with this name and its own keys, but with our mate and arbiter."""
        site, folder = self.site, f"{self.site.dir}/stranger"
        ours = HOSTS[site.mate(side)]
        hosts = (HOSTS["c"], ours) if side == "a" else (ours, HOSTS["c"])
        link, management = (",".join(f"10.{network}.0.{host}" for host in hosts) for network in (2, 3))
        sh(
            f"""rm -rf {folder}; {site.hitless("c")} init {name} --out {folder} --service 10.1.0.3/16,10.1.0.4/16 --interface peers0 \
            --link {link} --management {management} --arbiter 10.3.0.9:7413 --application check
            sed -i '1i state_dir = "{site.state("c")}"\\nrun_dir = "{site.run_dir("c")}"' {folder}/{side}/hitless.toml
            mkdir -p {site.state("c")}; touch {site.state("c")}/begin-alone"""
        )
        site.make_host("c")
        site.spawn("stranger", "c", site.hitless("c"), "run", "--config", f"{folder}/{side}/hitless.toml")

    def stranger_leaves(self):
        self.site.kill(["stranger"])
        self.remove_third_machine()

    def remove_third_machine(self):
        site = self.site
        cables = "".join(f"ip link del c-{net}\n" for net in site.networks)
        sh(f"{cables}ip netns del prm-c; rm -rf {site.state('c')} {site.run_dir('c')}")

    def unmoved(self, alone=None):
        """The primary has the epoch that it had, and with "alone" it hears no mate."""
        status = self.site.status[self.nodes["primary"]]
        if status.get("epoch") != self.entry["epoch"] or (alone and any(status["mate_heard"].values())):
            self.wrong("stranger_was_heeded", json.dumps(status)[:600])

    def impostor(self, node):
        """A third machine is started under that node's name, and with its service address. It must stop by itself."""
        site, folder = self.site, f"{self.site.dir}/config/c"
        text = open(f"{site.dir}/config/{node}/hitless.toml").read()
        for network in (2, 3):
            text = text.replace(f'"10.{network}.0.{HOSTS[node]}"', f'"10.{network}.0.{HOSTS["c"]}"')
        text = text.replace(site.state(node), site.state("c")).replace(site.run_dir(node), site.run_dir("c"))
        open(f"{folder}/hitless.toml", "w").write(text)
        site.make_host("c")
        site.spawn("impostor", "c", site.hitless("c"), "run", "--config", f"{folder}/hitless.toml")
        process = site.procs.pop("impostor")
        if not site.wait(lambda: process.poll() is not None, 10):
            self.wrong("impostor_kept_running")
            process.kill()
        process.wait()
        self.logs("impostor", "side_taken", limit=0)
        self.hitless("c", "0", "clean")
        self.remove_third_machine()

    def hostile(self, length, *then):
        """A further peer has associations, and breaks every rule on them. Meanwhile another fault may strike."""
        site, name = self.site, f"peer{HOSTILE}"
        if not os.path.exists(f"/run/netns/prm-{name}"):
            site.make_peer_host(HOSTILE)
        program = os.path.join(os.path.dirname(__file__), "../hostile.py")
        site.spawn("hostile", name, sys.executable, "-B", program, self.rng.getrandbits(32))
        self.logs("hostile", "established")
        self.lasts(length)
        self.then(*then)
        site.kill(["hostile"])

    def intrude(self, node):
        """The application "other" tries its key under our name, and then its own name on our associations."""
        site = self.site
        said = site.command(node, "associations", "--json").communicate()[0]
        ids = ",".join(re.findall(r'"id": ?"?(\d+)', said)[:50])
        options = f"endpoint=10.3.0.{HOSTS[node]}", f"associations={ids}", f"key={site.dir}/config/{node}/other.key"
        done = subprocess.run(
            [*site.entering("intruder", "app"), f"{site.tools}/intruder", *options], capture_output=True, text=True
        )
        if done.returncode or not ids:
            self.wrong("intruder_got_in" if done.returncode == 1 else "intruder_did_not_try", done.stdout)
