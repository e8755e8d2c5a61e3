package consensus

import (
	"errors"
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestALoneVoterDoesNotStartOnAnOldDisk(t *testing.T) {
	t.Parallel()
	c := stoppedSingle(t, 3)
	rollBack := c.copyDisk(1)
	c.start(1).write(1, 1)
	c.crash(1)
	putBack := c.copyDisk(1)
	for _, spoil := range []func(){rollBack, func() { check(t, os.RemoveAll(c.replicas[1].cfg.Dir)) }} {
		spoil()
		if err := c.open(1); !errors.Is(err, core.ErrOldDisk) {
			t.Fatalf("it starts with %v", err)
		}
	}
	putBack()
	c.start(1).verify(1)
}

func TestVotersElectNoOneWhileEveryDiskIsOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.write(c.settle(1, 2, 3), 2)
	c.crash(1, 2, 3)
	rollBacks := []func(){c.copyDisk(1), c.copyDisk(2), c.copyDisk(3)}
	c.start(1, 2, 3).write(c.settle(1, 2, 3), 2)
	c.verify(1, 2, 3)
	c.crash(1, 2, 3)
	putBack := c.copyDisk(3)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	c.start(1, 2, 3).refuseRead(1)
	c.crash(3)
	putBack()
	c.start(3).verify(1, 2, 3)
}
