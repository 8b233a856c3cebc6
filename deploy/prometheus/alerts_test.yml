# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: the margin counts once most nodes see it
    interval: 1m
    input_series:
      - series: colonnade_coverage_margin_columns{job="colonnade",instance="a",state="presumed"}
        values: -56x30
      - series: colonnade_coverage_margin_columns{job="colonnade",instance="b",state="presumed"}
        values: 64x10 -1x20
      - series: colonnade_coverage_margin_columns{job="colonnade",instance="c",state="presumed"}
        values: 64x30
    alert_rule_test:
      - {alertname: ColonnadeRoundsUnrecoverable, eval_time: 10m}
      - alertname: ColonnadeRoundsUnrecoverable
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: Fewer than 64 columns have a working custodian.
              description: Run colonnade audit, and bring the members that it names back before their disks are lost.
  - name: a column gets thin, then uncovered
    interval: 1m
    input_series:
      - series: colonnade_coverage_min_custodians{job="colonnade",instance="a",state="presumed"}
        values: 4x40 3x40 0x40
      - series: colonnade_coverage_min_custodians{job="colonnade",instance="a",state="audited"}
        values: 0x120
    alert_rule_test:
      - {alertname: ColonnadeColumnThin, eval_time: 40m}
      - alertname: ColonnadeColumnThin
        eval_time: 80m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning}
            exp_annotations:
              summary: The thinnest column has 3 working custodians.
              description: Add members whose identities cover the thinnest columns.
      - {alertname: ColonnadeColumnUncovered, eval_time: 80m}
      - alertname: ColonnadeColumnUncovered
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: A column has no working custodian.
              description: Start a full-custody node, which rebuilds it, and add members that cover it.
      - {alertname: ColonnadeColumnThin, eval_time: 90m}
  - name: members that are down do not count as failing
    interval: 1m
    input_series:
      - series: colonnade_coverage_failed_members{job="colonnade",instance="a",reason="unreachable"}
        values: 9x800
      - series: colonnade_coverage_failed_members{job="colonnade",instance="a",reason="backfilling"}
        values: 0x400 2x400
    alert_rule_test:
      - {alertname: ColonnadeCustodiansFailChecks, eval_time: 7h}
      - alertname: ColonnadeCustodiansFailChecks
        eval_time: 13h
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning}
            exp_annotations:
              summary: 2 members failed their spot checks.
              description: Run colonnade audit to name them.
  - name: rounds stop at one node, then at all
    interval: 1m
    input_series:
      - series: colonnade_node_info{job="colonnade",instance="a"}
        values: 1x40
      - series: colonnade_node_info{job="colonnade",instance="b"}
        values: 1x40
      - series: colonnade_node_info{job="colonnade",instance="c"}
        values: 1x40
      - series: colonnade_problem{job="colonnade",instance="a",code="no_new_rounds",severity="warning"}
        values: 1x40
      - series: colonnade_problem{job="colonnade",instance="b",code="no_new_rounds",severity="warning"}
        values: _x21 1x20
    alert_rule_test:
      - {alertname: ColonnadeNoNewRounds, eval_time: 20m}
      - alertname: ColonnadeNoNewRounds
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: Most nodes have seen no new round for three intervals.
              description: Check the publisher.
  - name: a node goes down
    interval: 1m
    input_series:
      - series: up{job="colonnade",instance="a"}
        values: 1x10 0x10
    alert_rule_test:
      - {alertname: ColonnadeNodeDown, eval_time: 12m}
      - alertname: ColonnadeNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning, instance: a}
            exp_annotations:
              summary: a cannot be scraped.
              description: Check the process and its log.
  - name: a round is unavailable
    interval: 1m
    input_series:
      - series: colonnade_rounds_unavailable_total{job="colonnade",instance="a"}
        values: 0x10 1x20
    alert_rule_test:
      - {alertname: ColonnadeRoundsUnavailable, eval_time: 10m}
      - alertname: ColonnadeRoundsUnavailable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning, instance: a}
            exp_annotations:
              summary: a missed the deadline of a round.
              description: Run colonnade sample to tell a local fault from withheld data.
      - {alertname: ColonnadeRoundsUnavailable, eval_time: 30m}
  - name: acceptance gets slow
    interval: 1m
    input_series:
      - series: colonnade_round_accept_seconds_bucket{job="colonnade",instance="a",le="1"}
        values: 0+5x30 150x40
      - series: colonnade_round_accept_seconds_bucket{job="colonnade",instance="a",le="3"}
        values: 0+5x30 150x40
      - series: colonnade_round_accept_seconds_bucket{job="colonnade",instance="a",le="5"}
        values: 0+5x71
      - series: colonnade_round_accept_seconds_bucket{job="colonnade",instance="a",le="+Inf"}
        values: 0+5x71
    alert_rule_test:
      - {alertname: ColonnadeAcceptanceSlow, eval_time: 30m}
      - alertname: ColonnadeAcceptanceSlow
        eval_time: 60m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning, instance: a}
            exp_annotations:
              summary: a takes over 3 s to accept most rounds.
              description: Check its clock, link rates and CPU load.
  - name: backfill progresses at one node and stalls at another
    interval: 1m
    input_series:
      - series: colonnade_missing_columns{job="colonnade",instance="a"}
        values: 500x70
      - series: colonnade_missing_columns{job="colonnade",instance="b"}
        values: 500-1x70
      - series: colonnade_missing_columns{job="colonnade",instance="c"}
        values: 0x70
    alert_rule_test:
      - {alertname: ColonnadeBackfillStalled, eval_time: 20m}
      - alertname: ColonnadeBackfillStalled
        eval_time: 70m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning, instance: a}
            exp_annotations:
              summary: a makes no progress with backfill.
              description: Check its link, and run colonnade audit for the columns' other custodians.
  - name: problems map to alerts
    interval: 1m
    input_series:
      - series: colonnade_problem{job="colonnade",instance="a",code="equivocation",severity="warning"}
        values: _x5 1x30
      - series: colonnade_problem{job="colonnade",instance="a",code="store_failure",severity="critical"}
        values: _x5 1x30
      - series: colonnade_problem{job="colonnade",instance="a",code="disk_low",severity="warning"}
        values: _x5 1x30
      - series: colonnade_problem{job="colonnade",instance="a",code="backfilling",severity="info"}
        values: _x5 1x30
      - series: colonnade_problem{job="colonnade",instance="b",code="no_peers",severity="critical"}
        values: _x5 1x30
    alert_rule_test:
      - {alertname: ColonnadeEquivocation, eval_time: 2m}
      - alertname: ColonnadeEquivocation
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: The publisher signed two headers for one round.
              description: Check whether the publisher key is in use twice.
      - alertname: ColonnadeStoreFailure
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical, instance: a, code: store_failure}
            exp_annotations:
              summary: a cannot write to its disk.
              description: Free space or replace the disk.
      - alertname: ColonnadeNodeFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical, instance: b, code: no_peers}
            exp_annotations:
              summary: "b is not ready: no_peers."
              description: Run colonnade status, which says what to do.
      - {alertname: ColonnadeNodeProblem, eval_time: 9m}
      - alertname: ColonnadeNodeProblem
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: warning, instance: a, code: disk_low}
            exp_annotations:
              summary: a reports disk_low.
              description: Run colonnade status, which says what to do.
  - name: the quorum is at risk by the publisher's report, or by most nodes'
    interval: 1m
    input_series:
      - series: colonnade_node_info{job="colonnade",instance="a",role="publisher"}
        values: 1x30
      - series: colonnade_node_info{job="colonnade",instance="b",role="member"}
        values: 1x30
      - series: colonnade_node_info{job="colonnade",instance="c",role="member"}
        values: 1x30
      - series: colonnade_problem{job="colonnade",instance="a",code="quorum_at_risk",severity="warning"}
        values: _x10 1x4 stale
      - series: colonnade_problem{job="colonnade",instance="b",code="quorum_at_risk",severity="warning"}
        values: 1x8 stale _x10 1x10
      - series: colonnade_problem{job="colonnade",instance="c",code="quorum_at_risk",severity="warning"}
        values: _x20 1x10
    alert_rule_test:
      - {alertname: ColonnadeQuorumAtRisk, eval_time: 8m}
      - alertname: ColonnadeQuorumAtRisk
        eval_time: 12m
        exp_alerts: &quorum_alerts
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: The margin for sealing, committing or electing is nearly or wholly lost.
              description: Run colonnade audit, which names the members that are down and the command that helps.
      - {alertname: ColonnadeQuorumAtRisk, eval_time: 18m}
      - {alertname: ColonnadeQuorumAtRisk, eval_time: 22m, exp_alerts: *quorum_alerts}
  - name: one report of a loss, and missing seals at most nodes, are network alerts
    interval: 1m
    input_series:
      - series: colonnade_node_info{job="colonnade",instance="a"}
        values: 1x10
      - series: colonnade_problem{job="colonnade",instance="a",code="data_lost",severity="critical"}
        values: 1x10
      - series: colonnade_problem{job="colonnade",instance="a",code="rounds_not_sealed",severity="warning"}
        values: 1x10
    alert_rule_test:
      - {alertname: ColonnadeNodeFailing, eval_time: 8m}
      - {alertname: ColonnadeNodeProblem, eval_time: 8m}
      - alertname: ColonnadeDataLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: 1 nodes report rounds that cannot be recovered.
              description: Run colonnade audit --all-rounds, and bring the members that are down back.
      - alertname: ColonnadeRoundsNotSealed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: colonnade, severity: critical}
            exp_annotations:
              summary: Most nodes accept no round, because no seal arrives.
              description: Run colonnade status on the publisher, which names the missing signers.
