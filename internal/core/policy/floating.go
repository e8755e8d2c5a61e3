package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// Floating returns the floating address of the VM at a, if both are the same over the whole window.
// So one that passes from VM to VM leaves the first at once, and reaches the second only with the floor.
func (t *Table) Floating(a Addr) Addr {
	var buf [packedGroups]id.Group
	b := t.newest(a)
	if b.change != nil && b.change.floated > t.floor {
		return 0
	}
	return t.unpack(a, &b.vm, &buf).Floating
}
