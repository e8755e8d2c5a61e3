package policy

// HasRules reports whether any group has a rule.
func (f Facts) HasRules() bool {
	for range f.tree.Scan([]byte{factRule}, nil) {
		return true
	}
	return false
}
