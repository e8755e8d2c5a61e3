package record

// Lists is set in a group that is an address list. Its rules are its entries, of which only the CIDR counts.
// No two of them overlap at one version, so each edit gives access or takes it away.
const Lists Group = 1 << 61

// IsList reports whether the group is an address list.
func (g Group) IsList() bool { return g&Lists != 0 }

// EntryEdit adds a network to a list with AddRule, or takes it out with RemoveRule.
func EntryEdit(op Op, list Group, network Prefix) Edit {
	return Edit{Op: op, Group: list, Rule: Rule{CIDR: network}}
}
