# Alert rules for nodes that are scraped under the job name "colonnade".
# Coverage rules take the median node's view, so that one node on a bad link raises no network alert.
groups:
  - name: colonnade-network
    rules:
      - alert: ColonnadeRoundsUnrecoverable
        expr: quantile by (job) (0.5, colonnade_coverage_margin_columns{state="presumed"}) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than 64 columns have a working custodian."
          description: Run colonnade audit, and bring the members that it names back before their disks are lost.
      - alert: ColonnadeDataLost
        # Only the nodes that lack a round know of its loss, so one report counts.
        expr: count by (job) (colonnade_problem{code="data_lost"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes report rounds that cannot be recovered."
          description: Run colonnade audit --all-rounds, and bring the members that are down back.
      - alert: ColonnadeColumnUncovered
        expr: quantile by (job) (0.5, colonnade_coverage_min_custodians{state="presumed"}) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A column has no working custodian."
          description: Start a full-custody node, which rebuilds it, and add members that cover it.
      - alert: ColonnadeColumnThin
        expr: quantile by (job) (0.5, colonnade_coverage_min_custodians{state="presumed"}) > 0 < 4
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The thinnest column has {{ $value }} working custodians."
          description: Add members whose identities cover the thinnest columns.
      - alert: ColonnadeCustodiansFailChecks
        expr: max by (job) (sum without (reason) (colonnade_coverage_failed_members{reason!="unreachable"})) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members failed their spot checks."
          description: Run colonnade audit to name them.
      - alert: ColonnadeQuorumAtRisk
        # A publisher contacts every voter, so its report counts alone.
        expr: |
          count by (job) (colonnade_problem{code="quorum_at_risk"} and on (job, instance) colonnade_node_info{role="publisher"})
          or count by (job) (colonnade_problem{code="quorum_at_risk"}) >= count by (job) (colonnade_node_info) / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The margin for sealing, committing or electing is nearly or wholly lost."
          description: Run colonnade audit, which names the members that are down and the command that helps.
      - alert: ColonnadeNoNewRounds
        expr: count by (job) (colonnade_problem{code="no_new_rounds"}) >= count by (job) (colonnade_node_info) / 2
        labels: {severity: critical}
        annotations:
          summary: "Most nodes have seen no new round for three intervals."
          description: Check the publisher.
      - alert: ColonnadeRoundsNotSealed
        expr: count by (job) (colonnade_problem{code="rounds_not_sealed"}) >= count by (job) (colonnade_node_info) / 2
        labels: {severity: critical}
        annotations:
          summary: "Most nodes accept no round, because no seal arrives."
          description: Run colonnade status on the publisher, which names the missing signers.
      - alert: ColonnadeEquivocation
        expr: sum by (job) (colonnade_problem{code="equivocation"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The publisher signed two headers for one round."
          description: Check whether the publisher key is in use twice.
  - name: colonnade-node
    rules:
      - alert: ColonnadeNodeDown
        expr: up{job="colonnade"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          description: Check the process and its log.
      - alert: ColonnadeRoundsUnavailable
        expr: increase(colonnade_rounds_unavailable_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} missed the deadline of a round."
          description: Run colonnade sample to tell a local fault from withheld data.
      - alert: ColonnadeAcceptanceSlow
        expr: histogram_quantile(0.5, rate(colonnade_round_accept_seconds_bucket[10m])) > 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 3 s to accept most rounds."
          description: Check its clock, link rates and CPU load.
      - alert: ColonnadeBackfillStalled
        expr: min_over_time(colonnade_missing_columns[30m]) > 0 and delta(colonnade_missing_columns[30m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} makes no progress with backfill."
          description: Check its link, and run colonnade audit for the columns' other custodians.
      - alert: ColonnadeStoreFailure
        expr: colonnade_problem{code="store_failure"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          description: Free space or replace the disk.
      - alert: ColonnadeNodeFailing
        expr: colonnade_problem{severity="critical",code!~"store_failure|data_lost"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready: {{ $labels.code }}."
          description: Run colonnade status, which says what to do.
      - alert: ColonnadeNodeProblem
        # The excluded codes describe the network, and every node reports them.
        expr: colonnade_problem{severity="warning",code!~"no_new_rounds|rounds_not_sealed|equivocation|quorum_at_risk|members_down"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}."
          description: Run colonnade status, which says what to do.
