groups:
  - name: fedrouter-store
    rules:
      - alert: StoreNodeDown
        expr: up{job="fedrouter-store"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Commits stop if a second store machine fails or restarts."
      - alert: StoreNotRedundant
        expr: min(fedrouter_store_healthy) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The store may not survive the loss of a machine. `fedrouter cluster status` names the node."
      - alert: StoreDiskLow
        expr: fedrouter_store_disk_free_bytes < 4 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 4 GiB free. It needs room for a second copy of the database."
