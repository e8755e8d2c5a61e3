package record

// Ranges is the group whose rules are a tenant's own ranges, of which only the CIDR counts. To that tenant, no address in one is the outside.
const Ranges Group = 1<<62 + 1

// Denies reports whether the group's rules take access away.
func (g Group) Denies() bool { return g == Blocks || g == Ranges }
