package policy

// Floating returns the floating address of the VM at a, if both are the same over the whole window.
// So one that passes from VM to VM leaves the first at once, and reaches the second only with the floor.
func (t *Table) Floating(a Addr) Addr {
	var b binding
	if vm, _ := t.find(a, &b); vm == 0 || len(b.varied) == 0 {
		return 0
	}
	for i := range b.varied {
		if b.varied[i].Floating != b.varied[0].Floating {
			return 0
		}
	}
	return b.varied[0].Floating
}
