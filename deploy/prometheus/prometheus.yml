# The cooperative scrapes its coordinators, and each firm its own routing nodes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml, store-alerts.yml, gateway-alerts.yml]

scrape_configs:
  - job_name: fedrouter-coordinator
    static_configs:
      - targets: ["127.0.0.1:8600"]
  - job_name: fedrouter-store
    static_configs:
      # With a replicated store, list HOST:7434 of its three machines.
      - targets: []
  - job_name: fedrouter-router
    static_configs:
      - targets: ["127.0.0.1:8700"]
  - job_name: fedrouter-gateway
    static_configs:
      - targets: []  # Such as "127.0.0.1:8800".
