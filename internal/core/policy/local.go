package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// A flow is judged at its responder's host. So a host reads a group's ingress rules only at the versions at which
// it has a member, and at any other version its table may lack them, or have stale ones. journal/decisions/scoped-delivery.md has the gain.

// appendForHost appends what Encode wrote, but for the ingress rules of groups that have no member on the host.
// local has the groups that are known to have one, and it adds those that the facts show.
func appendForHost(b, facts []byte, host id.Host, local map[id.Group]bool) ([]byte, error) {
	if _, err := countOps(facts); err != nil {
		return nil, err
	}
	var op Op
	isSecond := false // of the VM that comes next
	for rest := facts; len(rest) > 0; rest = rest[opSize(rest):] {
		op.Kind = OpKind(rest[0])
		if op.Kind == PutVM && (isSecond || id.Host(le.Uint32(rest[putVMHostAt:])) == host) {
			op.decode(rest[1:opSize(rest)])
			for _, g := range op.VM.Groups {
				local[g] = true
			}
		}
		isSecond = op.Kind == opSecond && id.Host(le.Uint32(rest[1:])) == host
	}
	for len(facts) > 0 {
		n := opSize(facts)
		if g, isIngress := ingressGroup(facts); !isIngress || local[g] {
			b = append(b, facts[:n]...)
		}
		facts = facts[n:]
	}
	return b, nil
}

// Merge appends two lists of encoded changes as one, in the order of their versions. Within a version, first's come first.
func Merge(b, first, second []byte) []byte {
	for len(second) >= versionSize {
		v := id.Version(le.Uint64(second[1:]))
		firstRest, secondRest := After(first, v), After(second, v)
		if len(secondRest) == len(second) {
			break // malformed, and left for Check to refuse
		}
		b = append(append(b, first[:len(first)-len(firstRest)]...), second[:len(second)-len(secondRest)]...)
		first, second = firstRest, secondRest
	}
	return append(append(b, first...), second...)
}

func (t *Table) clearIngress(v id.Version, name id.Group) {
	for _, r := range t.NewestRules(name) {
		if r.Direction == Ingress {
			t.setRule(v, name, packRule(&r), false)
		}
	}
}
