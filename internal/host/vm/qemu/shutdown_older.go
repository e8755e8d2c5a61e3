package qemu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// A host may be shut down after its package has been upgraded, and before its guests have been renewed or even its agent restarted.
// A QEMU of a release before 0.6.0 has its monitor in the store, and an agent of such a release looks for its marks there.

// olderHomeFD is the guest's folder in a QEMU of 0.4.0 or 0.5.0.
const olderHomeFD = 9

func olderClosingMark(place, hostBoot string) string {
	return filepath.Join(place, "shutting-down-"+strings.TrimSpace(hostBoot))
}

// olderStoppedMark is beside the store. It holds through an upgrade that follows the older release's `stop-guests`.
func olderStoppedMark(place, hostBoot string) string {
	return olderClosingMark(filepath.Dir(place), hostBoot)
}

// closeToOlderGuests returns the folders of such QEMUs, which it finds among the machine's processes. If there is none, it does not touch the store.
func (d *Driver) closeToOlderGuests() (folders map[id.VM]string, err error) {
	folders = map[id.VM]string{}
	findHolder(aliveFD, func(h *holder) bool {
		lock, _ := os.Readlink(h.fdPath(aliveFD))
		dir := filepath.Dir(lock)
		vmID, isGuest := id.ParseVM(filepath.Base(dir))
		if !isGuest || h.edition() != "" {
			return false
		}
		if place, _ := resolveUntouched(d.cfg.Dir); filepath.Dir(dir) != store.GuestsDir(place) || h.seesAnother(filepath.Dir(place)) {
			return false // It is another host's, on the same machine.
		}
		for _, way := range []string{h.fdPath(olderHomeFD), dir} {
			if sameFile(filepath.Join(way, aliveFile), h.fdPath(aliveFD)) {
				folders[vmID] = way
				return false
			}
		}
		if !h.ended() {
			err = errors.Join(err, fmt.Errorf("%w, since a mount hides its folder", notShutDown(vmID)))
		}
		return false
	})
	if len(folders) > 0 {
		d.tellOlderAgent(olderClosingMark(d.cfg.Dir, d.hostBoot))
	}
	return folders, err
}

// tellOlderAgent fails only where no such agent could be told: the store is sealed, which only a later agent does, or takes no writes.
func (d *Driver) tellOlderAgent(mark string) { _ = os.WriteFile(mark, nil, 0o600) }

// resolveUntouched is resolve for a folder that may hang. Unlike a stat, reading a link asks nothing of a folder.
func resolveUntouched(path string) (string, error) {
	if _, err := os.Readlink(path); err == nil {
		return resolve(path)
	}
	parent, err := resolve(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

// resolve spells a path as the kernel does.
func resolve(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
