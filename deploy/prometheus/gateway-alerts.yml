# A gateway also exports a routing node's series, so the group fedrouter-router in alerts.yml applies to it.
groups:
  - name: fedrouter-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="fedrouter-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: GatewayEmbedderFailing
        expr: rate(fedrouter_gateway_embedder_failures_total[5m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} routes without embeddings, by the cooperative-wide estimates. The gateway's log has the cause."
      - alert: GatewayUpstreamFailing
        expr: >-
          sum by (model) (rate(fedrouter_gateway_upstream_calls_total{outcome=~"failure|interrupted"}[5m]))
          > 0.1 * sum by (model) (rate(fedrouter_gateway_upstream_calls_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the calls to {{ $labels.model }} fail. `fedrouter router block` stops its use."
      - alert: GatewayUpstreamSkipped
        expr: max by (endpoint, provider) (fedrouter_gateway_endpoint_failing) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Requests skip {{ $labels.endpoint }}, because {{ $labels.provider }} keeps failing. Check its API key and quota."
      - alert: GatewayConfigRefused
        expr: fedrouter_gateway_config_is_current == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused its changed config, and would not start with it. Its log has the cause."
      - alert: GatewayBudgetSpent
        expr: fedrouter_gateway_budget_cost_weight >= 1e12
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has spent its monthly_budget, and uses the cheapest model or refuses requests."
