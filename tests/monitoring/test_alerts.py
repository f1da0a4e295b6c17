import re
import subprocess

import pytest

import promtool
import shipped
from promtool import later, rising, steady

_GONE = later(1, "stale")

# For each alert, a trouble that must fire it and no other.
_TROUBLES = {
    "HitlessNoPrimary": {'a hitless_role.*"primary"': later(1, 0)},
    "HitlessUnprotected": {". hitless_unprotected\\b": later(0, 1)},
    "HitlessUnfit": {'. hitless_flaw.*"standby-peers"': later(0, 1)},
    "HitlessSideVacant": {"a hitless_side_vacant": later(0, 1)},
    "HitlessNoSpareLeft": {". hitless_takes_spares": steady(1)},
    "HitlessNodeDown": {"b up": later(1, 0)},
    "HitlessArbiterUnreachable": {"b hitless_arbiter_reachable": later(1, 0)},
    "HitlessMateNetworkDown": {'. hitless_mate_heard.*"link"': later(1, 0)},
    "HitlessWalFailed": {"a hitless_wal_failures_total": later(0, 1, for_seconds=20)},
    "HitlessWalGivenUp": {"a hitless_wal_give_ups_total": later(0, 1, for_seconds=20)},
    "HitlessSpoolFailed": {'a hitless_spools.*"in-memory"': later(0, 1)},
    "HitlessSpoolAwaitsMachine": {'a hitless_spools_wait_for.*machine="b"': later(0, 1)},
    "HitlessSpoolLate": {"a hitless_spools_late": later(0, 1)},
    "HitlessSpoolWaiting": {'b hitless_spools.*"on-disk"': later(0, 1)},
    "HitlessUnfenced": {"b hitless_fenced": steady(0)},
    "HitlessExposedAssociations": {"a hitless_exposed_associations": steady(3)},
    "HitlessTakeover": {"b hitless_takeover_seconds_(count|bucket)": later(0, 1)},
    "HitlessSlowTakeover": {r'b hitless_takeover_seconds_bucket.*le="(1|\+Inf)"': later(0, 1)},
    "HitlessFlapping": {"a hitless_catch_ups_total": later(1, 6)},
    "HitlessLinkStrained": {"a hitless_link_warning": later(0, 1)},
    "HitlessSlowCommits": {r'a hitless_commit_seconds_bucket.*le="(0\.25|0\.5|1|\+Inf)"': rising(100)},
    "HitlessLoopStalls": {"b hitless_loop_stalls_total": later(0, 6)},
    "HitlessShortOfCapacity": {"a hitless_spare_capacity_ratio": later(0.8, 0.1)},
    "HitlessStarved": {"b hitless_starved": later(0, 1)},
    "HitlessDroppingPackets": {"b hitless_packets_shed_total": rising(20)},
    "HitlessApplicationDetached": {"a hitless_application_attached": later(1, 0)},
    "HitlessApplicationBehind": {"a hitless_application_uncommitted": later(0, 60000)},
    "HitlessMessagesSetAside": {"a hitless_application_set_aside": later(0, 1)},
    "HitlessRetainedReadsFilling": {"b hitless_retained_reads_filling": later(0, 1)},
    "HitlessRetainedReadsFull": {"a hitless_retained_reads_full": later(0, 1)},
    "HitlessBackendDown": {"a hitless_backend_healthy": later(1, 0)},
    "HitlessPoolRefuses": {"a hitless_pool_accepts": later(1, 0)},
    "HitlessApplicationStalled": {"a hitless_application_oldest_unconsumed_seconds": later(0, 20)},
    "HitlessAssociationsFailing": {"a hitless_sctp_associations_failed_total": later(0, 10)},
    "HitlessRetransmitting": {
        "a hitless_sctp_messages_sent_total": rising(1000),
        "a hitless_sctp_retransmitted_chunks_total": rising(100),
    },
    "HitlessPeerDown": {"a hitless_peer_associations{": later(34, 0)},
    "HitlessPeerOnLastPath": {"a hitless_peer_associations_on_last_path": later(0, 34)},
    "HitlessPeerSlow": {"a hitless_peer_queue_age_seconds": later(0, 2)},
    "HitlessPeerThrottled": {"a hitless_peer_throttled": later(0, 1)},
    "HitlessCertificateExpires": {"a hitless_certificate_expiry_time_seconds": steady(86400)},
    "HitlessFlooded": {"b hitless_strangers_throttled": later(0, 1)},
}

_HARMLESS = {
    "an idle pair": {},
    "a drained backend that is stopped": {"a hitless_backend_(healthy|serving)": later(1, 0)},
    "a peer that is blocked": {"a hitless_peer_associations{": later(34, 0), "a hitless_peer_blocked": later(0, 1)},
    "a standby that restarts": {
        "b up": later(1, 0, for_seconds=20),
        "a hitless_(protected|mate_heard)": later(1, 0, for_seconds=20),
        "a hitless_catch_ups_total": later(1, 2),
    },
    "a spool that its application reads": {'a hitless_spools.*"on-disk"': later(0, 1, for_seconds=20)},
    "a cold start of an idle pair": {". hitless_lineage": later(1, 3), ". hitless_associations{": steady(0)},
    "an election in etcd": {". hitless_(arbiter_reachable|protected)": later(1, 0, for_seconds=5)},
    "a busy pair with a little loss and one peer gone": {
        ". hitless_associations": steady(2000),
        "a hitless_sctp_associations_failed_total": later(0, 34),
        "a hitless_sctp_messages_sent_total": rising(30000),
        "a hitless_sctp_retransmitted_chunks_total": rising(300),
        "a hitless_commit_seconds_bucket": rising(5000),
        "a hitless_loop_busy_seconds_total": rising(0.9),
        "a hitless_spare_capacity_ratio": steady(0.4),
    },
}


def _expect_firing(folder, series, alerts):
    firing = 'group by (alertname) (ALERTS{alertstate="firing"})'
    promtool.expect(folder, series, {firing: [f'{{alertname="{alert}"}}' for alert in alerts]})


@pytest.mark.parametrize("alert", shipped.alerts())
def test_alert_fires_alone_on_its_trouble(alert, scrapes, tmp_path):
    _expect_firing(tmp_path, promtool.series_of(scrapes, _TROUBLES[alert]), [alert])


@pytest.mark.parametrize("case", _HARMLESS)
def test_nothing_fires_on(case, scrapes, tmp_path):
    _expect_firing(tmp_path, promtool.series_of(scrapes, _HARMLESS[case]), [])


def test_a_disk_that_is_not_tried_again_is_still_given_up(scrapes, tmp_path):
    series = promtool.series_of(scrapes, {"a hitless_wal_given_up": steady(1)})
    _expect_firing(tmp_path, series, ["HitlessWalGivenUp"])


def test_a_cold_start_counts_as_failing_associations(scrapes, tmp_path):
    series = promtool.series_of(scrapes, {". hitless_lineage": later(1, 3), ". hitless_associations{": later(175, 0)})
    _expect_firing(tmp_path, series, ["HitlessAssociationsFailing"])


@pytest.mark.parametrize("reachable, alert", [(0, "HitlessArbiterUnreachable"), (1, "HitlessUnfit")])
def test_a_flaw_of_the_arbiter_fires_one_alert(scrapes, tmp_path, reachable, alert):
    trouble = {'. hitless_flaw.*arbiter"': later(0, 1), ". hitless_arbiter_reachable": later(1, reachable)}
    _expect_firing(tmp_path, promtool.series_of(scrapes, trouble), [alert])


def test_a_dead_application_is_not_also_called_stalled(scrapes, tmp_path):
    trouble = _TROUBLES["HitlessApplicationDetached"] | _TROUBLES["HitlessApplicationStalled"]
    _expect_firing(tmp_path, promtool.series_of(scrapes, trouble), ["HitlessApplicationDetached"])


def test_one_idle_spare_is_enough(scrapes, tmp_path):
    series = promtool.series_of(scrapes, {". hitless_takes_spares": steady(1)})
    series += [{"series": f'hitless_spare_idle{{spare="{idle}"}}', "values": steady(idle)} for idle in (0, 1)]
    _expect_firing(tmp_path, series, [])


def test_a_pair_that_has_vanished_is_still_missed(scrapes, tmp_path):
    series = promtool.series_of(scrapes, {". hitless_": _GONE, ". up": later(1, 0)})
    _expect_firing(tmp_path, series, ["HitlessNoPrimary", "HitlessNodeDown"])


def test_configuration_and_rules_pass_promtool():
    subprocess.run(["promtool", "check", "config", "--lint-fatal", shipped.FOLDER / "prometheus.yml"], check=True)


def test_exposition_passes_promtool(scrapes):
    subprocess.run(["promtool", "check", "metrics"], input=scrapes["a"], text=True, check=True)


def test_runbook_has_an_entry_for_each_alert_and_no_other():
    runbook = (shipped.ROOT / "docs/operating/runbook.md").read_text()
    assert re.findall(r"^### (Hitless\w+)$", runbook, re.MULTILINE) == list(shipped.alerts())
