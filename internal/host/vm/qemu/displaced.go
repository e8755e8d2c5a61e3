package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// Displaced lists the guests that were started in the store at a place, and whose disks that place no longer shows. Only the lack of a seal,
// as under a release before 0.6.0, lets that happen. An agent that sealed the place now would seal the wrong files.
func Displaced(place string) (vms []id.VM) {
	hostDir, unresolved := resolve(filepath.Dir(place))
	place, err := resolve(place)
	if err != nil || unresolved != nil {
		return nil
	}
	findHolder(aliveFD, func(h *holder) bool {
		lock, _ := os.Readlink(h.fdPath(aliveFD)) // It has ended.
		dir := filepath.Dir(strings.TrimSuffix(lock, " (deleted)"))
		vmID, isGuest := id.ParseVM(filepath.Base(dir))
		if isGuest && filepath.Dir(dir) == store.GuestsDir(place) && !h.seesAnother(hostDir) &&
			!h.hasOpen(filepath.Join(dir, store.LayerFile)) && !h.hasOpen(filepath.Join(dir, store.IncomingFile)) && !h.ended() {
			vms = append(vms, vmID)
		}
		return false
	})
	slices.Sort(vms)
	return slices.Compact(vms)
}

// seesAnother reports whether the process has another folder at a path. It is then of another host, in a container on this machine.
func (h *holder) seesAnother(path string) bool {
	theirs := filepath.Join("/proc", strconv.Itoa(h.pid), "root", path)
	_, err := os.Stat(theirs)
	return err == nil && !sameFile(theirs, path)
}

func (h *holder) hasOpen(path string) bool {
	open, _ := filepath.Glob(h.fdDir() + "/*") // The pattern is sound.
	return slices.ContainsFunc(open, func(fd string) bool { return sameFile(fd, path) })
}
