#!/bin/bash
# Runs each documented setting of the daemons under the packaged units' restrictions. Run it by `make test-dist`.
source "$(dirname "$0")/machines.sh"

dpkg --install "$package"
folder=/var/lib/palisade/controller
for n in 1 2 3 4; do make_machine ctl-$n 192.0.2.$n; done
make_machine host-1 192.0.2.11

# A wildcard, a privileged port, a DNS name, every flag of the daemon, and disks of their own.
ssh ctl-1 "mkdir -p $folder/{data,history} && mount -t tmpfs tmpfs $folder/data && mount -t tmpfs tmpfs $folder/history"
ssh ctl-1 palisade init --address 192.0.2.1:443 --listen 0.0.0.0:443 --api-name api.example.test
ssh ctl-1 'echo PALISADE_CONTROLLER_FLAGS=\"--pprof --log-level debug --history-size 64MiB --history-period 30d\" >/etc/default/palisade-controller'
ssh ctl-1 systemctl enable --now palisade-controller
mkdir -p ~/.config/palisade
scp ctl-1:.config/palisade/config.json ~/.config/palisade/
palisade status --wait 20s
jq -r .ca ~/.config/palisade/config.json >ca.pem
curl -fsS --cacert ca.pem --resolve api.example.test:443:192.0.2.1 https://api.example.test/readyz
ssh ctl-1 curl -fsS -o /dev/null --unix-socket $folder/pprof.sock 'http://localhost/debug/pprof/profile?seconds=1'

join() { palisade join-token --controller | ssh "$1" palisade controller join "${@:2}" && ssh "$1" systemctl enable --now palisade-controller; }
join ctl-2 --address 192.0.2.2 --listen 0.0.0.0
join ctl-3 --address 192.0.2.3 --non-voting
# Behind NAT, a controller binds an address that no other machine knows.
ssh ctl-4 "ip address add 198.51.100.4/32 dev eth0 && nft 'add table ip nat; add chain ip nat in { type nat hook prerouting priority -100; }; add rule ip nat in ip daddr 192.0.2.4 dnat to 198.51.100.4'"
join ctl-4 --address 192.0.2.4 --listen 198.51.100.4

palisade join-token | ssh host-1 palisade agent join --address 192.0.2.11:8472 --witness-port 446
ssh host-1 'echo PALISADE_AGENT_FLAGS=\"--pprof --log-level debug\" >/etc/default/palisade-agent'
ssh host-1 systemctl enable --now palisade-agent
palisade status --wait 30s
expect voters "$(palisade controller list -o json | jq -r '[.[] | select(.voter) | .name] | sort | join(" ")')" "ctl-1 ctl-2 ctl-4"
palisade pool add 10.64.0.0/16
palisade tenant create acme
palisade -t acme vm create web
palisade backup palisade.backup

# A new address takes calls once VMs are barred from it. Without a quorum they cannot be, and only a management network gets in, or a TTL that no VM can have.
gain() { ssh "$1" ip address add "$3/32" dev eth0 && ip route add "$3" via "$2"; }
answers() { ping -c 1 -t 48 -w "$@" >/dev/null; }
for machine in host-1,11 ctl-2,2; do
	timeout 30 sh -c "until ssh ${machine%,*} nft list table ip palisade_shield >/dev/null 2>&1; do sleep 0.1; done"
	gain "${machine%,*}" "192.0.2.${machine#*,}" "203.0.113.${machine#*,}"
	answers 30 "203.0.113.${machine#*,}" || fail "the new address of ${machine%,*} stays shut"
done
for c in ctl-1 ctl-4; do ssh $c systemctl stop palisade-controller; done
for machine in host-1,11 ctl-2,2; do
	name=${machine%,*} n=${machine#*,}
	gain "$name" "192.0.2.$n" "203.0.113.1$n"
	if answers 3 "203.0.113.1$n"; then fail "a new address of $name takes calls in an outage"; fi
	answers 30 -t 64 "203.0.113.1$n" || fail "an outage locks a near caller out of $name"
	answers 30 "203.0.113.$n" || fail "an outage has shut an address of $name"
	ssh "$name" 'echo PALISADE_SHIELD_FLAGS=\"--management 192.0.2.100\" >/etc/default/palisade-shield && systemctl restart palisade-shield'
	answers 30 "203.0.113.1$n" || fail "a management network cannot reach $name"
done
for c in ctl-1 ctl-4; do ssh $c systemctl start palisade-controller; done
palisade status --wait 1m

# The restrictions were in force all along.
for c in ctl-{1..4}; do
	pid=$(ssh $c cat /run/palisade-controller.pid)
	expect "seccomp filters on $c" "$(awk '/^Seccomp_filters/ {print ($2 >= 2)}' "/proc/$pid/status")" 1
	if touch "/proc/$pid/root/var/lib/palisade/stray" 2>/dev/null; then fail "$c can write outside its folder"; fi
done
echo "Every documented setting works under the units' restrictions."
