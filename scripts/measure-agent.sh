#!/bin/bash
# Measures one `palisade agent` that holds the two largest tenants of a running bench: its peak
# memory under the load, and the time from its start to its lease. It needs root, jq and `make build`.
#
#   scripts/measure-agent.sh kernel workloads/kestrel-peak.json [flags of palisade-lab bench]
#
# The bench knows nothing of this host, so it creates no VMs, and is ended before its check.
set -euo pipefail
cd "$(dirname "$0")/.."
if [ $$ != 1 ]; then
	exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi
filter=$1 workload=$2
shift 2
dir=$(mktemp -d)
trap 'kill -9 -1; rm -rf "$dir"' EXIT
export PALISADE_CONFIG=$dir/lab/config.json
address=198.18.0.1
ip link set lo up
ip address add $address/32 dev lo

await() { until grep -qs "$1" "$2"; do sleep 0.005; done; }
start() {
	local began
	began=$(date +%s%N)
	bin/palisade agent --dir "$dir/host" --filter "$filter" 2>"$dir/$1.log" &
	agent=$!
	await leased "$dir/$1.log"
	echo "$1: leased after $((($(date +%s%N) - began) / 1000000)) ms"
}
report() {
	sleep 20
	awk '/^Vm(HWM|RSS)|^RssAnon/ { printf "  %s %d MB", $1, $2 * 1024 / 1e6 } END { print "" }' /proc/$agent/status
}

jq '.phases[].vm_churn_per_min = 0' "$workload" >"$dir/workload.json"
bin/palisade-lab bench "$dir/workload.json" --dir "$dir/lab" --address $address --duration 10m "$@" 2>"$dir/bench.log" &
await 'running for' "$dir/bench.log"
bin/palisade join-token 2>/dev/null | bin/palisade agent join --dir "$dir/host" --address $address --name measured --cpus 64 >/dev/null
start empty
for tenant in tenant-1 tenant-2; do
	bin/palisade vm create --tenant $tenant --host measured measured-{1..15} >/dev/null
done
report
kill $agent
wait $agent || true
start restarted
report
