package rollout

// OpBytes is about the size of an encoded edit.
const OpBytes = 12

// NarrowGroup is the most hosts of a group whose ingress rules go to those hosts alone, in a fleet of some size.
func NarrowGroup(fleet int) int { return min(256, fleet/2) }

// LastCost returns how many hosts the last command concerned, and about how many edits all hosts together are sent for it.
func (l *Ledger) LastCost() (hosts, deliveries int) {
	for _, b := range l.events.Barriers {
		hosts = max(hosts, len(l.Awaits(b)))
	}
	bytes := 0
	for i := range l.events.Edits {
		e := &l.events.Edits[i]
		// A change whose ops are all local still has a header, of less than one op.
		bytes += len(e.Ops) / OpBytes * OpBytes * l.Reach(e.Tenant)
		bytes += e.Local.sizeForAll()
		bytes += len(l.events.TenantsChanged) * l.Facts(e.Tenant).Size() // each host that gains the tenant loads it whole
	}
	return hosts, bytes / OpBytes
}
