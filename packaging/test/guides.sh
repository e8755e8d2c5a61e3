#!/bin/bash
# Installs the .deb and follows docs/start/deployment.md and docs/operators/operations.md as a new operator would, by running
# the very commands in them. Run it by `make test-dist`.
source "$(dirname "$0")/machines.sh"

answered() { { acme vm probe web db "$@" -o json || true; } | jq -e .answered; }
place() { palisade host vms "$2" | grep "$(acme vm show "$1" -o json | jq -r .id)" >/dev/null || palisade -t acme vm move "$1" "$2"; }
voters() { palisade controller list -o json | jq -r '[.[] | select(.voter) | .name] | sort | join(" ")'; }

# begin_stream has web, on host-2, ping db 200 times a second. end_stream fails if a ping went unanswered.
begin_stream() {
	ssh host-2 "exec palisade --config $HOME/acme.json vm exec web stdbuf -oL ping -n -i 0.005 $address" >pings &
	stream=$!
	timeout 10 sh -c 'until grep -q "bytes from" pings; do sleep 0.05; done'
}
answered_pings() { sed -n 's/.*bytes from.*icmp_seq=\([0-9]*\).*/\1/p' pings | sort -n; }
end_stream() {
	local before last
	before=$(answered_pings | tail -n 1)
	sleep 0.5
	kill -INT $(cat /proc/$stream/task/$stream/children) # ping itself, which runs as a child in the VM's namespace
	wait $stream || true
	last=$(answered_pings | tail -n 1)
	[ "$last" -gt "$before" ] || fail "the pings had stopped $1"
	expect "pings, of $last, unanswered $1" "$(seq "$last" | grep -vxFf <(answered_pings) | xargs)" ""
	echo "All $last pings were answered $1."
}

crash() { kill -KILL "$(ssh "$1" cat /run/palisade-controller.pid)"; }

# firewall admits to a machine only what the guide's table of ports names for its kind. It tracks no flow, so an answer by UDP needs a row too.
firewall() {
	ssh "$1" nft -f - <<-END
		table inet guide {
			counter refused {}
			chain input {
				type filter hook input priority 0
				iifname != eth0 accept
				tcp flags & (syn | ack) != syn accept
				$(awk -F ' *[|] *' -v kind="$2" '$3 == kind {
					port = $2; sub(/.* /, "", port)
					from = $4 ~ /API clients/ ? "192.0.2.0/24," : ($4 ~ /controllers/ ? "192.0.2.1-192.0.2.4," : "") ($4 ~ /hosts/ ? "192.0.2.11-192.0.2.15," : "")
					if ($2 ~ /TCP/) print "ip saddr {" from "} tcp dport " port " accept"
					if ($2 ~ /UDP/) print "ip saddr {" from "} udp dport " port " accept"
				}' "$repo/docs/start/deployment.md")
				meta l4proto { tcp, udp } counter name refused drop
			}
		}
	END
}

dpkg --install "$package"
systemd-analyze verify /lib/systemd/system/palisade-{controller,agent,guests}.service
for setting in KillMode=process TasksMax=infinity OOMPolicy=continue; do
	grep -qx $setting /lib/systemd/system/palisade-agent.service
done
palisade --version | grep -F "$(sed -n 's/^## //p' "$repo/CHANGELOG.md" | head -n 1)"
for binary in /usr/bin/palisade "$work/gobin/palisade"; do
	(cd / && setpriv --reuid 65534 --regid 65534 --clear-groups "$binary" demo)
done

for n in 1 2 3 4; do make_machine ctl-$n 192.0.2.$n; firewall ctl-$n controllers; done
for n in 1 2 3 4 5; do make_machine host-$n 192.0.2.1$n; firewall host-$n hosts; done

follow deployment "Start the first controller"
follow deployment "Add two more controllers"
expect voters "$(voters)" "ctl-1 ctl-2 ctl-3"
VMS=netns follow deployment "Enrol the hosts"
follow deployment "Add addresses and a tenant"
follow deployment "Try it as the tenant"
expect "answers on a closed port" "$(answered tcp/22)" 0
follow operations "Watch it"

place db host-1
place web host-2
address=$(acme vm show db -o json | jq -r .address)
acme rule add default ingress icmp from default
begin_stream
follow operations "Restart"
end_stream "through a restart of every controller and agent"

returned() { cat "$MACHINES"/host-*/home/palisade-agent.log | grep -c "has given its lease back" || true; }
expect "leases given back by restarts" "$(returned)" 0
follow operations "Shut a host down"
expect "leases given back by a shutdown" "$(returned)" 1
expect "the lease of the host that shut down" "$(palisade host show host-1 -o json | jq -r .lease)" none
expect "answers from a VM that outlived its host's shutdown" "$(answered tcp/5432)" 0
ssh host-1 systemctl start palisade-agent
palisade status --wait 1m
acme vm start db
expect "answers once the host is back" "$(answered tcp/5432)" 1

follow operations "Drain a host"
expect "VMs left on the drained host" "$(palisade host show host-1 -o json | jq .vms)" 0
expect "the moved VM's address" "$(acme vm show db -o json | jq -r .address)" "$address"
expect "answers from the moved VM" "$(answered tcp/5432)" 1
follow operations "Remove a host"

follow operations "Back up"
acme rule add default ingress tcp/22 from default
expect "answers by a rule that is newer than the backup" "$(answered tcp/22)" 1
follow operations "Restore" 1
if acme vm list; then fail "a token of the backup works before the review"; fi
follow operations "Restore" 2
follow deployment "Add two more controllers"
expect "answers by a rule that the restore undid" "$(answered tcp/22)" 0
expect "answers by a rule in the backup" "$(answered tcp/5432)" 1

crash ctl-3
follow operations "Replace a controller"
expect voters "$(voters)" "ctl-1 ctl-2 ctl-4"

begin_stream
for c in ctl-1 ctl-2 ctl-4; do crash $c; done
for c in ctl-1 ctl-2; do ssh $c systemctl restart palisade-controller; done
if palisade status --wait 5s; then fail "two restarted voters served without the third"; fi
follow operations "A voter is gone for good"
end_stream "through an outage of the whole control plane"
expect voters "$(voters)" "ctl-1 ctl-2"

acme rule add default ingress tcp/80 from default
crash ctl-1
follow operations "Most voters are lost"
follow operations "Restore"
expect "answers by the last rule before the loss" "$(answered tcp/80)" 1
follow operations "Certificates and tokens"
ssh ctl-1 palisade --config operator.json tenant list

for machine in ctl-{1..4} host-{1..5}; do
	expect "packets to $machine that the table of ports lacks" "$(ssh $machine nft -j list counter inet guide refused | jq '.nftables[1].counter.packets')" 0
done
unfollowed=$({ commands deployment && commands operations; } | cut -f1 | grep -vxFf "$work/followed" || true)
expect "sections that were not followed" "$(uniq <<<"$unfollowed" | xargs)" ""
if grep -E 'pal_|palisade-join-|PRIVATE KEY' "$MACHINES"/*/home/*.log; then fail "a log holds a secret"; fi
echo "The deployment and operations guides work as written."
