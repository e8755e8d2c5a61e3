package store

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnEarlierReleasesGuestThatHasNotLockedItsLayerKeepsTheSeal(t *testing.T) {
	m := newMachine(t, "true", 1)
	alive, err := os.Create(find(t, m.Store, 1).Path(AliveFile))
	must(t, err)
	defer alive.Close()
	must(t, unix.Flock(int(alive.Fd()), unix.LOCK_EX))
	if Unseal(m.place) == nil {
		t.Fatal("the store was unsealed under a guest")
	}
	must(t, unix.Flock(int(alive.Fd()), unix.LOCK_UN))
	must(t, Unseal(m.place))
}
