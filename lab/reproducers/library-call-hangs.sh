#!/bin/bash
# A volume whose calls hang must be shown as unavailable, also if its client uses the library, as `volume import` does.
# At 4+2, one member is down and a liar answers no client, so no volume can be opened or written.
set -u
dir=$(mktemp -d)
cd "$dir" || exit 2
import=
trap 'kill -KILL $import 2>/dev/null; stonework dev down --dir c >/dev/null; cd /; rm -rf "$dir"' EXIT
export STONEWORK_CONFIG=$dir/c/admin.toml
must() { "$@" >/dev/null || { echo "set-up failed: $*"; exit 2; }; }

must stonework dev up --detach --dir c --servers 6 --size 32M --port "${PORT:-16100}"
must stonework-lab lie --dir c server-4 honest
must stonework status --wait-ok 120
must stonework-lab lie --dir c server-4 silent
must kill -KILL "$(stonework dev ps --dir c | awk '$1 == "server-5" { print $2 }')"

head -c 1M /dev/urandom >data
stonework volume import --create imported data &
import=$!
sleep 30
must kill -0 "$import"

stonework status
if ! stonework status --json | grep -q '"health": *"unavailable"'; then
    echo "BUG: a call of the library has hung for 30 s, and the health is not unavailable"
    exit 1
fi
