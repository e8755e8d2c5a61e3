#!/bin/bash
# Builds a cluster with the package of the release that OLD names, and upgrades it by the commands in docs/operators/upgrade.md while
# allowed and denied traffic flows. Three hosts are not on the guide's list: host-6 is upgraded late, host-7 too
# early, before it loses its power, and host-8 too early as well, and runs on. Run it by `make test-upgrade`.
source "$(dirname "$0")/machines.sh"
source "$repo/packaging/test/traffic.sh"
source "$repo/packaging/test/from-0.4.sh"
source "$repo/packaging/test/mishaps.sh"

# longest_gap is how many seconds traffic may stop for.
longest_gap=5

before_0_4() { [[ $OLD < 0.4 ]]; }
needs_renewal() { [[ $OLD < 0.6 ]]; }
# The newest release of each bridge also meets the faults of mishaps.sh.
has_mishaps() { [[ $OLD > 0.5 ]]; }
problems() { { palisade status -o json 2>/dev/null || true; } | jq -r '.problems[]'; }
waits_for() { problems | grep -E "^nothing is confirmed.*: $1\$"; }

start_first_controller() {
	ssh ctl-1 systemctl start palisade-controller
	scp ctl-1:.config/palisade/config.json ~/.config/palisade/
	palisade status --wait 1m
}
add_controllers() {
	for n in 2 3; do
		palisade join-token --controller | ssh ctl-$n palisade controller join --address 192.0.2.$n
		ssh ctl-$n systemctl start palisade-controller
	done
	palisade status --wait 1m
	palisade controller list --save
}
add_hosts() {
	for n; do
		palisade join-token | ssh "host-$n" palisade agent join --address "192.0.2.1$n" --rack "rack-$(((n - 1) % 5 + 1))" --cpus 32 --memory-mib 65536
		ssh "host-$n" systemctl start palisade-agent
	done
	palisade status --wait 1m
}
give_up_host_7() { palisade host declare-off host-7 && palisade tenant delete hasty --with-vms --no-wait; }
witnesses() { palisade host list -o json | jq -r '.[] | select(.witness) | .name' | xargs; }
first_five_witness() { [ "$(witnesses)" = "host-1 host-2 host-3 host-4 host-5" ]; }

echo "=== A cluster of $OLD"
dpkg --install "$repo/bin/palisade_$OLD.deb"
for n in 1 2 3; do make_machine ctl-$n 192.0.2.$n; done
for n in 1 2 3 4 5 6 7 8; do make_machine host-$n 192.0.2.1$n; done
if has_mishaps; then give_volume ctl-3; fi
[ "$OLD" != 0.2.3 ] || ssh host-1 "echo 'PALISADE_AGENT_FLAGS=\"--filter nftables\"' >/etc/default/palisade-agent"
for n in 3 7; do ssh host-$n "echo 'PALISADE_AGENT_FLAGS=\"--vms qemu\"' >/etc/default/palisade-agent"; done
mkdir -p ~/.config/palisade
ssh ctl-1 palisade init --address 192.0.2.1
start_first_controller
add_hosts 1 2 3 4 5
palisade pool add 10.64.0.0/16
palisade tenant create acme
palisade token create --tenant acme --save acme.json
add_image
palisade tenant create rival
palisade -t rival rule add default ingress any from 0.0.0.0/0
acme rule add default "ingress icmp from default" "ingress tcp/5000-5001 from default"
acme group create sealed ingress icmp from 0.0.0.0/0
acme group create backups egress tcp/22 to 10.20.3.0/24
acme group create doomed ingress icmp from default
create acme guest host-3 --image tiny --memory 192 --user-data user-data
create acme web host-1 --label tier=web
create acme near host-1
create acme db host-2
create acme vault host-2 --group sealed
create rival stranger host-2
await guest_says "DHCP answers"

if [[ $OLD < 0.5 ]]; then # Later ones would let addresses rest for minutes after it. They save their states by save_states.
	echo "=== A restore, which leaves all that in a snapshot"
	palisade backup first.backup
	ssh ctl-1 systemctl stop palisade-controller
	ssh ctl-1 mv /var/lib/palisade/controller /var/lib/palisade/controller.first
	scp first.backup ctl-1:
	ssh ctl-1 "palisade restore first.backup --address 192.0.2.1 --old-cluster-is-off $(before_0_4 || echo --resume-all)"
	start_first_controller
fi
add_controllers
await first_five_witness
add_hosts 6 7 8

echo "=== Commands that the new controllers must replay to the same result"
palisade tenant create hasty
create hasty premature host-7 --image tiny --memory 192
create acme early host-6
create acme late host-6 --group doomed
if has_mishaps; then
	create acme returning host-3 --image tiny --memory 192 --user-data user-data
	returning=$(acme vm show returning -o json | jq -r .id)
	guest=returning await guest_says "DHCP answers"
fi
for n in 3 6 7 8; do palisade host cordon host-$n; done
labels=(--label a=1)
[ "$OLD" != 0.2.3 ] || labels+=(--label A=2) # which is now refused
acme vm create bulk --count 12 "${labels[@]}"
acme vm delete bulk-1 bulk-2
acme vm stop bulk-3
palisade host drain host-4
acme token create brief --ttl 1h --save brief.json
acme token create gone --save gone.json
revoker=acme.json
if [ "$OLD" = 0.2.3 ]; then # A token could then revoke one that outlives it, and that took no child along.
	palisade --config gone.json token create child --save child.json
	revoker=brief.json
fi
palisade --config $revoker token revoke "$(acme token list -o json | jq -r '.[] | select(.name == "gone") | .id')"
[ "$OLD" = 0.2.3 ] || acme vm quarantine bulk-4 --reason test
palisade tenant create passing
palisade -t passing vm create a --count 2
if [ "$OLD" = 0.2.3 ]; then palisade -t passing vm delete a-1 a-2 && palisade tenant delete passing; else palisade tenant delete passing --with-vms; fi
before_0_4 || fill_0_4
for n in 3 4 6; do palisade host uncordon host-$n; done
create acme first host-4 # A host's gap can grow with its VMs.
palisade -t acme vm create crowd --count 28 --host host-4
create acme last host-4
for vm in web near db vault stranger early late first; do find_first_process $vm; done
qemu=$(pgrep qemu-system)

allowed=()
for n in 20 21; do # two private networks, of which the guide opens the first
	ip address add 10.$n.0.1/16 dev lan
	ssh host-1 ip route add 10.$n.0.0/16 dev eth0
done
before_0_4 || palisade network open 10.20.0.0/16
for to in "${address[near]}" "${address[db]}" "${address[guest]}" 192.0.2.100 10.20.0.1; do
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
inside web bash -c "exec 3<>/dev/tcp/${address[guest]}/5001; while echo >&3 && read -r <&3; do echo; sleep 0.05; done" >echoed 2>connection &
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
first_five_witness || fail "the witnesses are $(witnesses)"
# The trail must come to show only the server of an image's URL, since the rest may be a secret.
stored | sed -E '/^audit: /s|(http://192\.0\.2\.100)/tiny\.qcow2|\1|' | sort >stored.before
before_0_4 || note_0_4

follow upgrade Prepare 1
dpkg --install "$package"
check_names() { ! ssh "${@:2}" >checked && grep -F "$1" checked || fail "the check does not name $1: $(cat checked)"; }
if before_0_4; then
	[ "$OLD" = 0.2.3 ] || check_names "10.20.0.0/24 would be closed" host-1 palisade upgrade-check
	check_names "10.20.3.0/24 would be closed, and rules name it: acme/backups" ctl-1 palisade upgrade-check rules
	ssh host-4 "exec perl -MIO::Socket::INET -e '\$s = IO::Socket::INET->new(LocalPort => 27017, Listen => 1); sleep'" &
	service=$!
	await ssh host-4 "ss -tln | grep 27017"
	check_names 27017 host-4 palisade upgrade-check
	ssh host-4 palisade upgrade-check --host-ports 27017
	kill $service
	follow upgrade "Check what would be cut off"
	inside web ping -nq -c 1 10.21.0.1
else
	for n in 1 2 3 4 5; do ssh host-$n palisade upgrade-check; done
fi
[ "$OLD" != 0.2.3 ] || follow upgrade "From 0.2.3"
# The old controllers refuse an agent of the new release, so it gets no lease and changes no VM.
logged=$(($(wc -l <"$MACHINES/host-7/home/palisade-agent.log") + 1))
early_agent_says() { tail -n +"$logged" "$MACHINES/host-7/home/palisade-agent.log" | grep -F "$1"; }
for n in 7 8; do ssh host-$n systemctl restart palisade-agent; done
if before_0_4; then await early_agent_says "cannot get the host's keys from a controller"; else await early_agent_says "no controller answers"; fi
await sh -c "palisade host show host-7 -o json | jq -e '.lease != \"held\"'"
expect "the guests' QEMUs after an early agent's start" "$(pgrep qemu-system)" "$qemu"
expect "the early agent's disks" "$(ssh host-7 "ls /var/lib/palisade/host/qemu/guests/*/disk.qcow2 | wc -l")" 1
ssh host-7 'kill -0 "$(cat /run/palisade-agent.pid)"' || fail "the early agent has ended"
if early_agent_says '"msg":"leased"'; then fail "the old controllers gave a new agent a lease"; fi
ip link set host-7 down
ssh host-7 systemctl stop palisade-agent
# Were the releases to share a log, each would apply the other's commands in its own way.
ssh ctl-1 systemctl restart palisade-controller
await grep "speaks protocol" "$MACHINES/ctl-1/home/palisade-controller.log"
if has_mishaps; then interrupt_upgrades; fi
follow upgrade "Restart the controllers"
if has_mishaps; then await_interruptions; fi
for n in 1 2 3; do
	# One that is killed may never come to say so.
	{ has_mishaps && [ $n != 1 ]; } || await grep -F '"msg":"imported the state' "$MACHINES/ctl-$n/home/palisade-controller.log"
	await test ! -e "$MACHINES/ctl-$n/lib/controller/data/before-0.7"
done
expect "panics" "$(grep -h '^panic' "$MACHINES"/ctl-*/home/palisade-controller.log || true)" ""
await sh -c "palisade host show host-8 -o json | jq -e '.release == \"$(palisade --version | cut -d' ' -f3)\"'"
stored >stored.after
expect "stored fields, of $(wc -l <stored.before), that are lost or changed" "$(comm -23 stored.before stored.after)" ""

(acme rule remove doomed ingress icmp from default && pinged inside late >confirmed) &
revocation=$!
sleep 12 # over two leases
palisade status || true
waits_for "host-1, host-2, host-3, host-4, host-5.*" || fail "the status does not name the hosts that the hold waits for"
is_pinged late early || fail "host-6 should still pass what it has not heard is revoked"
[ ! -e confirmed ] || fail "a revocation was confirmed while its host still passed the traffic"
all_flow
for flow in "${allowed[@]}"; do expect "gaps in $flow before any agent has restarted" "$(gaps "$flow")" ""; done
kill -0 $connection || fail "a connection ended before any agent had restarted: $(cat connection)"
nothing_denied_arrived "with new controllers and old agents"

if before_0_4; then follow upgrade "Open your networks"; fi
follow upgrade "Restart the agents" 1
all_flow
if [ "$OLD" = 0.2.3 ]; then # its witnesses followed other rules, so the hold waits for every host
	await waits_for "host-6, host-7"
	give_up_host_7
	sleep 7 # over a lease
	waits_for host-6 || fail "the status does not name the last host of 0.2.3"
	[ ! -e confirmed ] || fail "a revocation was confirmed on behalf of a host of 0.2.3"
else
	wait $revocation # without host-6 and host-7, whose leases have run out
	if is_pinged late early 1; then fail "host-6 passes what is confirmed as revoked"; fi
	give_up_host_7
fi
nothing_denied_arrived "with hosts of both releases"
ssh host-6 systemctl restart palisade-agent
follow upgrade "Restart the agents" 2
wait $revocation
[ "$OLD" != 0.2.3 ] || follow upgrade "Review old tokens"

all_flow
for flow in "${allowed[@]}"; do
	echo "Interrupted $flow for $(gaps "$flow" | xargs) s."
	spared=0 # A renewal costs its guest the packets that a QEMU reads while it stands still: two at the first pause, and one at the second.
	[ "$flow" != "web-to-${address[guest]}" ] || spared=3
	(($(lost_beside_longest_gap "$flow") <= spared)) || fail "$flow lost $(lost_beside_longest_gap "$flow") pings beside its one interruption"
	expect "interruptions of $flow for $longest_gap s or more" "$(gaps "$flow" | awk "{ all += \$1 } END { if (all >= $longest_gap) print all }")" ""
done
if inside web ping -nq -c 1 -W 1 10.21.0.1; then fail "a private network that was not opened answers"; fi
acme vm drops web | grep closed_network
ssh host-1 sysctl net.ipv4.ip_forward=0
all_flow
echoes_past() { [ "$(wc -l <echoed)" -gt "$1" ]; }
grep "reset by peer" connection || { ! before_0_4 && await echoes_past "$(wc -l <echoed)"; } || fail "a connection of $OLD was left hanging"
expect "the guest's answer on a new connection" "$(echoes)" hello
await guest_says "DHCP answers" "$(times_said "DHCP answers")"
renewed=$(pgrep -f "qemu-system.* -name $(acme vm show guest -o json | jq -r .id) ")
expect "the guest's QEMUs" "$(wc -l <<<"$renewed")" 1
for argument in werror=stop '"direct":true'; do grep -qF "$argument" "/proc/$renewed/cmdline" || fail "the guest's QEMU lacks $argument"; done
if grep -qx "$renewed" <<<"$qemu"; then
	! needs_renewal || fail "the guest has not been renewed"
else
	needs_renewal || fail "the guest has been renewed with no need"
fi
expect "the guest's boots" "$(times_said "is up")" 1
for n in 1 2 3 4 5 6 8; do
	expect "what $OLD has left on host-$n" "$(ssh host-$n 'nft list tables; ip rule; ip route show table all; ip link' | grep -E 'palisade$|770[12]|pvm' || true)" ""
done
states_agree

expect "VMs that do not run" "$(palisade --config brief.json vm list -o json | jq -r '.[] | select(.state != "running") | .name, .state' | xargs)" "bulk-3 stopped"
[ "$OLD" != 0.2.3 ] || palisade --config child.json vm list >/dev/null
if palisade --config gone.json vm list; then fail "a token that $OLD revoked works again"; fi

create acme new host-6 # so addresses are handed out again
acme vm probe new db tcp/5000
acme vm reboot guest
await guest_says "the disk says: kept"
guest_says "boot 2 is up"
before_0_4 || check_0_4
nothing_denied_arrived "after the upgrade"
expect "pings since their revocation was confirmed" "$(pinged inside late)" "$(cat confirmed)"

echo "=== The backup that $OLD made"
guest=newer
create acme $guest host-3 --image tiny --memory 192 --user-data user-data
await guest_says "DHCP answers"
lost=$(acme vm show $guest -o json | jq -r .id)
age-keygen -o backup.key # The recipe names a key, though no old release encrypts a backup.
follow operations Restore &
procedure=$!
await waits_for host-7
give_up_host_7
wait $procedure
acme vm probe web db tcp/5000
nothing_denied_arrived "after restoring the backup that $OLD made"
kept() { palisade disk list --kept -o json | jq -er --arg vm "$lost" '.[] | select(.vm == $vm).id'; }
await kept
create acme $guest host-3 --image tiny --memory 192 --user-data - <<<'echo "the disk says: $(cat /disk/note)"'
acme vm stop $guest
disk=$(kept) bash -euc "$(commands backups | sed -n "s/^Use a kept disk\t[0-9]*\t//p" | sed "s/import db/import $guest/")"
acme vm start $guest
await guest_says "the disk says: kept"
old_disks() { [ "$(ssh host-3 "find /var/lib/palisade/host -path '*/$old_guest*' -name 'disk.qcow2'" | wc -l)" = "$1" ]; }
old_guest=$(acme vm show guest -o json | jq -r .id)
old_disks 1
acme vm delete guest
await old_disks 0
if has_mishaps; then
	shut_down_controller_and_host
	go_back
fi
echo "The upgrade from $OLD works as written."
