package names

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A Serial counts the updates that have made something saved untrue. The filter keeps the newest, so the next agent can tell
// whether the disk had caught up, and no update waits for the disk.
type Serial uint64

// Saved is what an agent keeps of its Book for the next: all of it, or what has changed since the last Saved.
type Saved struct {
	Epoch  id.Epoch `cbor:"1,keyasint"`
	Serial Serial   `cbor:"2,keyasint"`
	Notes  []Note   `cbor:"3,keyasint"`
}

// A Note has the Delegation, or says that a tenant is Gone, or has been followed up to RenamedAt, or else what is known of a Name.
type Note struct {
	Tenant    id.Tenant  `cbor:"1,keyasint"`
	Gone      bool       `cbor:"2,keyasint,omitempty"`
	RenamedAt id.Version `cbor:"3,keyasint,omitempty"`
	Name      Name       `cbor:"4,keyasint,omitzero"`
	// Fact is nil for a name that is forgotten.
	Fact    *Fact `cbor:"5,keyasint,omitzero"`
	Doubted bool  `cbor:"6,keyasint,omitempty"`
	Vacated bool  `cbor:"7,keyasint,omitempty"`

	Delegation *policy.Delegation `cbor:"1170,keyasint,omitzero"`
}

func (p *page) note(e *entry) Note {
	return Note{Tenant: p.tenant, Name: e.name, Fact: new(e.Fact), Doubted: e.doubted, Vacated: e.vacated}
}

// Unsaved reports whether SaveChanges has anything to give.
func (b *Book) Unsaved() bool { return len(b.unsaved) > 0 }

// SaveChanges returns what has changed since it, or Save, was last called.
func (b *Book) SaveChanges() Saved {
	s := Saved{b.at.Epoch, b.serial, b.unsaved}
	b.unsaved = nil
	return s
}

// Save returns the whole book.
func (b *Book) Save() Saved {
	b.unsaved = nil
	if b.delegation != nil {
		b.unsaved = []Note{{Delegation: b.delegation}}
	}
	for t, p := range b.pages {
		b.unsaved = append(b.unsaved, Note{Tenant: t, RenamedAt: p.renamedAt})
		for _, e := range p.entries.Values() {
			if e.isSaved() {
				b.unsaved = append(b.unsaved, p.note(e))
			}
		}
	}
	return b.SaveChanges()
}

// Restore gives a new Book each Saved in turn. Resume follows.
func (b *Book) Restore(s Saved) {
	b.at.Epoch, b.serial = s.Epoch, s.Serial
	for _, n := range s.Notes {
		if n.Delegation != nil {
			b.delegation = n.Delegation
			continue
		}
		switch p := b.page(n.Tenant); {
		case n.Gone:
			b.forget(p)
		case n.RenamedAt != 0:
			p.renamedAt = n.RenamedAt
		case n.Fact == nil:
			p.entries.Remove(n.Name)
		case n.Fact.Target != Target{} || n.Vacated: // Release 0.5.0 also saved what it knew of the operator's names.
			b.put(p, &entry{Fact: *n.Fact, name: n.Name, doubted: n.Doubted, vacated: n.Vacated})
		}
	}
	b.unsaved = nil
}

// Resume takes what an agent finds in the filter as it starts. If that is of no epoch, a reset will follow.
func (b *Book) Resume(at Position, last Serial) {
	if at.Epoch != b.at.Epoch || b.serial < last {
		b.delegation = nil
	}
	for _, p := range b.pages {
		p.editedAt, p.loaded, b.doubting[p.tenant] = at.Head, true, p // The last agent may have left a load unchecked.
		switch {
		case at.Epoch != 0 && at.Epoch != b.at.Epoch:
			b.forget(p)
		case b.serial < last:
			b.doubtAbsences(p, id.Forever)
			for s := range p.watched {
				b.end(p, s, id.Forever, func(*entry) bool { return false })
			}
		}
	}
	b.serial = max(b.serial, last)
	if at.Epoch != 0 {
		b.at = Position{at.Epoch, at.Head, slices.Clone(at.Behind)}
	}
}
