package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/id"
)

// Scope is the part of a tenant that one host holds: all but the ingress rules of groups that have no VM there.
// The host must consult ingress rules only for its own VMs.
type Scope struct {
	host id.Host
	// addrs includes every address that is on the host at some version of the window.
	addrs []Addr
	// groups, sorted, are those whose ingress rules the host is known to have.
	groups []id.Group
	// unsettled says that groups may differ from what the window needs, now or when the floor moves.
	unsettled bool
}

// ResumeScope is for a host that holds the tenant from an earlier stream, with who knows which groups.
func ResumeScope(host id.Host, t *Table) *Scope {
	s := &Scope{host: host, unsettled: true}
	for a := range t.Addrs() {
		if slices.ContainsFunc(t.Spans(a), func(vm VMSpan) bool { return vm.Host == host }) {
			s.addrs = append(s.addrs, a)
		}
	}
	return s
}

// ScopeSnapshot returns the host's part of what Encode wrote.
func ScopeSnapshot(host id.Host, snapshot []byte) (*Scope, []byte) {
	s := &Scope{host: host}
	var d Decoder
	for d.Reset(snapshot); d.Next(); {
		if d.Op.Kind == PutVM && d.Op.VM.Host == host {
			s.groups = append(s.groups, d.Op.VM.Groups...)
		}
	}
	slices.Sort(s.groups)
	s.groups = slices.Compact(s.groups)
	return s, s.keep(make([]byte, 0, len(snapshot)), snapshot)
}

// Append appends the host's part of the changes that led to the table, and the rules of groups that it gains by them.
func (s *Scope) Append(b, changes []byte, t *Table) []byte {
	if b = s.keep(b, changes); !s.unsettled {
		return b
	}
	var needed []id.Group
	s.unsettled = false
	s.addrs = slices.DeleteFunc(s.addrs, func(a Addr) bool {
		here := false
		for _, vm := range t.Spans(a) {
			if vm.Host == s.host {
				here, needed = true, append(needed, vm.Groups...)
				s.unsettled = s.unsettled || vm.To != id.Forever
			}
		}
		return !here
	})
	slices.Sort(needed)
	needed = slices.Compact(needed)
	for _, g := range s.groups {
		if !slices.Contains(needed, g) {
			b = appendOp(b, &Op{Kind: forgetIngress, Group: g})
		}
	}
	for _, g := range needed {
		if !slices.Contains(s.groups, g) {
			b = appendIngress(b, g, t.Rules(g))
		}
	}
	s.groups = needed
	return b
}

// appendIngress replaces whatever ingress rules the host has for the group by their lives over the window.
func appendIngress(b []byte, g id.Group, rules []RuleSpan) []byte {
	b = appendOp(b, &Op{Kind: forgetIngress, Group: g})
	for _, r := range rules {
		if r.Direction != Ingress {
			continue
		}
		if b = AppendChange(b, r.From, Op{Kind: AddRule, Group: g, Rule: r.Rule}); r.To != id.Forever {
			b = AppendChange(b, r.To, Op{Kind: RemoveRule, Group: g, Rule: r.Rule})
		}
	}
	return b
}

// keep copies the ops that the host needs, without decoding them, and notes those about its own VMs.
func (s *Scope) keep(b, ops []byte) []byte {
	var version []byte // held back until one of its ops is kept
	for len(ops) > 0 {
		op := ops[:opSize(ops)]
		ops = ops[len(op):]
		switch kind := OpKind(op[0]); kind {
		case opVersion:
			version = op
			continue
		case PutVM, DeleteVM:
			if a := Addr(le.Uint32(op[1:])); slices.Contains(s.addrs, a) {
				s.unsettled = true
			} else if kind == PutVM && id.Host(le.Uint32(op[13:])) == s.host {
				s.addrs, s.unsettled = append(s.addrs, a), true
			}
		default:
			if _, has := slices.BinarySearch(s.groups, id.Group(le.Uint32(op[1:]))); !has && Direction(op[5]) == Ingress {
				continue
			}
		}
		b, version = append(append(b, version...), op...), nil
	}
	return b
}

func (t *Table) forgetIngress(g id.Group) {
	t.rules.set(g, slices.DeleteFunc(t.rules.get(g), func(r RuleSpan) bool { return r.Direction == Ingress }))
	t.tidyGroup(g)
}
