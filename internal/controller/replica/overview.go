package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// hostsPerLook is how many hosts Overview reads while Step waits. That takes tens of microseconds.
const hostsPerLook = 256

// Overview reports on the whole fleet. It reads the tracker a little at a time, so its parts may be some commands apart.
func (r *Replica) Overview(now time.Time) (o rollout.Overview) {
	var first *rollout.Tracker
	var slots int32
	r.track(func() { first, slots, o = r.tracker, int32(len(r.hosts)), r.tracker.Rollouts(now) })
	for i := range o.Rollouts {
		o.Rollouts[i].Progress = r.Progress(now, o.Rollouts[i].Tenant, o.Rollouts[i].Version)
	}
	o.Hosts = make([]rollout.HostStatus, 0, slots)
	for from, replaced := int32(0), false; from < slots; from += hostsPerLook {
		r.track(func() {
			replaced = r.tracker != first
			o.Hosts = r.tracker.AppendHosts(o.Hosts, now, from, from+hostsPerLook)
		})
		if replaced { // a snapshot has been loaded, and has given the hosts other slots
			return r.Overview(now)
		}
	}
	slices.SortFunc(o.Hosts, func(a, b rollout.HostStatus) int { return cmp.Compare(a.Host, b.Host) })
	return o
}
