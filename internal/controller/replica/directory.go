package replica

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Every host knows every other's route and session. Whatever an entry costs is therefore paid for each pair of hosts,
// so hosts are told only what has changed, and all that start afresh share one encoding of the rest.

// entries has the entry of each host that has a route or a session.
type entries struct{ flat.Map[id.Host, wire.Entry] }

func entriesOfHosts(l *rollout.Ledger) (all entries) {
	all.Reserve(l.Slots())
	for h := range l.Hosts() {
		all.update(h.ID, h)
	}
	return all
}

// update takes a host, which is nil if it was removed. It returns what other hosts must be told, if anything.
func (all *entries) update(host id.Host, h *rollout.Host) (news wire.Entry, changed bool) {
	blank := wire.Entry{Route: policy.Route{Host: host}, Routed: true}
	was, is := blank, blank
	if known := all.Find(host); known != nil {
		was = *known
	}
	if h != nil {
		is.Route = h.Route()
		if h.Live() != nil {
			is.Session = h.Live().ID
		}
	}
	if is == blank {
		all.Remove(host)
	} else {
		*all.At(host) = is
	}
	return wire.Entry{Route: is.Route, Routed: is.Route != was.Route, Session: is.Session}, is != was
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
		for _, entry := range all.All() {
			d.bytes = wire.AppendEntry(d.bytes, *entry)
		}
	}
	return d.bytes, e.directory.since(d.version)
}
