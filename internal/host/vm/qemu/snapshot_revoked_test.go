package qemu

import (
	"os"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
)

func TestSnapshotsAreOutOfARevokedHostsReach(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	c.run("", "-t red vm create db --host host-1 --image tiny --memory 192")
	c.run("", "-t red vm stop db --force")
	bucket, _ := c.useBucket(repositorytest.NewBucket(t).Location)
	bucket.shut.Store(true)
	c.snapshot("create db first --no-wait")
	const atOnce = 6
	eventually(t, func() (bool, any) { return bucket.writes.Load() == atOnce, bucket.writes.Load() })
	c.run("", "host revoke host-1")
	bucket.shut.Store(false)
	eventually(t, func() (bool, any) {
		log, _ := os.ReadFile(c.Hosts[0].LogPath())
		return strings.Contains(string(log), "cannot be written: the host has been revoked"), bucket.writes.Load()
	})
	if n := bucket.writes.Load(); n != atOnce {
		t.Errorf("the revoked host has sent %d more objects", n-atOnce)
	}
}
