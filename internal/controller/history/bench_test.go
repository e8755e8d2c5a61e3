package history

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkABusyDay writes a day in which one tenant makes 100 changes a second to 1,000 groups,
// and 9,000 others as many again, each confirmed on its own. Then it asks about that tenant.
func BenchmarkABusyDay(b *testing.B) {
	const perSecond, changes = 200, 200 * 24 * 3600
	s := must(Open(b.TempDir(), Retention{}, nil))
	defer s.Close()
	r, cpu := rand.New(rand.NewPCG(1, 1)), cpuTime()
	at := func(i int) model.Time { return model.TimeOf(began) + model.Time(i*1000/perSecond) }
	for i := range changes {
		v, t := id.Version(2*i+1), id.Tenant(1+i%2*(1+r.IntN(9000)))
		rule := []model.NamedRule{{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: uint16(i), Hi: uint16(i), Peer: 1 << 30}, PeerName: "front-ends"}}
		s.Add(v+1, []model.Record{
			{
				Version: v, At: at(i), Tenant: t, Actor: model.TokenID(1<<40 + r.IntN(5)), ActorName: "deploy", ActorRole: model.RoleTenant, Waits: true,
				Groups: []model.GroupChange{{ID: id.Group(1<<30 + r.IntN(1000)), Name: "databases", Added: rule}},
			},
			{Version: v + 1, At: at(i) + 30, Tenant: t, Confirms: []id.Version{v}},
		})
		if i%2000 == 0 {
			s.Flush()
		}
	}
	must(0, s.Sync())
	_, size := s.Status()
	b.Logf("%d changes: %v of CPU and %d bytes each, in %d files", changes, (cpuTime()-cpu)/changes, size/changes, len(s.sealed)+1)

	group, token := Group(1, 1<<30+7), Token(1<<40+3)
	for name, q := range map[string]Query{
		"the newest page":       {Keys: []Key{Tenant(1)}, NewestFirst: true},
		"a page from noon":      {Keys: []Key{Tenant(1)}, Since: at(changes / 2)},
		"a page of a group":     {Keys: []Key{group}},
		"a group and a token":   {Keys: []Key{token, group}},
		"a token and no match":  {Keys: []Key{token, Tenant(1 << 20)}},
		"a quiet tenant's page": {Keys: []Key{Tenant(77)}},
	} {
		b.Run(name, func(b *testing.B) {
			for q.Through = id.Forever; b.Loop(); {
				v, n := must(s.View(b.Context(), 0)), 0
				must(0, v.Scan(b.Context(), q, func(r *model.Record) bool {
					n++
					return must(v.EnforcedAt(b.Context(), r)) != 0 && n < 1000
				}))
				v.Close()
			}
		})
	}
	b.Run("a group a day ago, with no whole list of its rules", func(b *testing.B) {
		v := must(s.View(b.Context(), 0))
		defer v.Close()
		for b.Loop() {
			must(0, v.Scan(b.Context(), Query{Keys: []Key{group}, Through: id.Forever}, func(*model.Record) bool { return true }))
		}
	})
}

// BenchmarkAFullFile looks in a file of the full size for a group that it lacks. A question about the past does that
// for up to 45 keys, in up to 1,024 files.
func BenchmarkAFullFile(b *testing.B) {
	s := must(Open(b.TempDir(), Retention{}, nil))
	defer s.Close()
	r := rand.New(rand.NewPCG(1, 1))
	for v := id.Version(1); len(s.sealedNow()) == 0; v++ {
		record := recordAt(v)
		record.Tenant, record.Groups = id.Tenant(1+r.IntN(2)*r.IntN(9000)), []model.GroupChange{{ID: id.Group(r.Uint32())}}
		s.Add(v, []model.Record{record})
		if v%2000 == 0 {
			s.Flush()
		}
	}
	v := must(s.View(b.Context(), 0))
	defer v.Close()
	for b.Loop() {
		must(0, v.Scan(b.Context(), Query{Keys: []Key{rulesOf(1, id.Group(r.Uint32()))}, Through: v.spans[0].Through}, func(*model.Record) bool { return true }))
	}
}
