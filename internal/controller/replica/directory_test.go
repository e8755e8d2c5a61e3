package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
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
		{"is expected", &rollout.Host{Tunnel: at}, []wire.Entry{{Route: route, Routed: true, Unfenced: 1}}},
		{"joins", &rollout.Host{Tunnel: at, Latest: 9, Sessions: []rollout.Session{{ID: 9}}}, nil},
		{"is fenced", &rollout.Host{Tunnel: at, Latest: 9, Sessions: []rollout.Session{{ID: 9, FencedAt: 12}}}, []wire.Entry{{Route: route, Unfenced: 10}}},
		{"loses its lease", &rollout.Host{Tunnel: at, Latest: 9}, nil},
		{"returns", &rollout.Host{Tunnel: at, Latest: 20, Sessions: []rollout.Session{{ID: 20}}}, nil},
		{"reboots before its fence", &rollout.Host{Tunnel: at, Latest: 30, Sessions: []rollout.Session{{ID: 20, FencedAt: 30}, {ID: 30}}}, []wire.Entry{{Route: route, Unfenced: 30}}},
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

// Replicas apply the log in different runs, so a host's head may lie inside one. It must still hear of what was undone later in that run.
func TestAHostInTheMiddleOfARunHearsOfTheRest(t *testing.T) {
	home, away := policy.Endpoint{Addr: 11<<24 + 1, Port: 1}, policy.Endpoint{Addr: 11<<24 + 2, Port: 1}
	truth, log := state.New(), [][]byte(nil)
	var operator model.TokenID
	run := func(c apply.Command) model.Result {
		c.Actor = operator
		log = append(log, c.Encode())
		result := truth.Apply(&c)
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result
	}
	operator = run(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	host := run(apply.Command{EnrolHost: &apply.EnrolHost{Name: "roamer", Key: [32]byte{1}, Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}}).Host

	// held is the host's entry as another host has it at each head.
	held, first := map[id.Version]wire.Entry{}, truth.Ledger().Version()+1
	for i, at := range []policy.Endpoint{home, home, away, home} {
		join := &rollout.Join{Host: host, Token: id.Token(i + 1), After: truth.Ledger().Host(host).Latest, Lease: timing.Lease, Tunnel: at, Witness: at}
		joined := run(apply.Command{Rollout: &rollout.Command{Join: join}}).Version
		session, route := id.Session(joined), truth.Ledger().Host(host).Route()
		fenced := run(apply.Command{Rollout: &rollout.Command{Fences: []rollout.SessionRef{{Host: host, Session: session}}}}).Version
		held[joined], held[fenced] = wire.Entry{Route: route, Unfenced: session}, wire.Entry{Route: route, Unfenced: session + 1}
	}
	last := truth.Ledger().Version()

	for split := first; split < last; split++ {
		now := time.Unix(1e9, 0)
		r := New(now, Config{Self: 1})
		for _, commands := range [][][]byte{log[:split], log[split:]} {
			if _, err := r.Apply(now, commands); err != nil {
				t.Fatal(err)
			}
		}
		for head := first; head < last; head++ {
			news, err := wire.ParseEntries(r.newest.Load().directory.since(head))
			if err != nil {
				t.Fatal(err)
			}
			entry := held[head]
			for _, e := range news {
				entry.Unfenced = e.Unfenced
				if e.Routed {
					entry.Route = e.Route
				}
			}
			if entry.Route != held[last].Route {
				t.Errorf("after a run from version %d, a host at %d keeps a stale route", split, head)
			}
			if entry.Unfenced != held[last].Unfenced {
				t.Errorf("after a run from version %d, a witness at %d still vouches for a fenced session", split, head)
			}
		}
	}
}
