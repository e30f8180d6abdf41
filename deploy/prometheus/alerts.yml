groups:
  - name: fedrouter-coordinator
    rules:
      - alert: CoordinatorDown
        expr: up{job="fedrouter-coordinator"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Routing continues, and rounds need one running coordinator."
      - alert: StoreUnavailable
        expr: min without (worker) (fedrouter_coordinator_store_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot commit. For a replicated store, run `fedrouter cluster status`."
      - alert: StoreWritesFailing
        expr: sum without (worker) (increase(fedrouter_coordinator_store_failures_total[3m])) > 0
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can read its store, but transactions keep failing. Check the free disk space."
      - alert: StoreRestored
        expr: max(fedrouter_coordinator_restore_alarm) == 1
        labels: {severity: critical}
        annotations:
          summary: "The store is older than a signed receipt or table. Nothing is published until `fedrouter admin recover`."
      - alert: RoundRefused
        expr: max(fedrouter_coordinator_last_round_refused) == 1
        labels: {severity: warning}
        annotations:
          summary: "The last round published no table. `fedrouter admin round show` gives the reason."
      - alert: RoundHeld
        expr: max(fedrouter_coordinator_round_state{state="held"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Most models' results changed at once, so the table is held. `fedrouter admin round show` gives the reason; then run `round approve`, or after a fault `round reject --discard-periods`."
      - alert: RoundBelowCoverage
        expr: >-
          max(fedrouter_coordinator_round_state{state="open"}) == 1
          and max(fedrouter_coordinator_round_coverage_ratio) < 0.6
          and max(fedrouter_coordinator_round_deadline_timestamp_seconds) - time() < 900
        labels: {severity: warning}
        annotations:
          summary: "The round ends within 15 minutes and covers less than 60% of the sample weight."
      - alert: RoundNotFinishing
        expr: max(fedrouter_coordinator_round_state{state="sealed"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A sealed round has been neither published nor refused for 5 minutes."
      - alert: TableOutdated
        expr: min(fedrouter_coordinator_table_round_age_seconds) > 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The table's estimates are over 3 days old. Set this threshold to three round intervals."
      - alert: RoutingNodesLagging
        expr: min(fedrouter_coordinator_nodes{state="lagging"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routing nodes serve an older table. `fedrouter admin node list` names them."
      - alert: RoutingNodesOutdated
        expr: max(fedrouter_coordinator_nodes{state="outdated"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routing nodes need an upgrade and get no table. `fedrouter admin node list` names them."
      - alert: RoutingNodesRefused
        expr: max(fedrouter_coordinator_nodes{state="refused"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routing nodes have an invalid token and get no table. `fedrouter admin node list` names them."
      - alert: ModelChanged
        expr: time() - max by (model, metric) (fedrouter_coordinator_model_change_version) / 1000 < 86400
        labels: {severity: info}
        annotations:
          summary: "The {{ $labels.metric }} of {{ $labels.model }} changed. The table follows it; ask the provider why."
      - alert: CoordinatorErrors
        expr: sum by (instance) (rate(fedrouter_coordinator_requests_total{code="internal_error"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails requests with internal errors. Its log has the cause."
  - name: fedrouter-router
    rules:
      - alert: RouterDown
        expr: up{job="fedrouter-router"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: RouterNotReady
        expr: fedrouter_router_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no table at or above its version floor, and replies 503."
      - alert: RouterOutOfContact
        expr: time() - fedrouter_router_last_sync_timestamp_seconds > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not reached a coordinator for 5 minutes, and serves its last table."
      - alert: FirmStoreOutOfContact
        expr: time() - (fedrouter_router_store_sync_timestamp_seconds > 0) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot send its audit log to the firm store, and may lack blocks and erasures. See its log."
      - alert: RouterTokenRefused
        expr: fedrouter_router_sync_state{state="refused"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The coordinator refuses the token of {{ $labels.instance }}. Replace its credentials file."
      - alert: RouterBlendLost
        expr: fedrouter_router_blended < max_over_time(fedrouter_router_blended[7d])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves without the firm's corrections and prices. Check the log of `client run`."
      - alert: RouterBehindPeers
        expr: fedrouter_router_table_version < scalar(max(fedrouter_router_table_version))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves an older table than another node."
      - alert: RouterAuditFailing
        expr: increase(fedrouter_router_audit_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log. Check the free disk space."
      - alert: RouterOverloaded
        expr: rate(fedrouter_router_shed_requests_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds requests. Add workers or nodes."
      - alert: RouterWorkersRestarting
        expr: increase(fedrouter_router_worker_starts_total[10m]) > 2 * fedrouter_router_workers
        labels: {severity: warning}
        annotations:
          summary: "Workers of {{ $labels.instance }} keep exiting."
      - alert: RouterUnfamiliarQueries
        expr: rate(fedrouter_router_unfamiliar_decisions_total[15m]) > 0.2 * rate(fedrouter_router_decisions_total[15m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 20% of the queries at {{ $labels.instance }} are far from every region. Check the embedder."
