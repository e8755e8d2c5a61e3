package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAMaintenanceOutlastsASave(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: f.hostIDs[0], Maintenance: true}})
	equal(t, "in maintenance", reload(t, f.Live).HostEntry(f.hostIDs[0]).Maintenance, true)
}

// removeSweeper removes, while it has its lease, the host that marked the repository and is to sweep the snapshot a.
func (f *fixture) removeSweeper() (other id.Host) {
	f.takeSnapshot("a")
	f.takeSnapshot("b")
	f.change(deleteVM("db"))
	f.clear(f.tenant)
	f.must(f.deletion("a"))
	equal(f.t, "the sweeper and the marker", [2]id.Host{f.shot("a").Host, f.Repository().Marker}, [2]id.Host{f.hostIDs[0], f.hostIDs[0]})
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[0]}})
	return f.hostIDs[1]
}

func TestARemovedHostsSweepGoesToAnother(t *testing.T) {
	f := snapshotFixture(t)
	other := f.removeSweeper()
	equal(t, "the sweeper", f.shot("a").Host, other)
	equal(t, "the marker", f.Repository().Marker, 0)
}

func TestARemovedHostLeavesTheMarkToAnother(t *testing.T) {
	f := guestFixture(t)
	other := f.addGuestHost(1000)
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.Repository().Marker}})
	equal(t, "the marker", f.Repository().Marker, other)
}

func TestTheRevocationOfARemovedHostEnds(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	revoked := f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: f.hostIDs[0]}}).Version
	records := f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[0]}}).Records
	equal(t, "the trail is told", slices.ContainsFunc(records, func(r model.Record) bool { return r.Completes == revoked }), true)
	equal(t, "operations left", lenOf(f.View, "operations.all"), 0)
}
