#!/bin/bash
# One server lists blocks falsely in a close. `volume import` must not take a new, empty volume for one that holds data.
scratch=$(mktemp -d)
trap 'stonework dev down --dir $scratch/cluster >/dev/null; rm -rf $scratch' EXIT
export STONEWORK_CONFIG=$scratch/cluster/admin.toml

stonework dev up --dir $scratch/cluster --port ${PORT:-26100} --servers 6 --detach >/dev/null || exit 2
stonework-lab lie --dir $scratch/cluster server-0 overlist && stonework status --wait-ok 30 >/dev/null || exit 2
head -c 100000 /dev/urandom >$scratch/image

for number in $(seq 60); do
    stonework volume create empty$number --size 64M >/dev/null || exit 2
    stonework volume import empty$number $scratch/image --raw || { echo DEFECT; exit 1; }
done
echo "ok; not seen"
