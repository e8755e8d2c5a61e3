package state

import "testing"

func TestAMaintenanceOutlastsASave(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.must(Command{DrainHost: &DrainHost{Host: f.hostIDs[0], Maintenance: true}})
	equal(t, "in maintenance", reload(t, f.State).hosts.Get(f.hostIDs[0]).Maintenance, true)
}
