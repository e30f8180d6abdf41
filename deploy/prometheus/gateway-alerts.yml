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
  # A drop counts if it exceeds 0.05 by three standard errors, which are at most 0.5 / sqrt(count) for grades from 0 to 1.
  # A bad table lowers the mean of all grades, and a provider's change those of one model.
  - name: fedrouter-gateway-grades
    interval: 5m
    rules:
      - alert: GatewayGradesFalling
        expr: >-
          sum (increase(fedrouter_gateway_graded_quality_sum[14d] offset 1h))
            / sum (increase(fedrouter_gateway_graded_quality_count[14d] offset 1h))
          - sum (increase(fedrouter_gateway_graded_quality_sum[1h]))
            / sum (increase(fedrouter_gateway_graded_quality_count[1h]))
          > 0.05 + 1.5 * sqrt(
            1 / sum (increase(fedrouter_gateway_graded_quality_count[1h]))
            + 1 / sum (increase(fedrouter_gateway_graded_quality_count[14d] offset 1h)))
        labels: {severity: warning}
        annotations:
          summary: "The last hour's grades are {{ $value | printf \"%.2f\" }} below those of the two weeks before. See /report."
      - alert: GatewayGradesFallingSlowly
        expr: >-
          sum (increase(fedrouter_gateway_graded_quality_sum[14d] offset 1d))
            / sum (increase(fedrouter_gateway_graded_quality_count[14d] offset 1d))
          - sum (increase(fedrouter_gateway_graded_quality_sum[1d]))
            / sum (increase(fedrouter_gateway_graded_quality_count[1d]))
          > 0.05 + 1.5 * sqrt(
            1 / sum (increase(fedrouter_gateway_graded_quality_count[1d]))
            + 1 / sum (increase(fedrouter_gateway_graded_quality_count[14d] offset 1d)))
        labels: {severity: warning}
        annotations:
          summary: "The last day's grades are {{ $value | printf \"%.2f\" }} below those of the two weeks before. See /report."
      - alert: GatewayModelGradesFalling
        expr: >-
          sum by (model) (increase(fedrouter_gateway_graded_quality_sum[14d] offset 1d))
            / sum by (model) (increase(fedrouter_gateway_graded_quality_count[14d] offset 1d))
          - sum by (model) (increase(fedrouter_gateway_graded_quality_sum[1d]))
            / sum by (model) (increase(fedrouter_gateway_graded_quality_count[1d]))
          > 0.05 + 1.5 * sqrt(
            1 / sum by (model) (increase(fedrouter_gateway_graded_quality_count[1d]))
            + 1 / sum by (model) (increase(fedrouter_gateway_graded_quality_count[14d] offset 1d)))
        labels: {severity: warning}
        annotations:
          summary: "The last day's grades of {{ $labels.model }} are {{ $value | printf \"%.2f\" }} below those of the two weeks before. See /report."
