#!/bin/bash
# A move that only evens out the load takes the seat of a healthy member. With one silent liar, the death of one more
# member must not stop the group, since m correct servers are up with all its data.
#
# With the argument `control`, the new server comes a moment later, so that no such move is made. With `no-spares`, no
# further server is added, so such a move would use up the only spare, and the volume must then take
# writes too. qemu-img must be on the PATH.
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
must stonework-lab lie --dir c server-4 honest
must stonework status --wait-ok 120
must stonework-lab lie --dir c server-4 silent

# server-5 loses its power. The manager takes 4 s to notice.
victim=$(stonework dev ps --dir c | awk '$1 == "server-5" { print $2 }')
kill -STOP "$victim"
if [ "${1:-}" = control ]; then sleep 6; fi
must stonework dev add-server --dir c
sleep 2
kill -KILL "$victim"

# The admin does all that the guides say.
must stonework server remove server-5 --force
if [ "${1:-}" != no-spares ]; then
    must stonework dev add-server --dir c
    must stonework dev add-server --dir c
fi

failure=
if ! timeout 60 qemu-img compare -f raw -F raw data "$uri"; then
    failure="read for 60 s"
elif [ "${1:-}" = no-spares ] && ! timeout 120 qemu-img convert -n -f raw -O raw data "$uri"; then
    failure="written for 120 s"
fi
grep -o 'replacing a member.*\|a move is done.*' c/logs/manager.log
stonework status
if [ "$failure" ]; then echo "BUG: the volume could not be $failure"; exit 1; fi
