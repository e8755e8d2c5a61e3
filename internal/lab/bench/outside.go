package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// announceOutside names the zones of the outside faults as the run begins, so that whoever causes those has time to prepare.
func (r *run) announceOutside(ctx context.Context, rng *rand.Rand) error {
	for n := range r.faults {
		f, nothing := &r.faults[n], &client.Status{}
		if f.Kind != workload.Outside || f.Target != workload.Zones {
			continue
		}
		if err := r.drawTargets(rng, f, cmp.Or(r.look(ctx, f, nothing), nothing)); err != nil {
			return fmt.Errorf("faults[%d]: %w", n, err)
		}
		r.say("fault %d is to hit %s: %s", n, r.zoneName(r.spec.HostZone(f.hosts[0])), f.describeTargets())
	}
	return nil
}

// markOutside only notes the time. Every host that the fault does not name must keep its lease and its packets.
func (r *run) markOutside(n int, begins bool) {
	f, now := &r.faults[n], fleet.Now()
	if begins {
		f.beginning, f.begun = now, now
		r.say("fault %d begins: someone else's", n)
	} else {
		f.undoing, f.undone = now, now
		r.say("fault %d ends", n)
	}
	if len(f.hosts) > 0 {
		r.aimProbes(f)
	}
}

// ownKeepers leaves out those whose controllers an outside fault names. They may end with their machines.
func (r *run) ownKeepers() (keepers []*fleet.Remote) {
	for i, k := range r.keepers {
		if !slices.ContainsFunc(r.faults, func(f injected) bool { return f.Kind == workload.Outside && slices.Contains(f.controllers, i) }) {
			keepers = append(keepers, k)
		}
	}
	return keepers
}
