"""One peer of two stops answering, and the operator finds which."""

import re
import signal

from far_peer import FarPeer, add_router
from rig import eventually


def test_slow_peer_is_told_from_a_prompt_one_also_by_the_next_primary(make_site):
    site = make_site(steering="adoption")
    router = add_router(site)
    site.start()
    prompt, slow = (FarPeer(site, router, "usrsctp", "--udp-port", 9899, number=each, seconds=5) for each in (10, 11))
    slow.await_echoes(10)

    def peer(address):
        return next(each for each in site.b.ask("peers")["peers"] if each["name"] == address)

    assert peer("10.8.0.11")["rtt_ms"] > 0 and peer("10.8.0.11")["window_bytes"] > 10_000
    # It drops what begins with DATA, a SACK or the AUTH of an ASCONF, and is long enough to hold an echo.
    router.shell(
        "nft 'add table ip wall; add chain ip wall on { type filter hook forward priority 0; };"
        " add rule ip wall on ip daddr 10.8.0.11 @th,160,8 { 0, 3, 15 } ip length > 150 drop'"
    )
    eventually(
        lambda: (found := peer("10.8.0.11"))["queue_age_ms"] > 2500 and found["counters"]["retransmitted_chunks"]
    )
    assert re.search(r"^10\.8\.0\.11 .* \d\.\d+ s +\S+ .?s +\S+ .?i?B", site.a.text("peers"), re.M)
    site.a.ask("switchover")
    ages = dict(re.findall(r'hitless_peer_queue_age_seconds{.*peer="(.*?)".*} (.*)', site.b.get("/metrics")[1]))
    assert float(ages["10.8.0.11"]) > max(1.5, float(ages["10.8.0.10"]))

    router.shell("nft delete table ip wall")
    for each in prompt, slow:
        each.expect_every_echo()
    eventually(lambda: peer("10.8.0.11")["queue_age_ms"] == 0)


def test_peer_waits_for_a_stopped_application_and_gets_other_timers_by_a_reload(make_site):
    site = make_site(steering="adoption", settings='[peer.far]\naddresses = ["10.8.0.10"]\n')
    router = add_router(site)
    site.start()
    application = site.office.processes[-1]
    far = FarPeer(site, router, "usrsctp", "--udp-port", 9899)
    far.await_echoes(1)
    application.send_signal(signal.SIGSTOP)
    peer = eventually(lambda: (found := site.b.ask("peers")["peers"][0])["inbound_age_ms"] > 500 and found)
    assert peer["inbound_waits_for"] == "echo"
    assert " for echo " in site.a.text("peers")
    metrics = "".join(each.get("/metrics")[1] for each in (site.a, site.b))
    assert float(re.search(r'^hitless_peer_inbound_age_seconds{.*waits_for="echo"} (.*)', metrics, re.M)[1]) > 0.5

    for gateway in site.b, site.a:
        gateway.append('timers = "slow"\n[group.slow]\nrto_min_ms = 2345\nrto_initial_ms = 2345')
        assert "peer" in gateway.ask("reload")["changed"]
    application.send_signal(signal.SIGCONT)
    far.expect_every_echo()
    eventually(lambda: 2345 in [path["rto_ms"] for path in site.a.ask("associations")[0]["paths"]])
    eventually(lambda: site.b.ask("peers")["peers"][0]["inbound_waits_for"] is None)
