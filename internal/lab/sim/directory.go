package sim

import (
	"maps"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A wrong entry shows in a packet or a lease only after several more faults. So each host's directory is compared with the log's at once.

// directory is what every host must know of the others at one version.
type directory struct {
	epoch    id.Epoch
	routes   routes
	sessions map[id.Host]id.Session
}

// routes leaves out the hosts that have no address.
type routes map[id.Host]policy.Route

func (rs routes) set(r policy.Route) {
	if r.Tunnel == (policy.Endpoint{}) {
		delete(rs, r.Host)
	} else {
		rs[r.Host] = r
	}
}

// recordDirectory follows each command.
func (t *truth) recordDirectory() {
	ledger := t.Ledger()
	d := directory{ledger.Epoch(), routes{}, map[id.Host]id.Session{}}
	for h := range ledger.Hosts() {
		d.routes.set(h.Route())
		if live := h.Live(); live != nil {
			d.sessions[h.ID] = live.ID
		}
	}
	t.directories = append(t.directories[:ledger.Version()-1], d)
}

// directoryAt returns nil for a version that a restore has undone.
func (t *truth) directoryAt(epoch id.Epoch, v id.Version) *directory {
	if v == 0 || int(v) > len(t.directories) || t.directories[v-1].epoch != epoch {
		return nil
	}
	return &t.directories[v-1]
}

// checkRoutes follows an update that the filter has taken.
func (m *machine) checkRoutes(u *policy.Update) {
	if u.Reset || u.AllRoutes {
		m.routes = routes{}
	}
	for _, r := range u.Routes {
		m.routes.set(r)
	}
	if d := m.w.truth.directoryAt(u.Epoch, u.To); d != nil && !maps.Equal(m.routes, d.routes) {
		m.w.reportOnce(TrueDirectory, "%s has the routes %v at version %d, and the log has %v", m.name, m.routes, u.To, d.routes)
	}
}

func (w *world) seatedWithoutFences(h *host) bool {
	if h.agent == nil || h.agent.core == nil || !w.truth.Ledger().Seated(h.id) {
		return false
	}
	status := h.agent.core.Status()
	return status.Fences < status.Head
}
