package workload

import (
	"math/rand/v2"
	"time"
)

// Read is a request for one of a tenant's VMs or groups, or for the first page of either.
type Read struct {
	Due         time.Duration // since the start of the first phase
	Phase       int
	Tenant      TenantIx
	List, OfVMs bool
	// One of these is set, unless it is a list.
	VM    VMIx
	Group GroupIx
}

// Reader draws the reads of all phases, in order. It shares its generator's World.
type Reader struct {
	*Generator
	times, objects *rand.Rand
	phase          int
	start          time.Duration // of that phase
	at             float64       // seconds into it
}

// NewReader returns the reader of g's workload.
func NewReader(g *Generator) *Reader {
	times := g.Spec.Rand(readStream)
	return &Reader{Generator: g, times: times, objects: rand.New(rand.NewPCG(times.Uint64(), 0))}
}

// Next reports false after the last read.
func (r *Reader) Next() (Read, bool) {
	for ; r.phase < len(r.Spec.Phases); r.phase++ {
		p := &r.Spec.Phases[r.phase]
		r.at += r.times.ExpFloat64() / p.ReadsPerS
		if r.at < p.Seconds {
			return r.draw(p), true
		}
		r.start, r.at = r.start+Seconds(p.Seconds), 0
	}
	return Read{}, false
}

func (r *Reader) draw(p *Phase) Read {
	draws := &r.phases[r.phase]
	read := Read{
		Due: r.start + Seconds(r.at), Phase: r.phase, Tenant: draws.ranked[draws.rank.draw(r.times)],
		List: r.times.Float64() < p.ListShare, OfVMs: r.times.IntN(2) == 0, VM: None, Group: None,
	}
	switch tenant := &r.Tenants[read.Tenant]; {
	case read.List:
	case read.OfVMs && len(tenant.VMs) > 0:
		read.VM = pick(r.objects, tenant.VMs)
	default:
		read.OfVMs, read.Group = false, pick(r.objects, tenant.Groups)
	}
	return read
}
