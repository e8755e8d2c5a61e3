package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// office is a private network, which the operator opens and closes under faults.
var office = policy.Prefix{Addr: 192<<24 | 168<<16 | 7<<8, Bits: 24}

// drawOutside gives an address beyond the pools.
func (w *world) drawOutside() policy.Addr {
	if w.ranges != nil && w.chance(0.4) {
		return w.drawContested()
	}
	if len(w.rec.Networks) > 0 && w.chance(0.3) {
		return office.Addr + 1
	}
	if w.lists != nil {
		return outside + policy.Addr(w.rng.IntN(callers))
	}
	return outside
}

func (w *world) decideNetwork(p policy.Prefix, open bool) {
	w.submit(apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: p, Open: open}}, func(r model.Result) {
		w.tracef("v%d makes %s open: %t", r.Version, p, open)
		w.rec.Networks = append(w.rec.Networks, record.NetworkChange{
			Network: record.Prefix{Addr: record.Addr(p.Addr), Bits: p.Bits}, Open: open, Version: record.Version(r.Version), Sent: w.now, Confirmed: record.Forever,
		})
	})
}

// playOperator opens and closes the office in turn, until the faults end. It first takes away two safeguards that
// would hide a fault in the barriers: the closure of a pool's block before hosts know the pool, and a floating address's rest.
func (w *world) playOperator() {
	w.decideNetwork(policy.PrivateBlocks[0], true)
	w.submit(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}}, func(model.Result) {})
	open := false
	w.every(func() time.Duration { return w.between(time.Second, 15*time.Second) }, func() bool {
		if !w.healing {
			open = !open
			w.decideNetwork(office, open)
		}
		return !w.healing
	})
}

// confirmNetworks follows each command of the log.
func (w *world) confirmNetworks() {
	for i := range w.rec.Networks {
		if c := &w.rec.Networks[i]; c.Confirmed == record.Forever && w.truth.Enforced(id.Fleet, id.Version(c.Version)) {
			c.Confirmed = w.now
			for _, t := range w.tenants {
				w.burst(t.id)
			}
		}
	}
}
