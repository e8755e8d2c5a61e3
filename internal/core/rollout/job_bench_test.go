package rollout

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// BenchmarkConfirmJob is the leader's cost to confirm a create of a job that has brought its tenant to 12,000 hosts. A third of them still load it.
func BenchmarkConfirmJob(b *testing.B) {
	const hosts, tenant = 12_000, 7
	l, now := NewLedger(), time.Unix(1e9, 0)
	for host := range id.Host(hosts) {
		l.Next()
		l.AddHost(host+1, "")
		l.Apply(&Command{Join: &Join{Host: host + 1, Token: 1, Lease: timing.Lease}})
	}
	for host := range id.Host(hosts) {
		l.Next()
		l.Change(tenant, []policy.Op{{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(host + 1), Addr: policy.Addr(host + 1), Host: host + 1}}})
	}
	t := NewTracker(now, l.Freeze())
	for s := range slot(hosts) {
		ack := wire.Ack{Token: 1, Head: l.Version(), Leased: true}
		if s%3 == 0 {
			ack.Loading = []id.Tenant{tenant}
		}
		t.Hear(now, s, &ack)
	}
	for b.Loop() {
		var p Planner
		if list := p.Advances(now, t); list[len(list)-1].Opened != l.Version() {
			b.Fatalf("the advances are %+v", list)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/hosts, "ns/create")
}
