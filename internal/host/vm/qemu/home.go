package qemu

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A running guest's folder can be hidden from its path, by a mount over the store or by a rename. The guest has lost
// nothing by that, so it is reached through a descriptor of the folder for as long as its QEMU lives.
//
// QEMU inherits such a descriptor too, only so that a later agent can find the folder. Its own user cannot search that.

// folder is where the guest's files are. The path is good only during the guest's step.
func (g *guest) folder() string {
	if home := g.home.Load(); home != nil {
		return fmt.Sprintf("/proc/self/fd/%d", home.Fd())
	}
	return g.dir
}

func openFolder(path string) (*os.File, error) {
	return os.OpenFile(path, unix.O_PATH|unix.O_DIRECTORY, 0)
}

// holdHome keeps to the folder that is at the guest's path now, unless it has one.
func (g *guest) holdHome() {
	if g.home.Load() == nil {
		home, _ := openFolder(g.dir) // without it the guest is reached by its path
		g.home.Store(home)
	}
}

// findHome takes the folder of the QEMU that has the guest's port, if that is not the one at the guest's path.
func (g *guest) findHome() {
	if qemu, _ := g.portHolder(); qemu != nil {
		defer qemu.close()
		home, _ := openFolder(qemu.fdPath(homeFD)) // a QEMU of an earlier release has none
		g.home.Store(home)
	}
}

func (g *guest) releaseHome() {
	if home := g.home.Swap(nil); home != nil {
		home.Close()
	}
}
