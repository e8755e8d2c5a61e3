package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestSlowHostsOutlastASnapshotButNotTheirRemoval(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	late := func(delay time.Duration) *model.SlowHosts {
		return &model.SlowHosts{Hosts: []rollout.SlowHost{{Host: f.hostIDs[0], Delay: delay}}}
	}
	f.must(apply.Command{SlowHosts: late(time.Second)})
	f.Live = reload(t, f.Live)
	f.change(createVMs("v", 4))
	equal(t, "VMs on the slow host", f.HostEntry(f.hostIDs[0]).VMs, 0)
	equal(t, "a like delay is news", f.SlowHostsChange(late(1200*time.Millisecond)), false)
	equal(t, "twice the delay is news", f.SlowHostsChange(late(2*time.Second)), true)
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[0]}})
	f.must(apply.Command{SlowHosts: late(2 * time.Second)})
	equal(t, "slow hosts", len(f.SlowHosts()), 0)
}
