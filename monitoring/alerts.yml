# Alert rules for Prometheus. The runbook has an entry under each alert's name.
groups:
  # Whether the pair serves, and would go on serving.
  - name: hitless-pair
    rules:
      - alert: HitlessNoPrimary
        expr: |
          count by (pair) (last_over_time(hitless_build_info[1h]))
            unless count by (pair) (hitless_role{role="primary"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No machine of {{ $labels.pair }} is serving."

      - alert: HitlessUnprotected
        expr: max by (pair) (hitless_unprotected == 1 and on (pair, node) hitless_role{role="primary"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} would not survive the failure of its primary."

      - alert: HitlessUnfit
        expr: |
          max by (pair, flaw) (hitless_flaw) == 1
            unless max by (pair, flaw) (hitless_flaw{flaw=~".*arbiter"} and on (pair) hitless_arbiter_reachable == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The standby of {{ $labels.pair }} is in sync, but a failover would not be hitless: {{ $labels.flaw }}."

      - alert: HitlessSideVacant
        expr: max by (pair) (hitless_side_vacant) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} has lost a machine, and no spare has taken its place."

      - alert: HitlessNoSpareLeft
        expr: max(hitless_takes_spares) == 1 unless sum(hitless_spare_idle) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "No spare is idle, so the next machine to die will leave its pair unprotected."

      - alert: HitlessNodeDown
        expr: up{job="hitless"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The gateway at {{ $labels.instance }} does not answer."

      - alert: HitlessArbiterUnreachable
        expr: hitless_arbiter_reachable == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} has lost the arbiter."

      - alert: HitlessMateNetworkDown
        expr: hitless_mate_heard == 0 and on (pair, node) hitless_mate_heard == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} does not hear its mate on the {{ $labels.network }} network."

      - alert: HitlessWalFailed
        expr: increase(hitless_wal_failures_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} cannot write its WAL."

      - alert: HitlessWalGivenUp
        expr: increase(hitless_wal_give_ups_total[1m]) > 0 or hitless_wal_given_up == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} goes on without any disk, so messages are only in memory."

      - alert: HitlessSpoolFailed
        expr: max by (pair, node) (hitless_spools{state="in-memory"}) + max by (pair, node) (hitless_spools_damaged) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} cannot write a spool, or has one that is damaged."

      - alert: HitlessSpoolAwaitsMachine
        expr: hitless_spools_wait_for == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} offers no spool until {{ $labels.machine }} is back. If it is lost, run `hitless spool give-up {{ $labels.machine }}`."

      - alert: HitlessSpoolLate
        expr: hitless_spools_late > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} has a spool that came too late to be offered. Export it."

      - alert: HitlessUnfenced
        expr: hitless_fenced == 0 and on (pair, node) hitless_redundant
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} runs without the kernel's fence."

      - alert: HitlessExposedAssociations
        expr: max by (pair) (hitless_exposed_associations and on (pair, node) hitless_redundant) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A failure could stall {{ $value }} associations of {{ $labels.pair }} for more than 3 s."

  # What has happened to it.
  - name: hitless-takeovers
    rules:
      - alert: HitlessTakeover
        expr: sum by (pair) (increase(hitless_takeover_seconds_count[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.pair }} has changed its primary."

      - alert: HitlessSlowTakeover
        expr: |
          sum by (pair) (increase(hitless_takeover_seconds_bucket{le="+Inf"}[10m]))
            > sum by (pair) (increase(hitless_takeover_seconds_bucket{le="0.5"}[10m]))
        labels: {severity: warning}
        annotations:
          summary: "A takeover of {{ $labels.pair }} took more than 500 ms."

      - alert: HitlessFlapping
        expr: sum by (pair) (increase(hitless_catch_ups_total[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} keeps losing its standby."

  # Whether it keeps up.
  - name: hitless-load
    rules:
      - alert: HitlessLinkStrained
        expr: hitless_link_warning == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.pair }} has too little room to spare, or loses too much."

      - alert: HitlessSlowCommits
        expr: histogram_quantile(0.99, rate(hitless_commit_seconds_bucket[1m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Output of {{ $labels.pair }}/{{ $labels.node }} waits more than 50 ms for its follower."

      - alert: HitlessLoopStalls
        expr: increase(hitless_loop_stalls_total[5m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} is held up often enough to risk a false takeover."

      - alert: HitlessShortOfCapacity
        expr: avg_over_time(hitless_spare_capacity_ratio[1m]) < 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} is near the most that one of its machines could carry alone."

      - alert: HitlessStarved
        expr: hitless_starved == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Other programs fill the cores of {{ $labels.pair }}/{{ $labels.node }}."

      - alert: HitlessDroppingPackets
        expr: rate(hitless_packets_shed_total[1m]) + rate(hitless_packets_not_sent_total[1m]) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} drops packets."

  # Its applications and its peers.
  - name: hitless-traffic
    rules:
      - alert: HitlessApplicationDetached
        expr: |
          max by (pair, application) (hitless_application_attached and on (pair, node) hitless_role{role="primary"} == 1)
            == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No instance of {{ $labels.application }} is attached to {{ $labels.pair }}."

      - alert: HitlessApplicationBehind
        expr: max by (pair, application) (hitless_application_uncommitted) > 50000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.application }} is far behind the messages of {{ $labels.pair }}."

      - alert: HitlessApplicationStalled
        expr: |
          max by (pair, application) (hitless_application_oldest_unconsumed_seconds) >= 10
            unless on (pair, application) ALERTS{alertname="HitlessApplicationDetached", alertstate="firing"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.application }} leaves messages of {{ $labels.pair }} unconsumed."

      - alert: HitlessMessagesSetAside
        expr: max by (pair, application) (hitless_application_set_aside + hitless_application_reads_left or hitless_application_set_aside) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} has set messages of {{ $labels.application }} aside."

      - alert: HitlessRetainedReadsFilling
        expr: hitless_retained_reads_filling == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Retained reads have half of their room on the disk of {{ $labels.pair }}/{{ $labels.node }}."

      - alert: HitlessRetainedReadsFull
        expr: max by (pair, application) (hitless_retained_reads_full) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} has no room for the reads of {{ $labels.application }}, which is given no messages."

      - alert: HitlessBackendDown
        expr: max by (pair, pool, backend) (hitless_backend_healthy == 0 and hitless_backend_serving == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The backend {{ $labels.backend }} of {{ $labels.pool }} on {{ $labels.pair }} fails its check."

      - alert: HitlessPoolRefuses
        expr: max by (pair, pool) (hitless_pool_accepts) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No backend of {{ $labels.pool }} on {{ $labels.pair }} takes peers, so new associations are refused."

      - alert: HitlessSpoolWaiting
        expr: sum by (pair, node) (hitless_spools{state!="in-memory"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }}/{{ $labels.node }} has acknowledged messages in a spool that nobody reads."

      - alert: HitlessAssociationsFailing
        expr: |
          sum by (pair) (increase(hitless_sctp_associations_failed_total[5m]))
            > 5 + 0.05 * max by (pair) (max_over_time(hitless_associations[5m]))
          or
          max by (pair) (changes(hitless_lineage[5m])) > 0 and max by (pair) (max_over_time(hitless_associations[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Many associations of {{ $labels.pair }} have failed."

      - alert: HitlessRetransmitting
        expr: |
          rate(hitless_sctp_retransmitted_chunks_total[1m]) > 1 + 0.05 * rate(hitless_sctp_messages_sent_total[1m])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} sends more than one chunk in twenty again."

      - alert: HitlessPeerDown
        expr: max by (pair, peer) (hitless_peer_associations == 0 and hitless_peer_named == 1 and hitless_peer_blocked == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} has no association with {{ $labels.peer }}."

      # Without its standby a pair has half its paths to every peer, and HitlessUnprotected says that once.
      - alert: HitlessPeerOnLastPath
        expr: max by (pair, peer) (hitless_peer_associations_on_last_path > 0 unless on (pair, node) hitless_redundant == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Only one path from {{ $labels.pair }} to {{ $labels.peer }} still works."

      # HitlessRetransmitting averages over the pair, where one peer among many does not show.
      - alert: HitlessPeerSlow
        expr: |
          max by (pair, peer) (hitless_peer_queue_age_seconds > 1 or
            rate(hitless_peer_retransmitted_chunks_total[1m]) > 0.2 + 0.05 * rate(hitless_peer_messages_sent_total[1m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Messages from {{ $labels.pair }} to {{ $labels.peer }} wait for over a second, or are often sent again."

      - alert: HitlessPeerThrottled
        expr: max by (pair, peer) (hitless_peer_throttled == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} causes {{ $labels.pair }} more than its share of work."

      - alert: HitlessCertificateExpires
        expr: hitless_certificate_expiry_time_seconds - time() < 14 * 86400
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.file }} on node {{ $labels.node }} of {{ $labels.pair }} expires within two weeks."

      - alert: HitlessFlooded
        expr: max by (pair) (hitless_strangers_throttled > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} is flooded with packets of no association."
