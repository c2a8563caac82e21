#!/bin/bash
# At 4+2, two servers may be down while reads go on, also if a move that evens out the load has just begun.
# Nobody lies, and no disk is lost.
#
# With the argument `control`, no server is added. qemu-img must be on the PATH.
set -u
dir=$(mktemp -d)
cd "$dir" || exit 2
trap 'stonework dev down --dir c >/dev/null; cd /; rm -rf "$dir"' EXIT
export STONEWORK_CONFIG=$dir/c/admin.toml
port=${PORT:-16100}
uri=nbd://127.0.0.1:$port/vol0
must() { "$@" >/dev/null || { echo "set-up failed: $*"; exit 2; }; }

must stonework dev up --detach --dir c --servers 6 --size 32M --port "$port"
head -c 32M /dev/urandom >data
must qemu-img convert -n -f raw -O raw data "$uri"
must stonework status --wait-ok 120

# Two servers lose their power. The manager takes 4 s to notice.
victims=$(stonework dev ps --dir c | awk '$1 == "server-4" || $1 == "server-5" { print $2 }')
kill -STOP $victims
if [ "${1:-}" != control ]; then must stonework dev add-server --dir c; fi
sleep 2
kill -KILL $victims

timeout 60 qemu-img compare -f raw -F raw data "$uri"
read=$?
grep -o 'replacing a member.*\|a move is done.*' c/logs/manager.log
stonework status
if [ $read != 0 ]; then echo "BUG: the volume could not be read for 60 s"; exit 1; fi
