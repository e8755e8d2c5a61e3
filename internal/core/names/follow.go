package names

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Follow takes an update, and then has apply give it to the filter. No query may come between the two.
// apply must first put the Serial where the next agent finds it with the filter. has reports whether the host holds or is loading a tenant.
func (b *Book) Follow(u *policy.Update, has func(id.Tenant) bool, apply func(Serial) error) error {
	noted := len(b.unsaved)
	if u.Network != nil || u.Epoch != b.at.Epoch { // The host's tenants change only with its profile, which has the network.
		for t, p := range b.pages {
			// After a restore, an id and an address may come to another VM together.
			if u.Epoch != b.at.Epoch || !has(t) {
				b.forget(p)
			}
		}
	}
	if u.Network != nil && (b.delegation == nil || !b.delegation.Equal(&u.Network.Outside.Delegation)) {
		b.delegation = new(u.Network.Outside.Delegation)
		b.unsaved = append(b.unsaved, Note{Delegation: b.delegation})
	}
	b.at = Position{u.Epoch, u.To, append(b.at.Behind[:0], u.Behind...)}
	for _, l := range u.Loads {
		if p := b.pages[l.Tenant]; p != nil {
			b.followLoad(p, l)
		}
	}
	for _, e := range u.Edits {
		if p := b.pages[e.Tenant]; p != nil {
			b.followOps(p, e.Ops)
		}
	}
	if len(b.unsaved) > noted {
		b.serial++
	}
	return apply(b.serial)
}

func (b *Book) followLoad(p *page, l policy.Load) {
	p.editedAt, p.roll = b.at.Head, roll{}
	p.loaded, b.doubting[p.tenant] = true, p
	b.doubtAbsences(p, b.at.Head)
	if l.RenamedAt > p.renamedAt {
		for s := range p.watched {
			b.end(p, s, l.RenamedAt, func(e *entry) bool { return !e.name.Group && e.name.isID() })
		}
		b.noteRename(p, l.RenamedAt)
	}
	b.followOps(p, l.Ops)
}

// doubtAbsences follows a gap in the ops before a version, which may hide a VM's creation.
func (b *Book) doubtAbsences(p *page, v id.Version) {
	for _, e := range p.entries.Values() {
		if !e.lasts() && !e.doubted && e.At < v {
			if e.doubted = true; e.isSaved() {
				b.doubt(p, e)
			}
		}
	}
}

// checkLoad doubts the names of the VMs that a load has left out. It waits until the filter serves the tenant.
func (b *Book) checkLoad(p *page) {
	if _, serves := b.directory.VMAt(p.tenant, 0); !serves {
		return
	}
	p.loaded = false
	for s := range p.watched {
		if s.addr != 0 {
			v, serves := b.directory.VMAt(p.tenant, s.addr)
			p.loaded = p.loaded || !serves
			b.end(p, s, b.at.Head, func(e *entry) bool { return !serves || e.Target.VM == v.ID })
		}
	}
}

func (b *Book) followOps(p *page, ops []byte) {
	var d policy.Decoder
	var renamedAt id.Version
	for d.Reset(ops); d.Next(); {
		switch op := &d.Op; op.Kind {
		case policy.PutVM, policy.DeleteVM:
			if op.Kind == policy.DeleteVM {
				b.vacate(p, subject{addr: op.VM.Addr}, d.Version)
			}
			b.end(p, subject{addr: op.VM.Addr}, d.Version, func(e *entry) bool { return e.Target.VM == op.VM.ID })
			p.roll.follow(&op.VM)
			b.followName(p, d.Version, op.Name, Target{VM: op.VM.ID, Addr: op.VM.Addr})
		case policy.Renamed:
			b.followRename(p, d.Version, op)
			renamedAt = d.Version
		default:
			continue
		}
		p.editedAt = max(p.editedAt, d.Version)
	}
	b.noteRename(p, renamedAt)
}

func (b *Book) followRename(p *page, v id.Version, op *policy.Op) {
	entered, tells := op.TellsOfQuarantine()
	if !tells {
		if len(op.Name.Text) > 0 {
			b.vacate(p, subject{addr: op.VM.Addr, group: op.Group}, v)
		}
		b.end(p, subject{addr: op.VM.Addr, group: op.Group}, v, func(e *entry) bool { return e.name.isID() })
		b.followName(p, v, op.Name, Target{op.VM.ID, op.VM.Addr, op.Group})
		return
	}
	for _, e := range p.entries.Values() {
		if e.Target.Group != 0 && e.At < v {
			e.Quarantined = entered
			b.unsaved = append(b.unsaved, p.note(e))
		}
	}
}

// followName corrects all that the book has of a name which a version gives to a target.
func (b *Book) followName(p *page, v id.Version, given policy.NewName, to Target) {
	if len(given.Text) == 0 {
		return
	}
	n := Name{Text: string(given.Text), Group: to.Group != 0}
	older := func(n Name) *entry {
		if e, known := p.entries.Peek(n); known && e.At <= v {
			return e
		}
		return nil
	}
	if e := older(n); e != nil {
		b.update(p, e.succeededBy(Fact{Target: to, At: v, Quarantined: given.Quarantined}))
	}
	for above := range n.andAbove() {
		if e := older(above); e != nil && above != n {
			e.HasChildren = true
			b.unsaved = append(b.unsaved, p.note(e))
		}
	}
}

// vacate takes its names from a holder that a version deletes or renames. If that version gives them to another, its op says so.
// Until a load has been checked, the holder at an address may not be the one that had the name.
func (b *Book) vacate(p *page, holder subject, v id.Version) {
	for _, e := range slices.Clone(p.watched[holder]) {
		if e.At < v && !e.name.isID() && !p.loaded {
			b.update(p, e.succeededBy(Fact{At: v}))
		}
	}
}

// succeededBy returns the name's entry with what an op says of it, which is nothing of the names beneath.
func (e *entry) succeededBy(f Fact) *entry {
	f.MayHaveChildren = e.HasChildren || e.MayHaveChildren || e.doubted
	return &entry{name: e.name, Fact: f}
}

// end puts in doubt the facts of a subject that are older than a version.
func (b *Book) end(p *page, s subject, v id.Version, spared func(*entry) bool) {
	p.setWatched(s, slices.DeleteFunc(p.watched[s], func(e *entry) bool {
		if e.At < v && !spared(e) {
			b.doubt(p, e)
		}
		return e.doubted
	}))
}

func (b *Book) noteRename(p *page, v id.Version) {
	if v > p.renamedAt {
		p.renamedAt = v
		b.unsaved = append(b.unsaved, Note{Tenant: p.tenant, RenamedAt: v})
	}
}
