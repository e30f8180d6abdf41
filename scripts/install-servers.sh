#!/usr/bin/env bash
# Installs PostgreSQL and etcd for the replicated store, unless fedrouter finds them already.
# With apt, PostgreSQL is installed system-wide (as root only) and etcd is unpacked into .servers/, so that no etcd
# service starts. Whatever is still missing then comes from conda-forge, also into .servers/.
set -euo pipefail
cd "$(dirname "$0")/.."
servers_directory=$PWD/.servers

has_program() {
    .venv/bin/python -c "import sys; from fedrouter.cluster.store.programs import find_program; find_program(sys.argv[1])" \
        "$1" 2>/dev/null
}

unpack_debian_etcd() {
    local download_directory
    download_directory=$(mktemp -d)
    if ((EUID == 0)); then
        apt-get update -qq
    fi
    (cd "$download_directory" && apt-get download -qq etcd-server && dpkg-deb --extract etcd-server_*.deb .)
    install -D "$download_directory/usr/bin/etcd" "$servers_directory/bin/etcd"
    rm -r "$download_directory"
}

if command -v apt-get >/dev/null; then
    if ! has_program postgres && ((EUID == 0)); then
        apt-get update -qq
        DEBIAN_FRONTEND=noninteractive apt-get install -y -qq postgresql >/dev/null
    fi
    if has_program postgres && ! has_program etcd; then
        unpack_debian_etcd
    fi
fi

if ! has_program postgres || ! has_program etcd; then
    installer=$(command -v micromamba || command -v mamba || command -v conda) || {
        echo "error: install PostgreSQL 15 or later and etcd 3.4 or later, or micromamba, and run this again" >&2
        exit 1
    }
    rm -rf "$servers_directory"
    "$installer" create --quiet --yes --prefix "$servers_directory" --override-channels --channel conda-forge \
        postgresql etcd
fi

has_program postgres
has_program etcd
