package rollout

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An edit of a group's ingress rules goes only to the hosts that have a member. A host that gets its first member
// is sent all those rules at that version, and one that loses its last is told to forget them once the floor has passed that.
// So it has acknowledged one copy before it is sent another, however fast a tenant's VMs come and go.

// narrowGroup is the most hosts of such a group. A wider one's edits go to all the tenant's hosts, so that a rack shares a copy.
// A group that the fleet's growth makes narrow may leave some hosts with rules that they never read.
func (l *Ledger) narrowGroup() int { return NarrowGroup(len(l.hosts)) }

// Local is the ops of one change that only some hosts are sent. They follow those that all are. Nothing overwrites it.
type Local struct {
	ops   []byte
	parts []part // by host, and then in order
	// sieve has a bit for each of those hosts, which many others share. An update looks through every change that
	// its host lacks, and in a wide tenant hardly any is for that host. This spares most of those searches.
	sieve [sieveBits / 64]uint64
}

// noLocal is that of most edits. They share it, since a Local is large.
var noLocal Local

const sieveBits = 1024

func (l *Local) bitOf(host slot) (word *uint64, bit uint64) {
	return &l.sieve[host%sieveBits/64], 1 << (host % 64)
}

type part struct {
	host     slot
	from, to int32 // in ops
}

// Size is the bytes that it holds.
func (l *Local) Size() int { return len(l.ops) + 12*len(l.parts) }

// Hosts yields the Slot of each host that has ops, perhaps more than once.
func (l *Local) Hosts(yield func(int32) bool) {
	for i := 0; i < len(l.parts) && yield(l.parts[i].host); i++ {
	}
}

// Append adds a host's ops, as policy.AppendChange writes them.
func (l *Local) Append(b []byte, host int32) []byte {
	for _, p := range l.partsOf(host) {
		b = append(b, l.ops[p.from:p.to]...)
	}
	return b
}

// SizeFor is how much Append adds.
func (l *Local) SizeFor(host int32) (size int) {
	for _, p := range l.partsOf(host) {
		size += int(p.to - p.from)
	}
	return size
}

func (l *Local) partsOf(host slot) []part {
	if word, bit := l.bitOf(host); *word&bit == 0 {
		return nil
	}
	first := sort.Search(len(l.parts), func(i int) bool { return l.parts[i].host >= host })
	end := first
	for end < len(l.parts) && l.parts[end].host == host {
		end++
	}
	return l.parts[first:end]
}

func (l *Local) add(v id.Version, hosts []slot, ops ...policy.Op) {
	if len(hosts) > 0 {
		l.extend(hosts, policy.AppendChange(l.ops, v, ops...))
	}
}

// extend takes the ops with more appended, and gives those to some hosts.
func (l *Local) extend(hosts []slot, ops []byte) {
	from := len(l.ops)
	l.ops = ops
	for _, host := range hosts {
		word, bit := l.bitOf(host)
		*word |= bit
		l.parts = append(l.parts, part{host, int32(from), int32(len(l.ops))})
	}
}

// crossing is a host that has got its first member of a group, or whose last has left the window.
type crossing struct {
	group id.Group
	host  slot
	// narrowed says that the group ceased to be wide.
	narrowed bool
}

// countForm takes note of a form of a VM that enters the window, or leaves it.
func (l *Ledger) countForm(w *window, vm *policy.VM, delta int) {
	for host := range vm.Hosts {
		l.countFormOn(w, l.hosts[host], vm.Groups, delta)
	}
}

func (l *Ledger) countFormOn(w *window, h *Host, groups []id.Group, delta int) {
	l.hold(w, h, delta)
	for _, g := range groups {
		if w.countMember(g, h.slot, int32(delta)) {
			l.crossings = append(l.crossings, crossing{g, h.slot, delta < 0 && len(w.hostsOf(g)) == l.narrowGroup()})
		}
	}
}

func (w *window) hostsOf(target id.Group) []slot {
	if g := w.groups.Get(target); g != nil {
		return g.hosts
	}
	return nil
}

// split encodes the ops, if any, that the window has just taken in, and uses up its crossings.
func (l *Ledger) split(w *window, ops []policy.Op) (common []byte, _ *Local) {
	local := &l.drafted
	*local = Local{ops: local.ops[:0], parts: local.parts[:0]}
	isIngress := func(op *policy.Op) bool {
		return (op.Kind == policy.AddRule || op.Kind == policy.RemoveRule) && op.Rule.Direction == policy.Ingress
	}
	common = policy.AppendChange(make([]byte, 0, 64), l.version)
	for len(ops) > 0 {
		if !isIngress(&ops[0]) || len(w.hostsOf(ops[0].Group)) > l.narrowGroup() {
			common, ops = policy.AppendOp(common, &ops[0]), ops[1:]
			continue
		}
		n := 1
		for n < len(ops) && isIngress(&ops[n]) && ops[n].Group == ops[0].Group {
			n++
		}
		local.add(l.version, w.hostsOf(ops[0].Group), ops[:n]...)
		ops = ops[n:]
	}
	slices.SortFunc(l.crossings, func(a, b crossing) int { return cmp.Compare(a.group, b.group) })
	for rest := l.crossings; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].group == rest[0].group {
			n++
		}
		common, rest = l.resend(w, rest[:n], common, local), rest[n:]
	}
	l.crossings = l.crossings[:0]
	slices.SortFunc(local.parts, func(a, b part) int { return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.from, b.from)) })
	return common, local.finish()
}

// finish returns a drafted Local for keeps. A large one is given away, so that the ledger does not hold its memory.
func (l *Local) finish() *Local {
	const largestKept = 64 << 10
	if len(l.parts) == 0 {
		return &noLocal
	}
	finished := *l
	if l.Size() > largestKept {
		*l = Local{}
	} else {
		finished.ops, finished.parts = slices.Clone(l.ops), slices.Clone(l.parts)
	}
	return &finished
}

// resend puts right the hosts that crossed one group's edge.
func (l *Ledger) resend(w *window, crossed []crossing, common []byte, local *Local) []byte {
	target := crossed[0].group
	forget, holders := policy.Op{Kind: policy.ClearIngress, Group: target}, w.hostsOf(target)
	var gained, lost []slot
	if slices.ContainsFunc(crossed, func(c crossing) bool { return c.narrowed }) {
		// Hosts with no member have rules from when it was wide, and would never hear of their removal.
		common, gained, crossed = policy.AppendOp(common, &forget), holders, nil
	}
	for _, c := range crossed {
		if _, holds := slices.BinarySearch(holders, c.host); holds {
			gained = append(gained, c.host)
		} else {
			lost = append(lost, c.host)
		}
	}
	local.add(l.version, lost, forget)
	if len(gained) == 0 {
		return common
	}
	ops := policy.AppendChange(local.ops, l.version, forget)
	for _, r := range w.table.NewestRules(target) {
		if r.Direction == policy.Ingress {
			ops = policy.AppendOp(ops, &policy.Op{Kind: policy.AddRule, Group: target, Rule: r, Expires: w.table.Deadline(target, r)})
		}
	}
	local.extend(gained, ops)
	return common
}
