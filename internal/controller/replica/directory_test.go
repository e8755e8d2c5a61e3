package replica

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestHostsAreToldOnlyWhatHasChangedOfAnother(t *testing.T) {
	const host = 7
	at := policy.Endpoint{Addr: 1, Port: 2}
	route := policy.Route{Host: host, Tunnel: at}
	var all entries
	for _, step := range []struct {
		name string
		is   *rollout.Host
		want []wire.Entry
	}{
		{"is enrolled", &rollout.Host{}, nil},
		// No VM may reach that address from now on, so a host that starts afresh must be told of it too.
		{"is expected", &rollout.Host{Tunnel: at}, []wire.Entry{{Route: route, Routed: true}}},
		{"joins", &rollout.Host{Tunnel: at, Sessions: []rollout.Session{{ID: 9}}}, []wire.Entry{{Route: route, Session: 9}}},
		{"is fenced", &rollout.Host{Tunnel: at, Sessions: []rollout.Session{{ID: 9, FencedAt: 10}}}, []wire.Entry{{Route: route}}},
		{"loses its lease", &rollout.Host{Tunnel: at}, nil},
		{"is removed", nil, []wire.Entry{{Route: policy.Route{Host: host}, Routed: true}}},
	} {
		if step.is != nil {
			step.is.ID = id.Host(host)
		}
		var got []wire.Entry
		if news, changed := all.update(host, step.is); changed {
			got = append(got, news)
		}
		if listed := step.is != nil && step.is.Tunnel == at; !slices.Equal(got, step.want) || listed != (all.Len() == 1) {
			t.Errorf("when a host %s, others are told %+v, and %d are listed", step.name, got, all.Len())
		}
	}
}
