#!/bin/bash
# The recoveries that the guides describe must leave files which the account of the node's unit can open.
#
# 1. A server's disk is swapped in place.
# 2. Its machine is installed afresh, its account gets another number, and it joins again with its own disk.
# 3. The manager is restored on a new machine, whose root has a strict umask.
#
# The accounts exist only in a private mount namespace, and each node runs under its role's account, as under its unit.
set -u
if [ -z "${INSIDE:-}" ]; then
    if ! unshare --mount setpriv --reuid 60001 true; then
        echo "this needs root, and a mount namespace"
        exit 77
    fi
    INSIDE=1 exec unshare --mount --propagation private bash "$0"
fi

# The accounts may be unable to reach the temporary directory, so the files go where only this namespace sees them.
program=$(command -v stonework)
mount -t tmpfs -o mode=755 tmpfs /srv && cp "$program" /srv && cd /srv || exit 2
PATH=/srv:$PATH
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
cp /etc/passwd passwd && mount --bind passwd /etc/passwd || exit 2
host=127.$((1 + RANDOM % 254)).$((RANDOM % 256)).1
export STONEWORK_CONFIG=/srv/etc/admin.toml
failed=0

# Gives the manager's account and the server's these numbers.
accounts() {
    local others
    others=$(grep -v ^stonework- passwd)
    printf '%s\n' "$others" "stonework-manager:x:$1:$1::/:" "stonework-server:x:$2:$2::/:" >passwd
}

# Takes a role, its configuration file, and the seconds for which it may run.
run_as() {
    local id
    id=$(id -u "stonework-$1")
    exec timeout "$3" setpriv --reuid "$id" --regid "$id" --clear-groups stonework "$1" --config "$2"
}

# timeout ends a node that is still running with 124.
starts() {
    (run_as "$1" "$2" 3) 2>log
    if [ $? != 124 ]; then
        echo "BUG: $3"
        grep -A1 ^error log
        failed=1
    fi
}

accounts 60001 60002
stonework init --address $host --web $host:7480 --dir etc --data-dir lib/stonework/manager >/dev/null
run_as manager etc/manager.toml 600 2>/dev/null &
manager=$!
for _ in $(seq 120); do
    token=$(stonework token server s1 --rack r1 2>/dev/null) && break
    sleep 0.5
done
mkdir disk0 && mount -t tmpfs tmpfs disk0
stonework join "$token" --dir etc --address $host --data-dir disk0/stonework >/dev/null
starts server etc/servers/s1.toml "the set-up failed"

umount disk0 && mount -t tmpfs tmpfs disk0
install -d -o 60002 -g 60002 -m 700 disk0/stonework
starts server etc/servers/s1.toml "a server whose disk was swapped does not start"

rm -r etc/servers
accounts 60001 60003
stonework join "$(stonework token new-key s1)" --dir etc --address $host --data-dir disk0/stonework >/dev/null
starts server etc/servers/s1.toml "a server that was joined again with its own disk does not start"

stonework manager backup backup --config etc/manager.toml >/dev/null
kill $manager
wait $manager
rm -r lib/stonework etc/manager.key
(umask 027 && stonework manager restore backup --config etc/manager.toml >/dev/null)
starts manager etc/manager.toml "a restored manager does not start"
exit $failed
