package qemu

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestKnownAGuestThatAnOldReleaseStartedRunsOnUnderACopy(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x81, image, "")
	must(t, h.Start(t.Context(), spec))
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error {
		must(t, g.held.writes.Close())
		g.held.writes = nil // as holdFiles leaves it for a QEMU of 0.3.0
		copyDiskOver(t, g)
		return g.check(t.Context())
	}))
	known.Issue(t, g.running())
}

func guestOnALink(t *testing.T, v id.VM) (*host, *guest) {
	elsewhere := filepath.Join(t.TempDir(), diskFile)
	image, h := needGuest(t), newHost(t)
	spec := specOf(v, image, "")
	must(t, h.Start(t.Context(), spec))
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error { return g.end(t.Context(), vm.Stopped, "") }))
	must(t, errors.Join(os.Rename(g.path(diskFile), elsewhere), os.Symlink(elsewhere, g.path(diskFile))))
	spec.Boot++
	must(t, h.Start(t.Context(), spec))
	return h, g
}

func TestKnownAGuestWhoseDiskIsALinkRunsOnUnderACopy(t *testing.T) {
	_, g := guestOnALink(t, 0x83)
	copyDiskOver(t, g)
	must(t, g.step(t.Context(), func() error { return g.check(t.Context()) }))
	known.Issue(t, g.running())
}

func TestKnownAGuestWhoseDiskIsALinkRunsOnUnderACopyOfItsFolder(t *testing.T) {
	h, g := guestOnALink(t, 0x85)
	h.restartAround(func() {
		const copyBack = "cp -a $1/. $0 && cp --remove-destination $1/disk.qcow2 $0 && cp -a $0/. $1"
		must(t, exec.CommandContext(t.Context(), "sh", "-c", copyBack, t.TempDir(), g.dir).Run())
	})
	g = h.find(g.id)
	must(t, g.step(t.Context(), func() error { return g.check(t.Context()) }))
	known.Issue(t, g.running())
}

func TestKnownAHostsRebootHidesACopyThatNoAgentSaw(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x86, image, "")
	must(t, h.Start(t.Context(), spec))
	h.restartAround(func() {
		g := h.find(spec.ID)
		copyDiskOver(t, g)
		must(t, g.kill(t.Context()))
		must(t, g.update(func(r *record) { r.HostBoot = "an earlier one" }))
	})
	known.Issue(t, h.Start(t.Context(), spec) == nil)
}

func TestKnownOldControllersLetARebootHideACopy(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x82, image, "")
	must(t, h.Start(t.Context(), spec))
	h.restartAround(func() {
		copyDiskOver(t, h.find(spec.ID))
		spec.Boot++ // they send no Unshown
	})
	known.Issue(t, errors.Join(h.Stop(t.Context(), spec.ID), h.Start(t.Context(), spec)) == nil)
}

func TestKnownOldControllersLetAMissingDiskBootBlank(t *testing.T) {
	dir, spec := t.TempDir(), vm.Spec{ID: 1, Tenant: 1, Boot: 1} // all that they say, whether or not it has run
	put(t, dir, 1, diskFile, "data")
	must(t, folderDriver(t, dir).Claim(t.Context(), spec))
	must(t, os.RemoveAll(GuestsDir(dir)))
	known.Issue(t, folderDriver(t, dir).Claim(t.Context(), spec) == nil)
}

func TestKnownAKeptFolderWithNoLabelIsNotTakenBack(t *testing.T) {
	dir := t.TempDir()
	put(t, dir, 1, diskFile, "data")
	d := folderDriver(t, dir)
	must(t, d.SetAside(t.Context(), 1))
	known.Issue(t, errors.Is(d.Claim(t.Context(), vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true}), errDiskMissing))
}

func TestKnownARestoreStrandsAGuestThatNeverHadADisk(t *testing.T) {
	spec := vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true, DiskRestored: true} // whether or not it has run since the backup
	known.Issue(t, errors.Is(folderDriver(t, t.TempDir()).Claim(t.Context(), spec), errDiskMissing))
}

func TestKnownAMountThatNoAgentHasSeenHidesNewGuests(t *testing.T) {
	guestImage(t) // for the right to mount
	dir := t.TempDir()
	must(t, folderDriver(t, dir).Claim(t.Context(), vm.Spec{ID: 1, Tenant: 1, Serial: 1}))
	must(t, syscall.Mount(t.TempDir(), dir, "", syscall.MS_BIND, ""))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	known.Issue(t, missing(GuestsDir(dir)))
}
