#!/bin/bash
# Builds a cluster with the package of release 0.3.0, and upgrades it a machine at a time by the commands in
# docs/operations.md, while allowed and denied traffic flows and tenants make changes. Run it by `make test-upgrade`.
source "$(dirname "$0")/machines.sh"
source "$repo/packaging/test/traffic.sh"

dpkg --install "$repo/bin/palisade_0.3.0.deb"
cp "$(command -v palisade)" "$work/palisade-0.3.0"
for n in 1 2 3; do make_machine ctl-$n 192.0.2.$n; done
for n in 1 2 3 4 5; do make_machine host-$n 192.0.2.1$n; done
ssh host-3 "echo 'PALISADE_AGENT_FLAGS=\"--vms qemu\"' >/etc/default/palisade-agent"
for section in "Start the first controller" "Add two more controllers" "Enrol the hosts" "Add addresses and a tenant"; do follow deployment "$section"; done
add_image
palisade tenant create rival
palisade -t rival rule add default ingress any from 0.0.0.0/0
acme rule add default "ingress icmp from default" "ingress tcp/5000-5001 from default"
acme group create sealed ingress icmp from 0.0.0.0/0
create acme guest host-3 --image tiny --memory 192 --user-data user-data
create acme web host-1
create acme db host-2
create acme vault host-2 --group sealed
create rival stranger host-2
palisade host cordon host-3
for vm in web db vault stranger; do find_first_process $vm; done
await guest_says "DHCP answers"
qemu=$(pgrep qemu-system)

allowed=()
for to in "${address[db]}" "${address[guest]}" 192.0.2.100; do
	stream web "$to"
	allowed+=("web-to-$to")
done
for to in "${address[vault]}" "${address[stranger]}" 192.0.2.12; do stream web "$to"; done
perl -MIO::Socket::INET -e '$c = IO::Socket::INET->new(LocalPort => 5001, Listen => 1)->accept; print $c $_ while <$c>' &
declare -A connection
for to in "${address[guest]}" 192.0.2.100; do
	inside web bash -c "until exec 3<>/dev/tcp/$to/5001; do sleep 0.1; done; while echo >&3 && read -rt 10 <&3; do sleep 0.05; done" &
	connection[$to]=$!
done
is_pinged vault web || fail "no ping reaches the vault while a rule allows it"
acme rule remove sealed ingress icmp from 0.0.0.0/0
sealed_at=$(pinged inside vault)

unharmed() {
	all_flow
	for flow in "${allowed[@]}"; do expect "gaps in $flow, $1" "$(gaps "$flow")" ""; done
	for to in "${!connection[@]}"; do kill -0 "${connection[$to]}" || fail "the connection to $to has ended, $1"; done
	expect "pings on a revoked rule, $1" "$(pinged inside vault)" "$sealed_at"
	expect "pings from another tenant, $1" "$(pinged inside stranger)" 0
	expect "pings from VMs to a host, $1" "$(pinged ssh host-2)" 0
	states_agree
}

churned=0
# churn logs commands of most kinds, with a program and through a controller.
churn() {
	local name=passing-$((++churned))
	through() { "$program" --endpoint "192.0.2.$controller:7443" "$@"; }
	local program=$1 controller=$2
	through tenant create $name
	through tenant quota $name --vms 10
	through -t $name vm create a --count 3 --host host-4
	through -t $name rule add default ingress tcp/22 from default
	through -t $name rule add default ingress tcp/22 from default
	through -t $name token create brief --ttl 1h --save $name.json
	through -t $name token revoke "$(through -t $name token list -o json | jq -r '.[0].id')"
	through -t $name vm quarantine a-1 --reason test
	through -t $name vm stop a-2
	through -t $name vm delete a-3
	through host drain host-4
	through host drain host-4
	through host uncordon host-4
	through tenant delete $name --with-vms
}
finished() { palisade audit | grep -F "finish the controllers' upgrade"; }
restart() { ssh "$1" systemctl restart "palisade-$2" && sleep 3 && palisade status --wait 1m; }

churn palisade 1
stored >stored.before
dpkg --install "$package"
restart ctl-1 controller
stored >stored.after
expect "stored fields, of $(wc -l <stored.before), that are lost or changed" "$(comm -23 stored.before stored.after | grep -v '\.release =' || true)" ""
churn palisade 1
churn "$work/palisade-0.3.0" 2
restart ctl-2 controller
churn "$work/palisade-0.3.0" 1
churn palisade 3
if finished; then fail "the upgrade was finished while a controller ran 0.3.0"; fi
unharmed "with controllers of both releases"

restart ctl-3 controller
await finished
churn palisade 3
restart host-5 agent
churn "$work/palisade-0.3.0" 1
unharmed "with agents of both releases"

follow operations "Upgrade from 0.3.0"
expect "the hosts' releases" "$(palisade status -o json | jq -r '.host_releases | keys[]')" "$(palisade --version | cut -d' ' -f3)"
churn palisade 2
unharmed "after the upgrade"
expect "the guest's QEMU" "$(pgrep qemu-system)" "$qemu"
acme vm reboot guest
await guest_says "the disk says: kept"
disks() { [ "$(ssh host-3 "find /var/lib/palisade/host -name 'disk*' -type f" | wc -l)" = "$1" ]; }
await disks 1
acme vm delete guest
await disks 0
echo "The upgrade from 0.3.0 works as written."
