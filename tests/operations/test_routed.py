"""A routed site, from `hitless init` to the router's table."""

import re
import shutil
import signal
import sys
import time

import pytest
from rig import OFFICE, await_protection, eventually
from test_setting_up import complaints

ROUTED = f"--service 10.9.0.1,10.9.0.2 --router {OFFICE},{OFFICE} --local-as 65010 --router-as 65000"
ROUTER = """
router id 10.0.0.1; protocol device {} protocol kernel { ipv4 { export all; }; }
protocol bfd { interface "*" { interval 300 ms; }; }
protocol bgp { local as 65000; neighbor 203.0.113.1 as 65010; bfd; ipv4 { import all; export none; }; }
protocol bgp { local as 65000; neighbor 203.0.113.2 as 65010; bfd; ipv4 { import all; export none; }; }
"""


def start_bird(host, folder):
    return host.start("bird", "-f", "-c", folder / "bird.conf", "-s", f"{folder.relative_to(host.folder)}/bird.ctl")


def test_routes_last_only_while_a_gateway_serves_and_doctor_knows_each_step(make_site):
    site = make_site(steering="adoption", peers=ROUTED)
    for gateway in (site.a, site.b):
        gateway.config.write_text(gateway.config.read_text().replace("[bgp]", '[bgp]\nbird_socket = "bird.ctl"'))
    site.start()
    assert complaints(site.a, expect=1).keys() == {"bird"}
    for gateway in (site.a, site.b):
        start_bird(gateway.host, gateway.config.parent)
    eventually(lambda: complaints(site.a, expect=1).keys() == {"bgp", "pair"})  # Without a router, BFD is not up.
    (site.folder / "bird.conf").write_text(ROUTER)
    start_bird(site.office, site.folder)
    eventually(lambda: complaints(site.a, expect=None) == complaints(site.b, expect=None) == {})

    def next_hops():
        return {line.split()[0]: line.split()[2] for line in site.office.shell("ip route show proto bird").splitlines()}

    eventually(lambda: next_hops() == {"10.9.0.1": "203.0.113.1", "10.9.0.2": "203.0.113.2"})
    await_protection(site.a, site.b)
    site.a.process.send_signal(signal.SIGSTOP)
    eventually(lambda: next_hops() == {"10.9.0.1": "203.0.113.2", "10.9.0.2": "203.0.113.2"})
    site.b.kill()  # Both birds live on, and so does BFD.
    eventually(lambda: next_hops() == {})
    stranger = site.b.host.run("curl", "--noproxy", "*", "-m", 0.3, "--interface", "127.0.0.2", "127.0.0.1:7414", "-v")
    assert "Trying" in stranger.stderr and "Connected" not in stranger.stderr


def start_with_router(make_site, router):
    return start_routed(make_site(steering="adoption", peers=ROUTED), router)


def start_routed(site, router):
    site.office.shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
    site.start()
    for gateway in (site.a, site.b):
        start_bird(gateway.host, gateway.config.parent)
    (site.folder / "bird.conf").write_text(router)
    start_bird(site.office, site.folder)
    eventually(lambda: len(site.office.shell("ip route show proto bird").splitlines()) == 2)
    return site


def assert_stays_unprotected(site):
    time.sleep(2)
    with pytest.raises(AssertionError):
        await_protection(site.a)


def test_pair_is_not_protected_if_the_router_refuses_each_machine_its_mates_address(make_site):
    router = ROUTER.replace("import all", "import where net = 10.9.0.1/32", 1)
    site = start_with_router(make_site, router.replace("import all", "import where net = 10.9.0.2/32"))
    assert_stays_unprotected(site)
    assert site.b.status()["flaws"] == ["standby-route", "primary-route"]
    (site.folder / "bird.conf").write_text(ROUTER)
    site.office.shell("birdc -s bird.ctl configure")
    eventually(lambda: site.a.status()["redundant"], 20)


def test_pair_is_not_protected_while_the_router_answers_no_ping(make_site):
    site = make_site(steering="adoption", peers=ROUTED)
    site.office.shell("echo 1 >/proc/sys/net/ipv4/icmp_echo_ignore_all")
    start_routed(site, ROUTER)
    eventually(lambda: site.b.status().get("flaws") == ["standby-route", "primary-route"])
    assert "pings" in site.b.status()["why_unprotected"]
    site.office.shell("echo 0 >/proc/sys/net/ipv4/icmp_echo_ignore_all")
    await_protection(site.a, site.b)


def test_successors_own_address_outranks_any_route_of_a_frozen_primary(make_site):
    notes = 'import filter { if bgp_med < 50 then print "outranks an adoption of ", net; accept; }'
    site = start_with_router(make_site, 'log "router.log" all;' + ROUTER.replace("import all", notes))
    await_protection(site.a, site.b)
    site.a.process.send_signal(signal.SIGSTOP)
    eventually(lambda: "outranks an adoption of 10.9.0.2/32" in (site.folder / "router.log").read_text())


def repeat_trials_each_second(*gateways):
    for gateway in gateways:
        gateway.config.write_text(gateway.config.read_text().replace("[bgp]", "[bgp]\ntrial_interval_ms = 1000"))
        gateway.ask("reload")


def test_repeated_trials_keep_the_pair_protected_until_the_router_refuses_a_route(make_site):
    site = start_with_router(make_site, ROUTER)
    await_protection(site.a, site.b)
    repeat_trials_each_second(site.a, site.b)
    for _ in range(40):
        time.sleep(0.1)
        assert not {"standby-route", "primary-route"} & set(site.a.status()["flaws"])
    (site.folder / "bird.conf").write_text(ROUTER.replace("import all", "import where net = 10.9.0.1/32", 1))
    site.office.shell("birdc -s bird.ctl configure")
    for gateway in (site.a, site.b):
        eventually(lambda: gateway.status()["flaws"] == ["primary-route"])


def test_drain_tries_the_route_again_and_the_status_gives_the_age_of_its_proof(make_site):
    site = start_with_router(make_site, ROUTER)
    await_protection(site.a, site.b)
    (site.folder / "bird.conf").write_text(ROUTER.replace("import all", "import where net = 10.9.0.1/32", 1))
    site.office.shell("birdc -s bird.ctl configure")
    time.sleep(1)
    routes = [check for check in site.a.status()["checks"] if check["check"] == "route"]
    assert [(check["lasts_ms"], check["age_ms"] >= 1000) for check in routes] == [(63000, True)] * 2
    assert "route" in site.b.ask("drain", expect=1)["error"]
    assert not site.a.status()["redundant"]


def test_status_tries_a_route_whose_proof_is_some_seconds_old(make_site):
    site = start_with_router(make_site, ROUTER)
    await_protection(site.a, site.b)
    time.sleep(3.2)
    assert site.b.status()["redundant"]
    (site.folder / "bird.conf").write_text(ROUTER.replace("import all", "import where net = 10.9.0.1/32", 1))
    site.office.shell("birdc -s bird.ctl configure")
    time.sleep(3.2)
    assert site.b.status()["flaws"] == ["primary-route"]


# Copies bird's routes from table 100 to the main one, 1.2 s late.
# It applies each change 1.2 s late, and in order.
SLOW_FORWARDING = """
ip -4 monitor route | while read -r address via hop rest; do
  case "$via $rest" in via*"table 100"*) echo $(($(date +%s%3N) + 1200)) $address $hop; esac
done | while read -r due address hop; do
  left=$((due - $(date +%s%3N)))
  [ $left -gt 0 ] && sleep ${left}e-3
  ip route replace $address via $hop proto bird
done
"""


def test_pair_behind_a_slow_router_is_protected(make_site):
    site = make_site(steering="adoption", peers=ROUTED)
    site.office.start("unshare", "--pid", "--kill-child", "sh", "-c", SLOW_FORWARDING)
    start_routed(site, ROUTER.replace("protocol kernel {", "protocol kernel { kernel table 100;"))
    eventually(lambda: site.a.status()["redundant"], 30)


# Once the file `slow` exists, it gives the primary's address back DELAY seconds late, though it moves it at once.
SLOW_TO_GIVE_BACK = """
ip -4 monitor route | while read -r address via hop rest; do
  case "$via $rest" in via*"table 100"*)
    [ -e slow -a "$address $hop" = "10.9.0.1 203.0.113.1" ] && sleep DELAY && echo >>slow
    ip route replace $address via $hop proto bird
  esac
done
"""


def assert_that_repeated_trials_move_no_role(make_site, delay, trials):
    site = make_site(steering="adoption", peers=ROUTED)
    site.office.start("unshare", "--pid", "--kill-child", "sh", "-c", SLOW_TO_GIVE_BACK.replace("DELAY", str(delay)))
    start_routed(site, ROUTER.replace("protocol kernel {", "protocol kernel { kernel table 100;"))
    site.office.shell("ip address add 192.0.2.9/24 dev switch")
    site.office.shell("echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects")  # or the peer would bypass the router
    for gateway in (site.a, site.b):
        gateway.host.shell(f"ip route add 192.0.2.0/24 via {OFFICE}")
    site.start_peer_with("0 10000 2905 10.9.0.1 dial\n")
    site.hosts[-1].shell("ip route add default via 192.0.2.9")
    site.await_associations(1)
    eventually(lambda: site.a.status()["redundant"], 20)
    epoch = site.a.status()["epoch"]
    # The router takes one change at a time. A give-back that is still due from the start would add a second delay.
    eventually(lambda: "via 203.0.113.1 " in site.office.shell("ip route show 10.9.0.1"))
    (site.folder / "slow").touch()
    repeat_trials_each_second(site.b)
    eventually(lambda: (site.folder / "slow").stat().st_size >= trials, 30)
    assert site.a.status()["epoch"] == epoch


def test_repeated_trials_move_no_role_behind_a_router_that_is_slow_to_give_an_address_back(make_site):
    assert_that_repeated_trials_move_no_role(make_site, delay=1.9, trials=3)


def test_repeated_trial_moves_no_role_behind_a_router_that_keeps_an_address_for_over_3_s(make_site):
    assert_that_repeated_trials_move_no_role(make_site, delay=7, trials=1)


def test_pair_is_not_protected_until_bfd_is_up(make_site):
    site = start_with_router(make_site, re.sub(r"protocol bfd.*|bfd;", "", ROUTER))
    assert_stays_unprotected(site)
    assert site.b.status()["flaws"] == ["standby-bfd", "primary-bfd"]
    (site.folder / "bird.conf").write_text(ROUTER)
    site.office.shell("birdc -s bird.ctl configure")
    await_protection(site.a, site.b)


def test_bfd_with_the_router_of_another_pair_that_the_machine_could_serve_does_not_count(make_site):
    site = make_site(steering="adoption", peers=ROUTED)
    text = site.a.config.read_text().replace('_dir = "', f'_dir = "{site.folder}/')
    text += '\n[spares]\nlink_interface = "eth0"\nmanagement_interface = "eth0"\n'
    other = re.sub(r"(?m)^pair = .*", 'pair = "other"', text).replace(f'"{OFFICE}"', '"203.0.113.77"')
    for name, config in ("own", text), ("other", other.replace("10.9.0.", "10.9.1.")):
        copy = shutil.copytree(site.a.config.parent, site.folder / "pairs" / name)
        (copy / "hitless.toml").write_text(config)
    site.a.host.shell("ip address add 198.51.100.3/24 dev eth0; ip address add 203.0.113.3/24 dev eth0")
    bird = site.a.host.shell("hitless spare --name spare --print-bird pairs")
    assert "203.0.113.77" in bird
    (site.a.config.parent / "bird.conf").write_text(bird)
    start_routed(site, ROUTER)
    await_protection(site.a, site.b)


def test_bfd_counts_on_each_of_two_networks_one_of_which_is_ipv6(make_site):
    site = make_site(steering="adoption", peers=f"{ROUTED} --service fd09::1,fd09::2 --router fd00::9,fd00::9")
    site.office.shell("ip address add fd00::9/64 dev switch nodad")
    router = ROUTER + "protocol kernel { ipv6 { export all; }; }\n"
    for number, gateway in enumerate((site.a, site.b), 1):
        gateway.host.shell(f"ip address add fd00::{number}/64 dev eth0 nodad")
        start_bird(gateway.host, gateway.config.parent)
        router += f"protocol bgp {{ local as 65000; neighbor fd00::{number} as 65010; bfd; ipv6 {{ import all; export none; }}; }}\n"
    (site.folder / "bird.conf").write_text(router.replace("fd00::2 as 65010; bfd;", "fd00::2 as 65010;"))
    start_bird(site.office, site.folder)
    site.start_arbiter()
    site.a.start()
    site.b.start()
    eventually(lambda: site.a.status().get("flaws") == ["standby-bfd"])
    (site.folder / "bird.conf").write_text(router)
    site.office.shell("birdc -s bird.ctl configure")
    await_protection(site.a, site.b)


# It opens a session with what stands for bird, runs its arguments, and says whether it can then still write.
SQUATTER = """
import select, socket, subprocess, sys, time
bird = socket.create_server(("127.0.0.1", 7414))
squatter = socket.create_connection(("127.0.0.1", 7414), source_address=("127.0.0.2", 0))
session = bird.accept()[0]
command = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
for _ in range(500):
    squatter.send(b"x")
    if not select.select([session], [], [], 0.5)[0]:
        print("silenced")
        break
    session.recv(100), time.sleep(0.02)
command.kill()
"""


@pytest.mark.parametrize("command", [("bird", "--guard"), ("spare",)], ids=["before-bird-starts", "on-an-idle-spare"])
def test_no_local_user_reaches_bird_where_no_gateway_runs(make_site, command):
    site = make_site(steering="adoption", peers=f"{ROUTED} --spares eth0,eth0")
    result = site.a.host.run(sys.executable, "-c", SQUATTER, "hitless", *command, site.a.config)
    assert result.stdout == "silenced\n", result.stderr


# Sends an INIT again and again, and says whether one was answered within 3 s.
KNOCKER = """
import socket, struct
packet = struct.pack(">HHIIBBHIIHHI", 5000, 2905, 0, 0, 1, 0, 20, 1, 65536, 1, 1, 1)
crc = 0xFFFFFFFF
for byte in packet:
    crc ^= byte
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
knocker = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
knocker.bind(("2001:db8:1::1", 9899))
knocker.settimeout(0.1)
for _ in range(30):
    knocker.sendto(packet[:8] + struct.pack("<I", crc ^ 0xFFFFFFFF) + packet[12:], ("2001:db8::1", 9899))
    try:
        exit(print("answered" * bool(knocker.recv(2000))))
    except TimeoutError:
        pass
"""


def test_ipv6_goes_on_when_a_router_changes_its_mac_unannounced(make_site):
    site = make_site(steering="adoption", peers="--service 2001:db8::1/64,2001:db8::2/64")
    site.start()
    site.office.shell("ip address add 2001:db8::9/64 dev switch nodad; ip address add 2001:db8:1::1 dev lo")
    for gateway in (site.a, site.b):
        gateway.host.shell("ip route add 2001:db8:1::/64 via 2001:db8::9 dev eth0")

    def is_answered():
        return site.office.run(sys.executable, "-c", KNOCKER).stdout == "answered\n"

    eventually(is_answered)
    site.office.shell("ip link set switch address 02:00:00:00:00:02")
    assert is_answered()


_LINK_LOCAL_ROUTER = """
router id 10.0.0.1; protocol device {} protocol kernel { ipv6 { export all; }; }
protocol bfd { interface "*" { interval 300 ms; }; }
template bgp gateways { local as 65000; bfd; password "it's a secret"; ipv6 { import all; export none; }; }
protocol bgp from gateways { neighbor fe80::a % switch as 65010; }
protocol bgp from gateways { neighbor fe80::b % switch as 65010; }
"""


def start_link_local(make_site):
    peers = "--service 2001:db8::1,2001:db8::2 --router fe80::1,fe80::1 --local-as 65010 --router-as 65000"
    site = make_site(steering="adoption", peers=peers)
    site.office.shell("ip address flush dev switch scope link; ip address add fe80::1/64 dev switch nodad")
    site.office.shell("echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
    for name, gateway in ("a", site.a), ("b", site.b):
        gateway.host.shell(f"ip address flush dev eth0 scope link; ip address add fe80::{name}/64 dev eth0 nodad")
        settings = '[bgp]\npassword_file = "bgp.password"\nhold_time_ms = 9000'
        gateway.config.write_text(gateway.config.read_text().replace("[bgp]", settings))
        (gateway.config.parent / "bgp.password").write_bytes(b"it's a secret\r\n")
        (gateway.config.parent / "bird.conf").write_text(gateway.text("bird"))
        assert "hold time 9;" in gateway.text("bird")
        start_bird(gateway.host, gateway.config.parent)
    (site.folder / "bird.conf").write_text(_LINK_LOCAL_ROUTER)
    start_bird(site.office, site.folder)
    site.start_arbiter()
    site.a.start()
    site.b.start()
    return site


def test_router_may_be_link_local_and_ask_for_a_password(make_site):
    site = start_link_local(make_site)
    eventually(lambda: site.a.status().get("redundant") and site.b.status().get("redundant"), 30)
    site.a.kill()
    eventually(lambda: site.office.shell("ip -6 route show proto bird").count("via fe80::b") == 2)


def test_machines_whose_ipv6_addresses_end_alike_get_different_router_ids(make_site):
    office = make_site().office
    options = "--interface eth0 --link 198.51.100.1,198.51.100.2 --management 2001:db8:1::5,2001:db8:2::5"
    office.ask(*f"init other {ROUTED} {options} --arbiter {OFFICE}:7413".split())
    assert len(set(office.shell("grep -h '^router id' other/?/bird.conf").splitlines())) == 2
