package sim

import (
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The paths of a run with tenants' own ranges.
const (
	TwinsShareAHost Path = "VMs of two tenants had one address on one host"
	VMReplaced      Path = "one change gave a VM's address to another"
	RangeAdded      Path = "a tenant took a network of the outside as a range"
	RangeRemoved    Path = "a tenant gave a range up"
	AnsweredByNAT   Path = "a VM in a range got an answer at its host's NAT address"
)

// Most tenants have all of sharedRanges. They hold the pool, a resolver in an open network, the first hosts and the controllers.
var (
	sharedRanges = []policy.Prefix{policy.Addr(10 << 24).Network(26), firstController.Network(29), firstMachine.Network(29)}
	// officeRange comes and goes.
	officeRange = office.Addr.Network(29)
)

const shadowedNameServer policy.Addr = 10<<24 + 40

// ranging is what a run with ranges remembers.
type ranging struct {
	// seenAs has where each masqueraded flow last came from, by its answers.
	seenAs map[answerKey]policy.Endpoint
	// inRange has the VMs that were made in one.
	inRange map[id.VM]bool
}

type answerKey struct {
	to               record.VM
	from             record.Addr
	proto            record.Proto
	srcPort, dstPort uint16
}

// RunRanges simulates one seed in which tenants have ranges, beside masquerading, floating addresses, names and lists.
func RunRanges(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet, w.tenantCount = pick(w.schedule, 1, 3), 2+w.rng.IntN(4), 3+w.rng.IntN(2)
	w.natAddrs, w.natLeft, w.names, w.ranges = 1, map[policy.Addr]record.Time{}, newNaming(), &ranging{map[answerKey]policy.Endpoint{}, map[id.VM]bool{}}
	w.lists, w.latePool = newListingOfNames(), 0 // Probes go to every address that any VM has had, and the record has the whole pool from the start.
	return w.play(func() {
		for _, t := range w.tenants {
			var d draft
			d.addRule(pick(w.schedule, t.groups...), policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535})
			w.send(t, d)
		}
		w.every(func() time.Duration { return w.spread(5*time.Millisecond, time.Second) }, func() bool {
			pick(w.schedule, w.changeRanges, w.changeRanges, w.replaceVM, w.replaceVM, w.changeNames, w.changeList, w.rename)(pick(w.schedule, w.tenants...))
			return !w.healing
		})
		w.every(func() time.Duration { return w.spread(5*time.Millisecond, 200*time.Millisecond) }, func() bool {
			w.lookUp()
			w.query()
			return !w.healing
		})
		w.storm()
	})
}

// foundRanges gives them to every tenant but the first.
func (w *world) foundRanges() {
	if w.ranges == nil {
		return
	}
	for _, t := range w.tenants[1:] {
		var d draft
		d.addRanges(sharedRanges...)
		w.send(t, d)
		w.await(10*time.Second, "ranges to be logged", func() bool { return len(w.rangesOf(t.id)) > 0 })
	}
}

func (w *world) rangesOf(t id.Tenant) model.Ranges { return w.truth.TenantOrNone(t).Ranges }

func recordRange(op record.Op, r policy.Prefix) record.Edit {
	return record.EntryEdit(op, record.Ranges, record.Prefix{Addr: record.Addr(r.Addr), Bits: r.Bits})
}

func (d *draft) addRanges(ranges ...policy.Prefix) {
	for _, r := range ranges {
		d.edits, d.record = append(d.edits, change.Edit{AddRange: &r}), append(d.record, recordRange(record.AddRule, r))
	}
}

func (d *draft) removeRange(r policy.Prefix) {
	d.edits, d.record = append(d.edits, change.Edit{RemoveRange: &r}), append(d.record, recordRange(record.RemoveRule, r))
}

// changeRanges adds a range, or removes one with its VMs. The log refuses one that holds a VM from the pool.
func (w *world) changeRanges(t *tenant) {
	if len(w.truth.waiting) >= maxWaiting {
		return
	}
	var d draft
	r := pick(w.schedule, officeRange, officeRange, pick(w.schedule, sharedRanges...))
	has := slices.Contains(w.rangesOf(t.id), r)
	if has {
		d.removeRange(r)
		d.then = func() { w.saw(RangeRemoved) }
	} else {
		d.addRanges(r)
		d.then = func() { w.saw(RangeAdded) }
	}
	for _, vm := range w.vmsOf(t.id) {
		if has && r.Contains(vm.Addr) {
			d.deleteVM(vm.ID)
			w.after(w.spread(time.Millisecond, time.Second), func() { w.createVM(t) })
		}
	}
	w.send(t, d)
}

// replaceVM asks for the new VM first, so that the order of the edits is not that of their ops.
func (w *world) replaceVM(t *tenant) {
	vms := w.vmsOf(t.id)
	if len(vms) == 0 || len(w.truth.waiting) >= maxWaiting {
		return
	}
	old, create := pick(w.schedule, vms...), w.drawVM(t)
	create.Addr = old.Addr
	d := draft{edits: []change.Edit{{CreateVM: create}}, then: func() { w.saw(VMReplaced) }}
	d.deleteVM(old.ID)
	w.send(t, d)
}

// drawContested gives an address that is a machine's, or the outside's, and that may be in a range.
func (w *world) drawContested() policy.Addr {
	return pick(w.schedule, shadowedNameServer, firstController+1, firstMachine+1, office.Addr+1, office.Addr+1)
}

// chooseAddress has most VMs in ranges ask for one that others have too.
func (w *world) chooseAddress(t *tenant, create *change.CreateVM) {
	if w.ranges == nil {
		return
	}
	a := pick(w.schedule, w.drawContested(), w.pool.Addr+1+policy.Addr(w.rng.IntN(2)))
	if w.rangesOf(t.id).Contain(a) && w.truth.RangedID(t.id, a) == 0 {
		create.Addr = a
	}
}

func (m *machine) noteTwins(g *guest) {
	if slices.ContainsFunc(m.guests, func(other *guest) bool { return other.Addr == g.Addr && other.Tenant != g.Tenant }) {
		m.w.saw(TwinsShareAHost)
	}
}

// aimAtNAT has the outside's answer to a masqueraded packet go where that came from. Its VM's own address may lead elsewhere.
func (m *machine) aimAtNAT(answer *probe, b []byte) {
	left, _ := packet.ParseProbe(b) // It has just been given its fate.
	if answer.ToNAT = m.w.ranges != nil && answer.From == 0 && left.Src == m.natAddr; answer.ToNAT {
		m.w.ranges.seenAs[keyOfAnswer(answer)] = policy.Endpoint{Addr: left.Src, Port: left.SrcPort | left.EchoID}
	}
}

func keyOfAnswer(p *probe) answerKey { return answerKey{p.To, p.Src, p.Proto, p.SrcPort, p.DstPort} }

// atNAT readdresses such an answer.
func (w *world) atNAT(p *probe, h *packet.Header) {
	seen := w.ranges.seenAs[keyOfAnswer(p)]
	if h.Dst = seen.Addr; p.Proto == record.ICMP {
		h.EchoID = seen.Port
	} else {
		h.DstPort = seen.Port
	}
}
