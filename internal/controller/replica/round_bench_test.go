package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// region is one replica with a large fleet, whose hosts answer at once. It times each of the replica's owners.
type region struct {
	*sole
	tenants  []id.Tenant
	changes  []int // by tenant
	channels map[id.Host]wire.Channel
	out      Outbox

	updates                int
	inLane, inSeal, inStep time.Duration
}

func newRegion(b *testing.B, racks int) *region {
	r := &region{sole: rackedIn(b, Config{}, racks, 40), channels: map[id.Host]wire.Channel{}}
	hosts, random, operator := r.up, rand.New(rand.NewPCG(1, 1)), r.operator()
	r.apply(&apply.Command{Actor: operator, AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 12}}})
	r.run(timing.Retry)
	for rank := range hosts {
		create := &apply.CreateTenant{Name: fmt.Sprint("tenant-", rank), Quotas: &model.Quotas{
			VMs: 100_000, CPUs: 1 << 20, MemoryMiB: 1 << 30, Groups: 10, Rules: 1000, RulesPerGroup: 10, GroupsPerVM: 2, MembersPerGroup: 100_000,
		}}
		tenant := r.apply(&apply.Command{Actor: operator, CreateTenant: create}).Tenant
		r.tenants, r.changes = append(r.tenants, tenant), append(r.changes, 0)
		edits := []statechange.Edit{{CreateGroup: &statechange.CreateGroup{Name: "web"}}}
		for i, vms := 0, max(5, len(hosts)/(rank+1)); i < vms; i++ {
			vm := &statechange.CreateVM{Host: hosts[random.IntN(len(hosts))]}
			if rank == 0 {
				vm.Host = hosts[i]
			}
			if i < 50 {
				vm.Groups = []model.GroupRef{{Name: "web"}}
			}
			edits = append(edits, statechange.Edit{CreateVM: vm})
			if len(edits) == 500 || i == vms-1 {
				r.apply(&apply.Command{Actor: operator, Change: &statechange.Change{Tenant: tenant, Edits: edits}})
				edits = nil
			}
		}
	}
	for _, host := range hosts {
		r.channels[host] = new(wire.Sender).Channel(host, r.newest.Load().hosts.Get(host).linkKey)
	}
	r.run(timing.Retry)
	return r
}

// change replaces the one rule of a group.
func (r *region) change(operator model.TokenID, rank int, group string) []byte {
	r.changes[rank]++
	port := uint16(1 + r.changes[rank]%1000)
	set := &statechange.SetRules{Group: model.GroupRef{Name: group}, Rules: []model.RuleSpec{{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}}}}
	return (&apply.Command{Actor: operator, Change: &statechange.Change{Tenant: r.tenants[rank], Edits: []statechange.Edit{{SetRules: set}}}}).Encode()
}

func timed(sum *time.Duration, work func()) {
	began := time.Now()
	work()
	*sum += time.Since(began)
}

func (r *region) sealAck(b []byte, host id.Host, q *wire.Request) []byte {
	channel, l := r.channels[host], r.lanes[0]
	return channel.Seal(b, &wire.Ack{Token: 77, Head: l.edition.version, Stamp: stamp(l.rounds.clock(r.now)), Leased: true, Request: q})
}

// settle runs the lane until every update is acknowledged, and then a step.
func (r *region) settle() {
	var gathered, ack []byte
	for busy := true; busy; {
		timed(&r.inLane, func() { r.lanes[0].Turn(r.now, &r.out) })
		timed(&r.inSeal, func() { r.out.Seal() })
		busy, r.updates = len(r.out.parcels) > 0, r.updates+len(r.out.parcels)
		gathered = wire.BeginGathered(gathered[:0], r.up[0])
		for i := range r.out.parcels {
			ack = r.sealAck(ack[:0], r.up[r.out.parcels[i].to.addr.Addr-11<<24], nil)
			gathered = wire.AppendGathered(gathered, ack)
		}
		timed(&r.inLane, func() { r.Receive(Datagram{Data: gathered}) })
	}
	var effects Effects
	timed(&r.inStep, func() { effects = r.step() })
	timed(&r.inStep, func() { r.renew() })
	if effects.Lead != nil {
		r.apply(effects.Lead)
	}
}

// BenchmarkRound is 25 ms of 20,000 hosts under 10,000 changes a second, one of which concerns them all. It makes no system call.
func BenchmarkRound(b *testing.B) {
	r, random := newRegion(b, 500), rand.New(rand.NewPCG(2, 2))
	operator, asker := r.operator(), 0
	for b.Loop() {
		r.now = r.now.Add(timing.Beat)
		for range 10 {
			run := [][]byte{r.change(operator, 0, model.DefaultGroupName)}
			for range 24 {
				run = append(run, r.change(operator, int(math.Pow(float64(len(r.tenants)), random.Float64()))-1, "web"))
			}
			if _, err := r.Apply(r.now, run); err != nil {
				b.Fatal(err)
			}
		}
		for range len(r.up) / int(timing.Renew/timing.Beat) {
			asker = (asker + 7919) % len(r.up)
			h := r.state.Ledger().Host(r.up[asker])
			q := &wire.Request{ID: wire.RequestID{At: r.now.UnixNano()}, Session: h.Latest, Addr: h.Tunnel}
			r.Receive(Datagram{Addr: h.Tunnel, Data: r.sealAck(nil, h.ID, q)})
		}
		r.lanes[0].rounds.restedAt = 0 // this one lane stands for several
		r.settle()
	}
	perUpdate := func(d time.Duration) float64 { return float64(d.Nanoseconds()) / float64(r.updates) }
	b.ReportMetric(float64(r.updates)/float64(b.N), "updates/op")
	b.ReportMetric(perUpdate(r.inLane), "turn-ns/update")
	b.ReportMetric(perUpdate(r.inSeal), "seal-ns/update")
	b.ReportMetric(perUpdate(r.inStep), "step-ns/update")
}
