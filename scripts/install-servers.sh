#!/usr/bin/env bash
# Installs PostgreSQL 15 or later and etcd 3.4 or later for the replicated store, unless fedrouter finds them already.
# With apt, PostgreSQL is installed system-wide (as root only) and etcd is unpacked into .servers/, so that no etcd
# service starts. If one of them is then still missing or too old, both come from conda-forge, also into .servers/.
set -euo pipefail
cd "$(dirname "$0")/.."
servers_directory=$PWD/.servers

check_program() {
    .venv/bin/python -c \
        "import sys; from fedrouter.cluster.store.programs import check_program; check_program(sys.argv[1])" "$1"
}

has_program() {
    check_program "$1" 2>/dev/null
}

unpack_debian_etcd() (
    download_directory=$(mktemp -d)
    trap 'rm -r "$download_directory"' EXIT
    cd "$download_directory" && apt-get download -qq etcd-server && dpkg-deb --extract etcd-server_*.deb . &&
        install -D usr/bin/etcd "$servers_directory/bin/etcd"
)

if [[ ! -x .venv/bin/python ]]; then
    echo "error: .venv does not exist; run 'make install' first" >&2
    exit 1
fi

# The tests also run a coordinator's store behind PgBouncer.
if ! command -v pgbouncer >/dev/null && command -v apt-get >/dev/null && ((EUID == 0)); then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq pgbouncer >/dev/null
fi

if has_program postgres && has_program etcd; then
    exit 0
fi

if command -v apt-get >/dev/null; then
    if ((EUID == 0)); then
        apt-get update -qq
        has_program postgres || DEBIAN_FRONTEND=noninteractive apt-get install -y -qq postgresql >/dev/null
    fi
    if has_program postgres && ! has_program etcd; then
        unpack_debian_etcd || echo "warning: apt did not provide etcd-server; trying conda-forge" >&2
    fi
fi

if ! has_program postgres || ! has_program etcd; then
    installer=$(command -v micromamba || command -v mamba || command -v conda) || {
        echo "error: install PostgreSQL 15 or later and etcd 3.4 or later, or micromamba, and run this again" >&2
        exit 1
    }
    rm -rf "$servers_directory"
    "$installer" create --quiet --yes --prefix "$servers_directory" --override-channels --channel conda-forge \
        'postgresql>=15' 'etcd>=3.4'
fi

check_program postgres
check_program etcd
