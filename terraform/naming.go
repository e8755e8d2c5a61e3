package main

import (
	"sync"

	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// newNames holds the names that the plan in hand gives to new or renamed objects. A reference to one reads as before and
// means another object, which Terraform cannot see. It plans a resource after those that it refers to, in one process.
type newNames struct{ given sync.Map }

func (n *newNames) give(was, now types.String) {
	if name := fold.Text(now.ValueString()); name != fold.Text(was.ValueString()) {
		n.given.Store(name, true)
	}
}

func (n *newNames) has(ref string) bool {
	_, ok := n.given.Load(fold.Text(ref))
	return ok && ref != ""
}

// names reports whether a reference, which may be an id or a name in any case, is to that object.
func names[ID ~string](ref string, id ID, name string) bool {
	return fold.Text(ref) == string(id) || fold.Text(ref) == fold.Text(name)
}

const defaultGroup = "default"

// groupReference is how a group that the user did not name is written. The default group has no resource to take an id from.
func groupReference(id client.GroupID, name string) string {
	if name == defaultGroup {
		return name
	}
	return string(id)
}
