package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestSlowHostsOutlastASnapshotButNotTheirRemoval(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	late := func(delay time.Duration) *SlowHosts {
		return &SlowHosts{Hosts: []rollout.SlowHost{{Host: f.hostIDs[0], Delay: delay}}}
	}
	f.must(Command{SlowHosts: late(time.Second)})
	f.State = reload(t, f.State)
	f.change(createVMs("v", 4))
	equal(t, "VMs on the slow host", f.hosts.Get(f.hostIDs[0]).VMs, 0)
	equal(t, "a like delay is news", f.SlowHostsChange(late(1200*time.Millisecond)), false)
	equal(t, "twice the delay is news", f.SlowHostsChange(late(2*time.Second)), true)
	f.must(Command{RemoveHost: &HostCommand{Host: f.hostIDs[0]}})
	f.must(Command{SlowHosts: late(2 * time.Second)})
	equal(t, "slow hosts", len(f.SlowHosts()), 0)
}
