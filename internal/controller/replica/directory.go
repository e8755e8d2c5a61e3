package replica

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Every host knows every other's route, and usually its fences. Whatever an entry costs is therefore paid for each pair of hosts,
// so hosts are told only what has changed, and all that start afresh share one encoding of the rest.

// entries has the entry of each host that has a route or a session.
type entries struct{ flat.Map[id.Host, entry] }

type entry struct {
	wire.Entry
	live bool // Unfenced is a session, and not only a bound
}

func entriesOfHosts(l *rollout.Ledger) (all entries) {
	all.Reserve(l.Slots())
	for h := range l.Hosts() {
		all.update(h.ID, h)
	}
	return all
}

type datedEntry struct {
	wire.Entry
	version id.Version
}

// appendNews adds what hosts must be told of the ledger's last command.
//
// It must follow each command, and not each run of them. Replicas apply the log in different runs, so a host
// may have heard from another replica of a session or a route that comes and goes within one of this replica's.
func (all *entries) appendNews(to []datedEntry, l *rollout.Ledger) []datedEntry {
	for _, h := range l.Events().Hosts {
		if news, changed := all.update(h, l.Host(h)); changed {
			to = append(to, datedEntry{news, l.Version()})
		}
	}
	return to
}

// update takes a host, which is nil if it was removed. It returns what other hosts must be told, if anything.
func (all *entries) update(host id.Host, h *rollout.Host) (news wire.Entry, changed bool) {
	blank := entry{Entry: wire.Entry{Route: policy.Route{Host: host}, Routed: true}}
	was, is := blank, blank
	if known := all.Find(host); known != nil {
		was = *known
	}
	switch {
	case h == nil:
	case h.Live() != nil:
		is.Route, is.Unfenced, is.live = h.Route(), h.Live().ID, true
	case h.Route() != blank.Route:
		is.Route, is.Unfenced = h.Route(), h.Latest+1
	}
	if is == blank {
		all.Remove(host)
	} else {
		*all.At(host) = is
	}
	news = is.Entry
	news.Routed = is.Route != was.Route
	// While a listed host has no session, none of it can end.
	return news, news.Routed || is != was && (was.live || was == blank)
}

// directoryLog has the recent entries.
type directoryLog struct {
	changeLog
	// routes has those of them that change a route.
	routes changeLog
}

func newDirectoryLog(base id.Version) directoryLog {
	return directoryLog{changeLog{base: base}, changeLog{base: base}}
}

// fencesShare says what part of the largest update may be fences that its host does not need. That part holds about a rack's.
const fencesShare = 4 * packetsPerUpdate

// addEntries gives an update the entries since its From. A few fences go to every host, so that any can take a seat with no pull.
// A zone's would leave no room for changes, so they go only to the witnesses, and to a host that has yet to reach its join: its seat may have been off.
func (s *standing) addEntries(u *wire.Update, h *hostCopy, maxUpdate int) {
	d := &s.directory
	u.Directory, u.SkipsFences = d.since(u.From), false
	if len(u.Directory) == 0 || u.From < d.routes.base {
		return
	}
	routes := d.routes.since(u.From)
	if len(u.Directory)-len(routes) <= maxUpdate/fencesShare {
		return
	}
	joined := h.Token == u.Token && h.Latest.Joined() <= u.From
	if joined && !s.state.Ledger().Seated(h.ID) {
		u.Directory, u.SkipsFences = routes, true
	}
}

// wholeDirectory is the entries of all hosts as of a version, in the order in which a host's tables keep them.
type wholeDirectory struct {
	mu      sync.Mutex
	epoch   id.Epoch
	version id.Version
	bytes   []byte
}

// asOf returns an encoding that an edition's log of entries continues, and what that log adds.
func (d *wholeDirectory) asOf(e *edition) (whole, since []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	continued := d.epoch == e.epoch && e.directory.base <= d.version && d.version <= e.version
	if !continued || len(e.directory.since(d.version)) > len(d.bytes)/8 {
		all := entriesOfHosts(e.state.Ledger())
		d.epoch, d.version, d.bytes = e.epoch, e.version, nil
		for _, listed := range all.All() {
			d.bytes = wire.AppendEntry(d.bytes, listed.Entry)
		}
	}
	return d.bytes, e.directory.since(d.version)
}
