#!/bin/bash
# Upgrades a cluster to the next patch release, a machine at a time, while allowed and denied traffic flows and tenants make changes.
# That release is this source with another number. Run it by `make test-rolling`.
source "$(dirname "$0")/machines.sh"
source "$repo/packaging/test/traffic.sh"

restart() { ssh "$1" systemctl restart "palisade-$2" && sleep 3 && palisade status --wait 1m; }

next=$("$repo/bin/next-patch/palisade" --version | cut -d' ' -f3)
dpkg-deb --raw-extract "$package" next
cp "$repo/bin/next-patch/palisade" next/usr/bin/
sed -i "s/^Version: .*/Version: $next/" next/DEBIAN/control
dpkg-deb -Z none --build next

dpkg --install "$package"
cp "$(command -v palisade)" "$work/palisade-old"
for n in 1 2 3; do make_machine ctl-$n 192.0.2.$n; done
for n in 1 2 3 4 5; do make_machine host-$n 192.0.2.1$n; done
for section in "Start the first controller" "Add two more controllers" "Enrol the hosts" "Add addresses and a tenant"; do VMS=netns follow deployment "$section"; done
ssh host-3 "echo 'PALISADE_AGENT_FLAGS=\"--vms qemu\"' >/etc/default/palisade-agent"
restart host-3 agent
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

churn palisade 1
palisade host update host-3 --disk 4G # The default is not stored: it follows the other files on this machine's disk.
stored >stored.before
dpkg --install next.deb
restart host-2 agent
restart ctl-1 controller
stored >stored.after
expect "stored fields, of $(wc -l <stored.before), that are lost or changed" "$(comm -23 stored.before stored.after | grep -v '\.release =' || true)" ""
churn palisade 1
churn "$work/palisade-old" 2
restart ctl-2 controller
churn "$work/palisade-old" 1
churn palisade 3
unharmed "with controllers of both releases"

restart ctl-3 controller
churn palisade 3
restart host-3 agent
churn "$work/palisade-old" 1
unharmed "with agents of both releases"

follow operations Restart
expect "the hosts' releases" "$(palisade status -o json | jq -r '.host_releases | keys[]')" "$next"
churn palisade 2
unharmed "after the upgrade"
expect "the guest's QEMU" "$(pgrep qemu-system)" "$qemu"
acme vm reboot guest
await guest_says "the disk says: kept"

# The package's script acts only where systemd runs.
ssh host-3 "mkdir -p /run/systemd/system && sh /var/lib/dpkg/info/palisade.prerm remove"
expect "guests that the package's removal leaves running" "$(pgrep qemu-system || true)" ""
echo "The rolling upgrade to $next works as written."
