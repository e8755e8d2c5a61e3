package lease

import (
	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// fences is what a host knows of the sessions that are fenced. That may be nothing, as when its agent has just started,
// or have a gap, since a host with no seat is spared the fences of a whole zone.
type fences struct {
	// If whole, unfenced has each host's wire.Entry.Unfenced as of at.
	unfenced sessions
	at       id.Version
	whole    bool
	// head is the host's. Unless the fences are current, recent has what has changed from since up to head, zeros included.
	recent      sessions
	since, head id.Version
}

type sessions struct {
	flat.Map[id.Host, packedSession]
}

func (s *sessions) set(entries []wire.Entry) {
	for _, e := range entries {
		*s.At(e.Host) = pack(e.Unfenced)
	}
}

// packedSession needs no padding beside a host's id. Every host has one for every other.
type packedSession [2]uint32

func pack(s id.Session) packedSession { return packedSession{uint32(s), uint32(s >> 32)} }

func (p packedSession) unpack() id.Session { return id.Session(p[0]) | id.Session(p[1])<<32 }

func noFences(head id.Version) fences { return fences{since: head, head: head} }

func (f *fences) current() bool { return f.whole && f.at == f.head }

func (f *fences) add(head id.Version, entries []wire.Entry) {
	if f.current() {
		f.unfenced.set(entries)
		f.at = head
	} else {
		f.recent.set(entries)
	}
	f.head = head
}

func (f *fences) skip(head id.Version) { f.recent, f.since, f.head = sessions{}, head, head }

// fill closes the gap, if there is one and recent continues the entries of all hosts as of a version.
func (f *fences) fill(at id.Version, all []wire.Entry) {
	if f.current() || at < f.since {
		return
	}
	f.unfenced = sessions{}
	f.unfenced.Reserve(len(all))
	f.unfenced.set(all)
	for host, session := range f.recent.All() {
		*f.unfenced.At(host) = *session
	}
	f.recent, f.at, f.whole = sessions{}, f.head, true
}

// has is false for a session newer than what is known: the witness cannot have acknowledged its fence, which is newer still.
func (f *fences) has(host id.Host, session id.Session) bool {
	unfenced := f.unfenced.Get(host).unpack()
	return (unfenced == 0 || session < unfenced) && session.Joined() <= f.at
}
