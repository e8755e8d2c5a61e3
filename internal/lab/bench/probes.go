package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// probeTick is how often workers are sent orders. It bounds how soon after a
// confirmation a probe can leave, and each tick costs a message to each worker.
const probeTick = 5 * time.Millisecond

func (r *run) sendProbes(ctx context.Context) error {
	orders := make([][]fleet.Order, len(r.workers))
	var tag record.Tag
	for at := probeTick; at <= r.spec.Length() && r.until(ctx, at); at += probeTick {
		due := record.Tag(at.Seconds() * r.spec.ProbesPerS)
		for tries := 4 * (due - tag); tag < due && tries > 0; tries-- {
			if o, ok := r.nextOrder(); ok {
				tag++
				o.Tag = tag
				w := r.workerOf(workload.HostIx(o.Host - 1))
				orders[w] = append(orders[w], o)
			}
		}
		tag = due
		for w, worker := range r.workers {
			if len(orders[w]) > 0 {
				worker.Send(orders[w])
				orders[w] = orders[w][:0]
			}
		}
	}
	return nil
}

func (r *run) nextOrder() (o fleet.Order, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nextCall != nil {
		o, r.nextCall = *r.nextCall, nil
		return o, true
	}
	if r.spec.Tenants.Named > 0 && r.KernelHosts == 0 && rand.Float64() < lookupShare {
		return r.lookupOrder()
	}
	if len(r.spec.Tenants.Listed) > 0 && r.KernelHosts == 0 && rand.Float64() < callerShare {
		return r.callerOrder()
	}
	p := r.prober.Next()
	o.Send = record.Send{
		From: vmNumber(p.From), To: vmNumber(p.To), Host: hostNumber(r.world.VMs[p.From].Host), Dst: record.Addr(r.world.VMs[p.To].Addr),
		SrcPort: p.FromPort, DstPort: p.ToPort, Proto: record.Proto(p.Proto),
	}
	switch p.Step {
	case workload.Open:
		o.Role, o.TCPFlags = record.Opens, packet.SYN
	case workload.Accept:
		o.Role, o.TCPFlags = record.Accepts, packet.SYN|packet.ACK
	case workload.Back:
		o.Role, o.TCPFlags = record.Replies, packet.ACK
	case workload.Forward:
		o.Role, o.TCPFlags = record.Opens, packet.ACK
		if p.Proto == workload.TCP {
			o.Role = record.Continues
		}
	}
	// With ranges, VMs of two tenants may have one address. A packet to that is its sender's own, and not the other's.
	return o, p.From != p.To && (r.spec.Tenants.Ranged == 0 || r.world.VMs[p.From].Addr != r.world.VMs[p.To].Addr)
}
