package record

// A Glance is a successful read of which only a sum is kept, so that a run can make millions. It is of one
// object, or of the first page of a list. Lists are in the order of their objects' numbers, written in decimal.
type Glance struct {
	Tenant         Tenant
	OfVMs          bool
	Sent, Answered Time
	// Object is the VM or the group. For a page it is the last one, or zero if the list ended there.
	Object uint64
	// Version is the one that a page names, and zero for one object.
	Version Version
	// Sum is SumOf the facts, as a Read would have them.
	Sum uint64
}

// SumOf hashes facts in any order, and the sums of parts add up to that of the whole. It leaves hosts out, since tenants do not see them.
func SumOf(facts []Edit) (sum uint64) {
	for i := range facts {
		e, rule := &facts[i], &facts[i].Rule
		way := uint64(0)
		if rule.Egress {
			way = 1
		}
		ports, peer := uint64(rule.Low)<<16|uint64(rule.High), uint64(rule.CIDR.Addr)<<8|uint64(rule.CIDR.Bits)
		if rule.Proto == AnyProto {
			ports = 0
		}
		if rule.PeerGroup != 0 {
			peer = 0
		}
		h := uint64(e.Op)
		for _, word := range [...]uint64{uint64(e.Addr), uint64(e.VM), uint64(e.Group), way, uint64(rule.Proto), ports, peer, uint64(rule.PeerGroup), 0} {
			h = (h ^ h>>29) * 0xbf58476d1ce4e5b9
			h = h ^ h>>32 + word
		}
		sum += h
	}
	return sum
}
