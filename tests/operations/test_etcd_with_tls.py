"""Calls go on while an etcd with TLS gets a new authority and is restored, and the pair can take over after each."""

import tempfile
import time

from far_peer import FarPeer, add_router
from rig import OFFICE, await_protection, eventually

ETCD = f"https://{OFFICE}:2379"
MEMBER = "--initial-advertise-peer-urls http://127.0.0.1:2380 --initial-cluster default=http://127.0.0.1:2380"
SECONDS = 25


class Etcd:
    def __init__(self, host, folder):
        self.host, self.folder = host, folder

    def certify(self, authority):
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        self.host.shell(
            f"""{new} -subj /CN={authority} -keyout authority.key -out authority.pem
            {new} -subj /CN=etcd -addext subjectAltName=IP:{OFFICE} -keyout next.key -out next.pem \\
                -CA authority.pem -CAkey authority.key
            cat authority.pem >>ca.pem"""
        )

    def start(self, data):
        self.host.shell("cp next.pem etcd.pem; cp next.key etcd.key")
        self.process = self.host.start(
            *f"""etcd {MEMBER} --listen-peer-urls http://127.0.0.1:2380 --data-dir {self.folder}/{data}
                --listen-client-urls {ETCD} --advertise-client-urls {ETCD} --cert-file etcd.pem --key-file etcd.key
                --heartbeat-interval 20 --election-timeout 200""".split()
        )

    def as_root(self, script):
        self.host.shell(f"export ETCDCTL_ENDPOINTS={ETCD} ETCDCTL_CACERT=ca.pem ETCDCTL_USER=root:secret; {script}")

    def set_up(self):
        self.start("first")
        etcdctl = "etcdctl", "--endpoints", ETCD, "--cacert", "ca.pem"
        eventually(lambda: self.host.run(*etcdctl, "user", "add", "root:secret").returncode == 0, 30)
        self.host.shell(f"{' '.join(etcdctl)} auth enable; echo secret >root.password")
        self.as_root("sh site/arbiter/add-user.sh; etcdctl snapshot save snapshot.db")

    def restore(self):
        self.process.kill()
        self.process.wait()
        data = f"--data-dir {self.folder}/restored"
        self.host.shell(f"etcdctl snapshot restore snapshot.db --initial-cluster-token restored {MEMBER} {data}")
        self.start("restored")


def _lose_primary(site):
    eventually(lambda: site.a.status().get("redundant"), 40)
    await_protection(site.a, site.b)
    primary, standby = (site.a, site.b) if site.a.status()["role"] == "primary" else (site.b, site.a)
    primary.kill()
    eventually(lambda: standby.get("/primary")[0] == 200)
    primary.start()
    eventually(lambda: primary.status().get("redundant"), 40)


def test_calls_outlast_a_new_authority_a_restore_and_takeovers(folder, make_site):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data:
        etcd = Etcd(None, data)

        def name_arbiter(office):
            etcd.host = office
            etcd.certify("first")
            return f"--etcd {ETCD} --etcd-ca-file ca.pem"

        site = make_site(steering="adoption", name_arbiter=name_arbiter)
        router = add_router(site)
        etcd.set_up()
        site.a.start()
        site.b.start()
        await_protection(site.a, site.b)
        site.start_application("echo", "site/application/echo.key")
        calls = FarPeer(site, router, "usrsctp", "--udp-port", 9899, seconds=SECONDS, rate=1000, links=20)
        ends_at = time.monotonic() + SECONDS
        calls.await_echoes(1000)
        _lose_primary(site)

        etcd.certify("second")
        site.office.shell("cp ca.pem site/a/etcd-ca.pem; cp ca.pem site/b/etcd-ca.pem")
        login = "--endpoints", ETCD, "--ca-file", "ca.pem", "--user", "root", "--password-file", "root.password"
        reloaded = site.office.ask("fleet", "reload", *login, "--key-dir", "site/fleet", "--settle", 0)
        assert reloaded["what"] == {"site": "changed arbiter.files"}
        etcd.restore()
        _lose_primary(site)

        time.sleep(max(0, ends_at - time.monotonic()))
        calls.expect_every_echo()
