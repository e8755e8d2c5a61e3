#!/bin/bash
# Builds a cluster with the package of release 0.2.3, and upgrades it by the commands in docs/operations.md while allowed
# and denied traffic flows. Three hosts are not on the guide's list: host-6 is upgraded late, host-7 has lost its power,
# and host-8 has 30 VMs. Run it by `make test-upgrade`.
source "$(dirname "$0")/machines.sh"
source "$repo/packaging/test/traffic.sh"

upgrade() { follow operations "Upgrade from 0.2.3" "$1"; }
problems() { { palisade status -o json 2>/dev/null || true; } | jq -r '.problems[]'; }
waits_for() { problems | grep -E "^nothing is confirmed.*: $1\$"; }

dpkg --install "$repo/bin/palisade_0.2.3.deb"
for n in 1 2 3; do make_machine ctl-$n 192.0.2.$n; done
for n in 1 2 3 4 5 6 7 8; do make_machine host-$n 192.0.2.1$n; done
ssh host-1 "echo 'PALISADE_AGENT_FLAGS=\"--filter nftables\"' >/etc/default/palisade-agent"
ssh host-3 "echo 'PALISADE_AGENT_FLAGS=\"--vms qemu\"' >/etc/default/palisade-agent"
follow deployment "Start the first controller"
follow deployment "Add two more controllers"
follow deployment "Enrol the hosts"
for n in 6 7 8; do
	palisade join-token | ssh host-$n palisade agent join --address 192.0.2.1$n --cpus 32 --memory-mib 65536
	ssh host-$n systemctl start palisade-agent
done
follow deployment "Add addresses and a tenant"
palisade status --wait 1m

add_image
palisade tenant create rival
palisade -t rival rule add default ingress any from 0.0.0.0/0
acme rule add default "ingress icmp from default" "ingress tcp/5000-5001 from default"
acme group create sealed ingress icmp from 0.0.0.0/0
acme group create doomed ingress icmp from default
create acme guest host-3 --image tiny --memory 192 --user-data user-data
create acme web host-1 --label tier=web
create acme near host-1
create acme db host-2
create acme vault host-2 --group sealed
create rival stranger host-2
create acme early host-6
create acme late host-6 --group doomed
# A restore leaves all that in a snapshot.
follow operations "Back up"
follow operations Restore
follow deployment "Add two more controllers"
# The new controllers replay these commands, and must come to the same result: some they would now refuse, or carry further.
for n in 3 6 7 8; do palisade host cordon host-$n; done
acme vm create bulk --count 12 --label a=1 --label A=2
acme vm delete bulk-1 bulk-2
palisade host drain host-4
acme token create brief --ttl 1h --save brief.json
acme token create parent --save parent.json
palisade --config parent.json token create child --save child.json
palisade --config brief.json token revoke "$(acme token list -o json | jq -r '.[] | select(.name == "parent") | .id')"
for n in 3 6 8; do palisade host uncordon host-$n; done
create acme first host-8
palisade -t acme vm create crowd --count 28 --host host-8
create acme last host-8
for vm in web near db vault stranger early late first; do find_first_process $vm; done
await guest_says "DHCP answers"
qemu=$(pgrep qemu-system)

allowed=()
for to in "${address[near]}" "${address[db]}" "${address[guest]}" 192.0.2.100; do
	stream web "$to"
	allowed+=("web-to-$to")
done
stream first "${address[last]}"
allowed+=("first-to-${address[last]}")
for from in web db early; do
	for to in "${address[vault]}" "${address[stranger]}" 192.0.2.12; do stream $from "$to"; done
done
ip route add "${address[vault]}" via 192.0.2.12
ping -nq -i 0.01 "${address[vault]}" >/dev/null &
stream early "${address[late]}"
inside web bash -c "exec 3<>/dev/tcp/${address[guest]}/5001; while echo >&3 && read -r <&3; do sleep 0.05; done" 2>connection &
connection=$!
is_pinged vault web || fail "no ping reaches the vault while a rule allows it"
acme rule remove sealed ingress icmp from 0.0.0.0/0
sealed_at=$(pinged inside vault)
nothing_denied_arrived() {
	expect "pings on a revoked rule, $1" "$(pinged inside vault)" "$sealed_at"
	expect "pings from another tenant, $1" "$(pinged inside stranger)" 0
	expect "pings from VMs to a host, $1" "$(pinged ssh host-2)" 0
}
all_flow
stored >stored.before

upgrade 1
dpkg --install "$package"
# Were the releases to share a log, each would apply the other's commands in its own way.
ssh ctl-1 systemctl restart palisade-controller
await grep "speaks protocol" "$MACHINES/ctl-1/home/palisade-controller.log"
upgrade 2
stored >stored.after
expect "stored fields, of $(wc -l <stored.before), that are lost or changed" "$(comm -23 stored.before stored.after)" ""

ip link set host-7 down
ssh host-7 systemctl stop palisade-agent
(acme rule remove doomed ingress icmp from default && pinged inside late >confirmed) &
revocation=$!
sleep 12 # over two leases
palisade status || true
waits_for "host-1, host-2, host-3, host-4, host-5, and 3 more" || fail "the status does not name the hosts of 0.2.3"
is_pinged late early || fail "host-6 should still pass what it has not heard is revoked"
[ ! -e confirmed ] || fail "a revocation was confirmed while its host still passed the traffic"
all_flow
for flow in "${allowed[@]}"; do expect "gaps in $flow before any agent has restarted" "$(gaps "$flow")" ""; done
kill -0 $connection || fail "a connection ended before any agent had restarted: $(cat connection)"
nothing_denied_arrived "with new controllers and old agents"

ssh host-8 systemctl restart palisade-agent &
upgrade 3 &
procedure=$!
await waits_for "host-6, host-7"
all_flow
palisade host declare-off host-7
sleep 7 # over a lease
waits_for host-6 || fail "the status does not name the last host of 0.2.3"
[ ! -e confirmed ] || fail "a revocation was confirmed on behalf of a host of 0.2.3"
nothing_denied_arrived "with hosts of both releases"
ssh host-6 systemctl restart palisade-agent
wait $procedure
wait $revocation

all_flow
for flow in "${allowed[@]}"; do
	expect "interruptions of $flow, at most" "$(gaps "$flow" | awk 'END { print (NR > 1 ? NR : 1) }')" 1
	echo "Interrupted $flow for $(gaps "$flow" | xargs) s, from a host with $(palisade host show "${home[${flow%%-*}]}" -o json | jq .vms) VMs."
done
grep "reset by peer" connection || fail "a connection of 0.2.3 was left hanging"
expect "the guest's answer on a new connection" "$(echoes)" hello
await guest_says "DHCP answers" "$(times_said "DHCP answers")"
expect "the guest's QEMU" "$(pgrep qemu-system)" "$qemu"
for n in 1 2 3 4 5 6 8; do
	expect "what 0.2.3 has left on host-$n" "$(ssh host-$n 'nft list tables; ip rule; ip route show table all; ip link' | grep -E 'palisade$|770[12]|pvm' || true)" ""
done
states_agree

expect "VMs' states" "$(palisade --config child.json vm list -o json | jq -r '.[].state' | uniq)" running
if palisade --config parent.json vm list; then fail "a token that 0.2.3 revoked works again"; fi

create acme new host-6 # so addresses are handed out again
acme vm probe new db tcp/5000
acme vm reboot guest
await guest_says "the disk says: kept"
guest_says "boot 2 is up"
nothing_denied_arrived "after the upgrade"
expect "pings since their revocation was confirmed" "$(pinged inside late)" "$(cat confirmed)"

guest=newer
create acme $guest host-3 --image tiny --memory 192 --user-data user-data
await guest_says "DHCP answers"
lost=$(acme vm show $guest -o json | jq -r .id)
follow operations Restore &
procedure=$!
await waits_for host-7
palisade host declare-off host-7
wait $procedure
acme vm probe web db tcp/5000
nothing_denied_arrived "after restoring the backup that 0.2.3 made"
await ssh host-3 "ls /var/lib/palisade/host/qemu/kept/$lost-*"
create acme $guest host-3 --image tiny --memory 192 --user-data - <<<'echo "the disk says: $(cat /disk/note)"'
acme vm stop $guest
ssh host-3 "set -e; $(sed -En "s/vm-OLD/$lost/; s/vm-NEW/$(acme vm show $guest -o json | jq -r .id)/; s/^# (cd|ln) /\1 /p" "$repo/docs/operations.md")"
acme vm start $guest
await guest_says "the disk says: kept"
echo "The upgrade from 0.2.3 works as written."
