# shellcheck shell=bash
# What only a cluster of 0.4.0 or later has to carry through its upgrade: a snapshot, usage, a Terraform state, and folders that were saved
# during a maintenance. It follows traffic.sh.

# tofu_with runs tofu with the provider in a folder.
tofu_with() {
	echo "provider_installation { dev_overrides { \"palisade.internal/palisade/palisade\" = \"$1\" } }" >tofu.rc
	TF_CLI_CONFIG_FILE=$HOME/tofu.rc PALISADE_TENANT=managed "$work/tofu" -chdir=managed "${@:2}" -no-color -compact-warnings
}

# save_states fills the log until every controller has saved its state.
saved() { find "$MACHINES"/ctl-*/lib/controller/data/snapshots -name '*.snapshot'; }
all_have_saved() { ! saved | grep -Fxf saved.before >/dev/null && [ "$(saved | xargs -r dirname | uniq | wc -l)" = 3 ]; }
save_states() {
	saved >saved.before
	jq -n '{edits: [range(2000) | {create_group: {name: "g", description: ("d" * 250)}}, {delete_group: "g"}]}' >filler.json
	until all_have_saved; do palisade api POST /v1/tenants/managed/changes -f filler.json >/dev/null; done
}

billed() { palisade usage --all --from 2000-01-01 --to "$billed_to" -o json | jq -c ".items[] | [.tenant_name, .name, .cpu_hours, .memory_gib_hours, .disk_gib_hours, .address_hours]"; }

fill_0_4() {
	for n in 3 7; do palisade host update host-$n --disk 2G; done # or else it follows this machine's free room
	mkdir "$work/snapshots" managed
	palisade snapshot-repository set "$work/snapshots"
	acme snapshot create guest before

	palisade tenant create managed
	palisade pool add 203.0.113.0/27 --floating
	cp "$repo/packaging/test/managed.tf" managed/main.tf
	tofu_with "$repo/bin/provider_$OLD" apply -auto-approve

	palisade host maintenance host-5
	save_states
}

note_0_4() {
	billed_to=$(palisade usage --all -o json | jq -r .to)
	billed >billed.before
	grep -q acme billed.before || fail "$OLD has recorded no usage"
}

check_0_4() {
	for n in 1 2 3; do
		expect "the maintenance, on ctl-$n" "$(palisade --endpoint 192.0.2.$n:7443 host show host-5 -o json | jq .maintenance)" true
	done
	palisade host uncordon host-5
	expect "the usage that $OLD recorded" "$(billed)" "$(cat billed.before)"
	tar -xzf "$repo"/dist/terraform-provider-palisade_*_"$(dpkg --print-architecture)".tar.gz
	local provider=("$PWD"/palisade.internal/palisade/palisade/*/*)
	tofu_with "${provider[0]}" plan -detailed-exitcode
	tofu_with "${provider[0]}" destroy -auto-approve
	expect "VMs that Terraform has left" "$(palisade -t managed vm list -o json | jq length)" 0

	local guest=clone
	create acme $guest host-3 --from-snapshot before --memory 192 --user-data - <<<'echo "the disk says: $(cat /disk/note)"'
	await guest_says "the disk says: kept"
	acme vm delete $guest
	acme snapshot delete before
}
