package policy

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A domain is a pattern of DNS names that an egress rule has as its Peer, so its id is drawn with those of groups. An id always means the same pattern.
// What a host's resolver has told a VM is a fact on that host, and never a permission. Only the versioned rule permits.

// A Moment counts about seconds on one host's clock. It starts far from zero, since a VM may bring older ones from another host.
type Moment uint32

// These turn a time into a Moment.
const MomentShift, FirstMoment = 30, 1 << 30

// MomentOf is the one that a time lies in.
func MomentOf(d time.Duration) Moment { return Moment(d>>MomentShift + FirstMoment) }

// Answers are what a resolver has told one VM.
type Answers interface {
	// Until is the last moment of the answers that gave an address for a name that a pattern covers, or zero.
	Until(Addr, domain.Digest) Moment
}

// Naming is what DNS names have to do with a flow from a VM to the outside. With the zero value, no domain matches.
type Naming struct {
	// A domain matches if one of its Answers lasted until the flow was Opened, or has come since.
	Answers Answers
	Opened  Moment
	// Asked is set instead for a query to a resolver. A rule whose domain covers the name allows that, whatever its protocol and ports.
	Asked *domain.Name
}

// domainLife is kept until the floor passes its end, by when no rule of the window has it.
type domainLife struct {
	digest domain.Digest
	to     id.Version
}

type domains struct {
	lives map[id.Group]domainLife
	// None ends before firstEnd.
	firstEnd id.Version
}

// EditsDomain reports whether the op is an AddDomain or a RemoveDomain.
func (op *Op) EditsDomain() bool { return op.Kind == AddDomain || op.Kind == RemoveDomain }

func (t *Table) setDomain(v id.Version, op *Op) {
	if t.domains == nil {
		t.domains = &domains{lives: map[id.Group]domainLife{}, firstEnd: id.Forever}
	}
	life := domainLife{op.Digest, id.Forever}
	if op.Kind == RemoveDomain {
		life.to = v
	}
	t.domains.lives[op.Group], t.domains.firstEnd = life, min(t.domains.firstEnd, life.to)
	t.advanceDomains()
}

func (t *Table) advanceDomains() {
	d := t.domains
	if d == nil || d.firstEnd > t.floor {
		return
	}
	d.firstEnd = id.Forever
	for peer, life := range d.lives {
		if life.to <= t.floor {
			delete(d.lives, peer)
		} else {
			d.firstEnd = min(d.firstEnd, life.to)
		}
	}
	if len(d.lives) == 0 {
		t.domains = nil
	}
}

// HasDomains reports whether any lives at some version of the window.
func (t *Table) HasDomains() bool { return t != nil && t.domains != nil }

// visitDomains gives the life of each, and the ops that start and end it, by id.
func (t *Table) visitDomains(visit func(life Span, start, end Op)) {
	if t.domains == nil {
		return
	}
	for _, peer := range slices.Sorted(maps.Keys(t.domains.lives)) {
		life := t.domains.lives[peer]
		visit(Span{To: life.to}, Op{Kind: AddDomain, Group: peer, Digest: life.digest}, Op{Kind: RemoveDomain, Group: peer, Digest: life.digest})
	}
}

// DomainsOf returns the patterns that the rules of the VM at an address have, at any version of the window.
func (t *Table) DomainsOf(a Addr) map[domain.Digest]bool {
	if !t.HasDomains() {
		return nil
	}
	digests := map[domain.Digest]bool{}
	for _, form := range t.Spans(a) {
		for _, g := range form.Groups {
			for _, r := range t.Rules(g) {
				if life, is := t.domains.lives[r.Peer]; is {
					digests[life.digest] = true
				}
			}
		}
	}
	return digests
}

// named reports whether a rule allows the flow, to an outside peer, by its domain.
func (s *sweep) named(r *Rule, peer Addr) bool {
	life, is := s.domains.lives[r.Peer]
	switch {
	case !is || r.Direction != Egress:
		return false
	case s.naming.Asked != nil:
		return slices.Contains(s.naming.Asked.Covering, life.digest)
	}
	return r.Matches(Egress, s.proto, s.port, peer, []id.Group{r.Peer}) && s.naming.Answers.Until(peer, life.digest) >= max(s.naming.Opened, 1)
}

// IsPrivate reports whether the address lies in one of the PrivateBlocks.
func (a Addr) IsPrivate() bool { return longestMatch(PrivateBlocks[:], a) >= 0 }
