package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A host that is behind with one tenant's large change goes on applying the others', and says how far it has got with those.
// That passes their barriers, and nothing else: the host's lease, and its fence, go by the head that all its tenants have reached.

// hearAhead keeps the newest such word whole, and reports whether this was it. Package model shows why two cannot be merged.
func (v *View) hearAhead(a *wire.Ahead) bool {
	news := a.Head > v.ahead.Head || a.Head == v.ahead.Head && a.Head != 0 && len(a.Except) < len(v.ahead.Except)
	if news {
		v.ahead = wire.Ahead{Head: a.Head, Except: slices.Clone(a.Except)}
	}
	return news
}

// passes reports whether no session of a host holds the barrier of a tenant's version.
func (t *Tracker) passes(s slot, tenant id.Tenant, version id.Version) bool {
	return t.reached[s] >= version || t.ahead[s] >= version && t.isAhead(s, tenant, version)
}

func (t *Tracker) isAhead(s slot, tenant id.Tenant, version id.Version) bool {
	views := t.Sessions(s)
	for i := range views {
		if views[i].reached() < version && !views[i].ahead.Covers(tenant, version) {
			return false
		}
	}
	return true
}
