package qemu

import (
	"regexp"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func TestAnOwnerGetsBackTheDiskThatALayerReplaced(t *testing.T) {
	c := startHosts(t, 1)
	c.run("", "tenant create red")
	db := c.createKeeper("red", "db")
	db.hasItsData()
	db.do("stop")
	layer := diskfiletest.Shell(t, t.TempDir(), "qemu-img create -q -f qcow2 layer 8M; qemu-io -c 'write -q 0 512' layer; cat layer")
	c.run(layer, "-t red disk import db -")
	disks := c.run("", "-t red disk list")
	old := regexp.MustCompile(`(d-\w+) +kept,replaced`).FindStringSubmatch(disks)
	if old == nil {
		t.Fatalf("the old disk is not kept:\n%s", disks)
	}
	c.run("", "-t red disk import db --kept "+old[1])
	c.run("", "disk delete "+old[1])
	db.do("start")
	db.hasItsData()
	c.holdsDisks(c.Hosts[0], 1)
}
