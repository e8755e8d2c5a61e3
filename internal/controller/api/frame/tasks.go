package frame

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// routesOfTasks has every route that is open to a token which is limited to tasks, under the tasks that open it.
// So a new route is closed until it is named here. The state judges each command, and each edit of a change, again.
var routesOfTasks = map[model.Tasks][]string{
	model.AnyTask: {
		"who-am-i", "revoke-token", "create-sign-in-link", "sign-in", "sign-out", "get-openapi", "read-time", "search",
		"change", "check-change", "preview-change", "wait-for-change", "get-enforcement",
		"get-tenant", "list-vms", "get-vm", "list-snapshots", "get-snapshot", "list-floating-addresses", "get-floating-address",
		"list-groups", "get-group", "list-members", "list-address-lists", "get-address-list", "list-blocks", "export-policy",
		"list-images", "list-pools", "list-zones", "list-spread-groups",
	},
	model.TaskSnapshot | model.TaskSnapshotCreate: {"create-snapshot"},
	model.TaskSnapshot:                            {"delete-snapshot"},
	model.TaskFloating | model.TaskFloatingAttach: {"attach-floating-address", "detach-floating-address"},
	model.TaskFloating:                            {"take-floating-address", "release-floating-address"},
	model.TaskVM | model.TaskPower:                {"start-vm", "stop-vm", "reboot-vm"},
	model.TaskVM:                                  {"create-vm", "update-vm", "delete-vm", "recover-vm", "get-seed-digests", "digest-seed"},
	model.TaskPolicy: {
		"create-group", "update-group", "delete-group", "add-rule", "remove-rule", "add-member", "remove-member", "put-rule-set", "delete-rule-set",
		"put-address-list", "delete-address-list", "add-blocks", "remove-blocks", "set-blocks", "apply-policy", "plan-policy", "explain", "get-drops",
	},
}

func tasksOpening(route string) (opening model.Tasks) {
	for tasks, routes := range routesOfTasks {
		if slices.Contains(routes, route) {
			opening |= tasks
		}
	}
	return opening
}
