package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ingress is an Image's ingress rules at the floor. They are a fifth of a large tenant's bytes, and a host needs those of a few groups.
type ingress struct {
	rules flat.Map[id.Group, []byte]
	// members has a host in the high half of each number, and in the low half a group that has a member there.
	members []uint64
}

func (in *ingress) addMember(vm VM) {
	for _, g := range vm.Groups {
		in.members = append(in.members, uint64(vm.Host)<<32|uint64(g))
		if vm.Second != 0 {
			in.members = append(in.members, uint64(vm.Second)<<32|uint64(g))
		}
	}
}

// takeRules follows the last addMember. It takes the rules out of what Encode wrote, which it overwrites, and returns the rest.
func (in *ingress) takeRules(facts []byte) []byte {
	slices.Sort(in.members)
	in.members = slices.Compact(in.members)
	rest := facts[:0]
	for len(facts) > 0 && OpKind(facts[0]) != opVersion {
		op := facts[:opSize(facts)]
		facts = facts[len(op):]
		if g, ok := ingressGroup(op); ok {
			rules := in.rules.At(g)
			*rules = append(*rules, op...)
		} else {
			rest = append(rest, op...)
		}
	}
	return append(rest, facts...)
}

// IngressFor returns the rules of the groups that have a member on a host, at any version of the window.
func (in *ingress) IngressFor(host id.Host) (ops []byte) {
	i, _ := slices.BinarySearch(in.members, uint64(host)<<32)
	for ; i < len(in.members) && id.Host(in.members[i]>>32) == host; i++ {
		ops = append(ops, in.rules.Get(id.Group(in.members[i]))...)
	}
	return ops
}

// ingressGroup returns the group whose ingress rules an encoded op edits, if it does.
func ingressGroup(op []byte) (id.Group, bool) {
	if kind := OpKind(op[0]); kind != AddRule && kind != RemoveRule || Direction(op[ruleDirectionAt]&^timedRule) == Egress {
		return 0, false
	}
	return id.Group(le.Uint32(op[1:])), true
}
