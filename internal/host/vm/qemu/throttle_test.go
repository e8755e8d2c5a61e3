package qemu

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/cli/local"
)

// isThrottled waits until a guest has so many disks, which share one limit of operations.
func (g clusterGuest) isThrottled(on *local.Host, disks, iops int) {
	g.t.Helper()
	type throttle struct {
		Group string
		IOPS  int
	}
	type device struct{ Inserted throttle }
	eventually(g.t, func() (bool, any) {
		var got []device
		err := g.guestOn(on).execute(g.t.Context(), monitorTimeout, "query-block", object{}, &got)
		return slices.Equal(got, slices.Repeat([]device{{throttle{throttleGroup, iops}}}, disks)), fmt.Sprint(got, err)
	})
}

func TestLimitsFollowAGuest(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create acme")
	g := c.create("acme", "busy", "host-1", `
now() { cut -d' ' -f1 /proc/uptime | tr -d .; }
while sleep 0.2; do
	began=$(now); dd if=/dev/vda of=/dev/null bs=4096 count=100 iflag=direct 2>/dev/null && echo "read in $(($(now) - began))0 ms"
done`)
	isSlow := func() {
		t.Helper()
		if all := g.awaitMore(`read in (\d+) ms`, 2); all[len(all)-1] < 800 {
			t.Errorf("100 reads at 100 a second took %v ms", all)
		}
	}
	g.isThrottled(c.Hosts[0], 2, g.show().Limits.DiskIOPS)
	g.await("read in")
	g.do("limit --disk-iops 100")
	g.isThrottled(c.Hosts[0], 2, 100)
	isSlow()

	c.run("", "-t acme vm move busy host-2")
	g.isThrottled(c.Hosts[1], 2, 100)
	isSlow()

	c.run("", "default-limits set --disk-iops 5000")
	g.do("limit --disk-iops default")
	g.isThrottled(c.Hosts[1], 2, 5000)
	g.do("rescue --image tiny --force")
	g.isThrottled(c.Hosts[1], 3, 5000)
}
