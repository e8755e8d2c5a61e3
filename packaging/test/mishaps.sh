# shellcheck shell=bash
# What may befall an upgrade: controllers that are killed or lose their power at each step, and the way back. It follows traffic.sh.

# give_volume puts a machine's folders on a file system of its own, which can lose what was not synced.
give_volume() {
	/usr/sbin/mkfs.ext4 -q "$MACHINES/$1/volume" 512M
	ssh "$1" mount -o loop "$MACHINES/$1/volume" /var/lib/palisade
	mv "$MACHINES/$1/lib" "$MACHINES/$1/covered"
	ln -s "/proc/$(cat "$MACHINES/$1/pid")/root/var/lib/palisade" "$MACHINES/$1/lib"
}

interrupt_upgrades() {
	ssh ctl-2 interrupt-upgrade kill >ctl-2.struck &
	interrupters=($!)
	ssh ctl-3 interrupt-upgrade power "$MACHINES/ctl-3/volume" >ctl-3.struck &
	interrupters+=($!)
	for n in 2 3; do await grep watching ctl-$n.struck; done
}

await_interruptions() {
	for pid in "${interrupters[@]}"; do wait "$pid"; done
	for n in 2 3; do
		sed "1d; s/^/ctl-$n was struck once /" ctl-$n.struck
		(($(wc -l <ctl-$n.struck) > 3)) || fail "the upgrade of ctl-$n was hardly interrupted"
	done
}

# shut_down_controller_and_host makes the only controller's machine a host too.
shut_down_controller_and_host() {
	printf '\n=== A machine that is both controller and host shuts down\n'
	palisade join-token | ssh ctl-1 palisade agent join --address 192.0.2.1 --name both
	ssh ctl-1 systemctl start palisade-agent
	await sh -c "palisade host show both -o json | jq -e '.lease == \"held\"'"
	ssh ctl-1 systemctl poweroff
	grep "has given its lease back" "$MACHINES/ctl-1/home/palisade-agent.log" || fail "its controller stopped before its agent"
	ssh ctl-1 rm -r /var/lib/palisade/host
	ssh ctl-1 systemctl start palisade-controller
}

# reboot_hosts ends every process that is not the operator's or a controller's, and gives the hosts that it is told of new namespaces.
reboot_hosts() {
	local n process spared
	spared=$(readlink /proc/self/ns/net; for n in 1 2 3; do ssh ctl-$n readlink /proc/self/ns/net; done)
	for n; do
		ssh "host-$n" tar -cC /etc/default . >"$MACHINES/host-$n/defaults"
		ip link delete "host-$n"
	done
	for process in /proc/[0-9]*; do
		grep -qxF "$(readlink "$process/ns/net" || true)" <<<"$spared" || kill -KILL "${process#/proc/}" 2>/dev/null || true
	done
	for n; do
		make_machine "host-$n" "192.0.2.1$n"
		ssh "host-$n" tar -xC /etc/default <"$MACHINES/host-$n/defaults"
		ssh "host-$n" "cat /proc/sys/kernel/random/uuid >/run/boot_id && mount --bind /run/boot_id /proc/sys/kernel/random/boot_id"
		ssh "host-$n" systemctl start palisade-agent
	done
}

go_back() {
	local guest=returning
	follow upgrade "Go back"
	expect "guests that run, on the way back" "$(pgrep -fc "qemu-system.* -name $returning " || true)" 0
	ssh ctl-1 systemctl stop palisade-controller
	dpkg --install "$repo/bin/palisade_$OLD.deb"
	reboot_hosts 1 2 3 4 5 6 8
	ssh ctl-1 mv /var/lib/palisade/controller /var/lib/palisade/controller.new
	scp palisade.backup ctl-1:
	ssh ctl-1 palisade restore palisade.backup --address 192.0.2.1 --old-cluster-is-off --resume-all
	ssh ctl-1 systemctl start palisade-controller
	scp ctl-1:.config/palisade/config.json ~/.config/palisade/
	await palisade host declare-off host-7
	await is_running returning
	await guest_says "boot 2 is up"
	guest_says "the disk says: kept" || fail "the guest has lost its disk on the way back"
	await is_running web
	await acme vm probe web db tcp/5000
	palisade host uncordon host-3
	create acme afterwards host-3 --image tiny --memory 192 --user-data user-data
	guest=afterwards await guest_says "is up"
}
is_running() { acme vm show "$1" -o json | jq -e '.state == "running"'; }
