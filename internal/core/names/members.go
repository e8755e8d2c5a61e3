package names

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MostMembers is about how many addresses fit the largest DNS message. A larger group is answered with a sample.
const MostMembers = 4000

// A roll has the members of each of a tenant's groups, among repeats and some addresses that no longer are.
//
// To list members takes a look at each of the tenant's VMs, and holds up the host's updates meanwhile.
// So one look serves all its groups, and the roll then follows the updates until they have doubled its size.
type roll struct {
	members map[id.Group][]policy.Addr // nil until it is needed
	room    int
}

// follow takes a policy.PutVM.
func (r *roll) follow(v *policy.VM) {
	r.room -= len(v.Groups)
	if r.members == nil || r.room < 0 {
		*r = roll{}
		return
	}
	for _, g := range v.Groups {
		r.members[g] = append(r.members[g], v.Addr)
	}
}

// members checks each address that it gives, and takes the others off the roll. It reports false if the host cannot tell.
func (b *Book) members(p *page, g id.Group, most int) ([]policy.Addr, bool) {
	if p.roll.members == nil {
		const leastRoom = 256
		p.roll = roll{b.directory.Members(p.tenant), leastRoom}
		for _, addrs := range p.roll.members {
			p.roll.room += len(addrs)
		}
	}
	if p.roll.members == nil {
		return nil, false
	}
	addrs := p.roll.members[g]
	defer func() { p.roll.members[g] = addrs }()
	drawn := make(map[policy.Addr]bool, min(most, len(addrs)))
	for n := 0; n < min(most, len(addrs)); n = len(drawn) {
		i, last := n+b.rand.IntN(len(addrs)-n), len(addrs)-1
		switch v, serves := b.directory.VMAt(p.tenant, addrs[i]); {
		case !serves:
			return nil, false
		case slices.Contains(v.Groups, g) && !drawn[addrs[i]]:
			drawn[addrs[i]] = true
			addrs[n], addrs[i] = addrs[i], addrs[n]
		default:
			addrs[i] = addrs[last]
			addrs = addrs[:last]
		}
	}
	return slices.Clone(addrs[:len(drawn)]), true
}
