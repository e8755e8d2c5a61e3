package qemu

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// QEMU lifts the throttle while it drains a device, which it does whenever the guest resets that.
func TestKnownAGuestThatResetsItsDiskPassesItsLimit(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create acme")
	g := c.create("acme", "busy", "host-1", `
echo reading
while read waiting _ </sys/block/vda/inflight; [ $waiting -lt 60 ]; do
	dd if=/dev/vda of=/dev/null bs=4096 count=1 iflag=direct 2>/dev/null &
	sleep 0.02
done
reboot -nf`)
	g.await("reading")
	g.do("limit --disk-iops 1")
	g.isThrottled(c.Hosts[0], 2, 1)
	began, before := time.Now(), g.reads(c.Hosts[0])
	eventually(t, func() (bool, any) {
		console := g.await("")
		return strings.Count(console, "SeaBIOS") > 1, console
	})
	done, seconds := g.reads(c.Hosts[0])-before, int(time.Since(began).Seconds())+1
	t.Logf("%d reads in under %d s, at a limit of one a second", done, seconds)
	// On a busy machine the guest can be done before the first count.
	known.Race(t, done > seconds+10)
}

// It also drains the device as a snapshot begins and ends. A slow machine only allows the guest more.
func TestOneSnapshotAfterAnotherKeepsAGuestToItsDiskLimit(t *testing.T) {
	c := startHosts(t, 1)
	c.run("", "tenant create red")
	c.run("", "snapshot-repository set "+t.TempDir())
	g := c.create("red", "busy", "host-1", `
echo reading
while read waiting _ </sys/block/vda/inflight; [ $waiting -lt 25 ]; do
	dd if=/dev/vda of=/dev/null bs=4096 count=1 iflag=direct 2>/dev/null &
	sleep 0.02
done
echo queued`)
	g.await("reading")
	g.do("limit --disk-iops 1")
	g.isThrottled(c.Hosts[0], 2, 1)
	g.await("queued")
	began, before := time.Now(), g.reads(c.Hosts[0])
	c.snapshot("create busy first")
	done := g.reads(c.Hosts[0]) - before
	c.snapshot("create busy second")
	if seconds := int(time.Since(began).Seconds()) + 1; done > seconds+5 {
		t.Errorf("%d reads in under %d s, at a limit of one a second", done, seconds)
	}
}

// reads counts those that QEMU has served.
func (g clusterGuest) reads(on *local.Host) (n int) {
	var devices []struct {
		Stats struct {
			Reads int `json:"rd_operations"`
		}
	}
	eventually(g.t, func() (bool, any) {
		err := g.guestOn(on).execute(g.t.Context(), monitorTimeout, "query-blockstats", object{}, &devices)
		return err == nil, err
	})
	for _, d := range devices {
		n += d.Stats.Reads
	}
	return n
}
