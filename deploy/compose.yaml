# One coordinator, one routing node and Prometheus on one Linux machine:
#   EMBEDDER=default MODELS=small,medium,large docker compose --file deploy/compose.yaml up --build
# All three use the host's network and listen on loopback only. Any other address needs TLS.
name: fedrouter

x-fedrouter: &fedrouter
  build:
    context: ..
    dockerfile: deploy/Dockerfile
  network_mode: host
  init: true

services:
  initialize:
    <<: *fedrouter
    entrypoint: [sh, -c]
    command:
      - >-
        test -f /data/settings.json ||
        fedrouter coordinator init --directory /data --models "$$MODELS" $${EMBEDDER:+--embedder "$$EMBEDDER"}
    environment:
      EMBEDDER: ${EMBEDDER:-}  # Without one, members bring their own vectors.
      MODELS: ${MODELS:-}
    volumes: ["coordinator:/data"]

  coordinator:
    <<: *fedrouter
    command: [coordinator, serve, --directory, /data]
    # Admin commands in this container keep their copy of the change log where a restore of /data spares it.
    environment: {XDG_STATE_HOME: /floor}
    volumes: ["coordinator:/data", "floor:/floor", "cache:/cache"]
    depends_on:
      initialize: {condition: service_completed_successfully}
    restart: unless-stopped

  enroll:
    <<: *fedrouter
    entrypoint: [sh, -c]
    command:
      - >-
        test -f /credentials/node.json || {
        fedrouter admin --credentials /data/admin.json node add router-0 --output /credentials/pending.json &&
        mv /credentials/pending.json /credentials/node.json; }
    volumes: ["coordinator:/data:ro", "credentials:/credentials"]
    depends_on: [coordinator]

  router:
    <<: *fedrouter
    # The coordinator keeps a copy of the node's blocked models under --name, so that must outlast the container.
    command: [router, serve, --name, router-0, --credentials, /credentials/node.json, --data-directory, /data,
              --floor-directory, /floor]
    # Lets the node prepare tables in idle time only.
    ulimits: {nice: 10}
    # Never restore the volume `floor` from a backup: it detects a restored data directory.
    volumes: ["router:/data", "credentials:/credentials:ro", "floor:/floor", "cache:/cache"]
    depends_on:
      enroll: {condition: service_completed_successfully}
    restart: unless-stopped

  prometheus:
    image: prom/prometheus:v2.42.0
    network_mode: host
    command: [--config.file=/etc/prometheus/prometheus.yml, --web.listen-address=127.0.0.1:9090]
    volumes: ["./prometheus:/etc/prometheus:ro"]
    restart: unless-stopped

volumes:
  cache:
  coordinator:
  credentials:
  floor:
  router:
