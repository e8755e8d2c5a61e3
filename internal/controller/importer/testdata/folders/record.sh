#!/bin/bash
# Records what a release writes, with throw-away keys: record.sh PROGRAM ARCHIVE.zip
# "ctl" is a lone controller's folder, which has a snapshot from a restore and then a log. "ctl.backup" was taken at its end.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
export PALISADE_CONFIG=$work/operator.json
p() { "$program" "$@"; }
start() { "$program" controller --dir "$1" 2>>log & pid=$!; until p tenant list &>/dev/null; do sleep 0.2; done; }
stop() { kill $pid && wait $pid; }

p init --dir first --name first --address 127.0.0.1
start first
p pool add 10.64.0.0/24
p tenant create acme
p -t acme group create web "ingress tcp/443 from 0.0.0.0/0" "ingress tcp/22 from 192.0.2.0/24"
p backup first.backup
stop
p restore first.backup --dir ctl --name ctl --address 127.0.0.1 --old-cluster-is-off $(p restore --help | grep -om1 -- '--resume-all')
start ctl
p -t acme rule remove web "ingress tcp/22 from 192.0.2.0/24" --no-wait
p tenant create later
p token create kept --tenant acme --save acme.json
p backup ctl.backup
stop
python3 -m zipfile -c "$archive" ctl ctl.backup operator.json acme.json
