package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A folder may be put back under its QEMU. A tar replaces the files, and a cp writes them in place.
//
// To show who wrote the disk, QEMU inherits an inotify watch of it and never reads that. So the events wait for any later agent.
// The watch leaves out what is done through a name that has been removed, which is how QEMU has the disk.

var errReplaced = errors.New(reasonReplaced)

// openUnseen opens a disk for writes that its watch leaves out. The name shows in /proc, with the given purpose.
func openUnseen(disk, purpose string) (*os.File, error) {
	name := disk + "." + purpose
	_ = os.Remove(name) // an agent may have ended here
	if err := os.Link(disk, name); err != nil {
		return nil, err
	}
	defer os.Remove(name)
	return os.OpenFile(name, os.O_RDWR, 0)
}

// watchWrites charges the watch to the guest's user, since by default a user can have only 128.
func watchWrites(disk *os.File, uid uint32) (*os.File, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const same = ^uintptr(0)
	self := os.Geteuid()
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, same, uintptr(uid), same); errno != 0 { // for this thread alone
		return nil, fmt.Errorf("watching the disk: %w", errno)
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	_, _, _ = unix.RawSyscall(unix.SYS_SETRESUID, same, uintptr(self), same) // a thread may always go back
	if err != nil {
		return nil, fmt.Errorf("watching the disk: %w", err)
	}
	watch := os.NewFile(uintptr(fd), "inotify")
	if _, err := unix.InotifyAddWatch(fd, fmt.Sprintf("/proc/self/fd/%d", disk.Fd()), unix.IN_MODIFY|unix.IN_CLOSE_WRITE|unix.IN_EXCL_UNLINK); err != nil {
		return nil, errors.Join(fmt.Errorf("watching the disk: %w", err), watch.Close())
	}
	return watch, nil
}

// watchOthers returns no watch if it would show QEMU's own writes: through a symbolic link, or where an open file keeps a name, as on NFS.
// To find out, it writes the disk's first byte again.
func watchOthers(disk *os.File, uid uint32) (*os.File, error) {
	watch, err := watchWrites(disk, uid)
	if err != nil {
		return nil, err
	}
	if _, err := disk.WriteAt([]byte(qcow2Magic[:1]), 0); err != nil || queuedEvents(watch) > 0 {
		return nil, watch.Close()
	}
	return watch, nil
}

// heldFiles is what the agent found of a running guest's files when it began to look after it.
type heldFiles struct {
	taken bool
	// fixed are those that nothing alters while a guest runs.
	fixed []os.FileInfo
	// disk is nil if the folder's is not the one that QEMU has open.
	disk os.FileInfo
	// writes is QEMU's watch. One that release 0.3.0 started has none, nor one that watchOthers gave none.
	writes *os.File
}

func (g *guest) holdFiles() {
	g.releaseFiles()
	g.held.taken = true
	for _, name := range []string{monitorFile, seedFile} {
		if info, err := os.Stat(g.path(name)); err == nil {
			g.held.fixed = append(g.held.fixed, info)
		}
	}
	g.held.disk, _ = os.Stat(g.path(diskFile))
	qemu := g.lockHolder()
	if qemu == nil {
		return
	}
	defer qemu.close()
	open, _ := os.ReadDir(qemu.fdDir())
	hasDisk := slices.ContainsFunc(open, func(fd os.DirEntry) bool { return sameFile(qemu.fdDir()+"/"+fd.Name(), g.path(diskFile)) })
	if !hasDisk && g.holdsLock(qemu) { // or it has just ended
		g.held.disk = nil
	}
	if kind, _ := os.Readlink(qemu.fdPath(writesFD)); kind != "anon_inode:inotify" {
		return
	}
	if fd, err := unix.PidfdGetfd(qemu.pidfd, writesFD, 0); err == nil {
		g.held.writes = os.NewFile(uintptr(fd), "inotify")
	} else {
		g.log.Warn("cannot watch a guest's disk for other writers", "err", err)
	}
}

func (g *guest) releaseFiles() {
	if g.held.writes != nil {
		g.held.writes.Close()
	}
	g.held = heldFiles{}
}

// bootUnderCopy returns the boot of a QEMU whose folder was copied over with a record from before its launch.
// An agent that believed that record would start the guest again, on a disk that may be a mix of both.
func (g *guest) bootUnderCopy() (boot uint32, found bool) {
	qemu := g.lockHolder()
	if qemu == nil {
		return 0, false
	}
	defer qemu.close()
	if qemu.pid == g.record.Load().PID {
		return 0, false
	}
	if boot, found = qemu.boot(); !found {
		return 0, false
	}
	g.holdFiles()
	return boot, g.copiedOver()
}

// bootOnOldFolder returns the boot of a QEMU that has the guest's port but not its lock, since a copy has replaced every file.
func (g *guest) bootOnOldFolder() (boot uint32, found bool) {
	if missing(g.path(diskFile)) || missing(g.path(aliveFile)) {
		return 0, false
	}
	qemu, _ := g.portHolder()
	if qemu == nil {
		return 0, false
	}
	defer qemu.close()
	return qemu.boot()
}

// boot finds none for a QEMU of 0.3.0, or one that is ending.
func (h *holder) boot() (boot uint32, found bool) {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", h.pid))
	_, err := fmt.Sscanf(string(environment), bootVariable, &boot)
	return boot, err == nil
}

// copiedOver reports whether the disk or its whole folder has been put back under its QEMU.
func (g *guest) copiedOver() bool {
	for _, was := range g.held.fixed {
		// Times only stand in for a watch. A backup may put them back in whole seconds.
		now, err := os.Stat(g.path(was.Name()))
		if err == nil && (!os.SameFile(now, was) || g.held.writes == nil && now.ModTime().Unix() != was.ModTime().Unix()) {
			return true
		}
	}
	if now, err := os.Stat(g.path(diskFile)); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(now, g.held.disk) {
		return true
	}
	// Like events in a row are merged, so two are a write and a close. A program that only opens the disk for writing makes one.
	return queuedEvents(g.held.writes) >= 2
}

func queuedEvents(watch *os.File) uint32 {
	if watch == nil {
		return 0
	}
	queued, _ := unix.IoctlGetUint32(int(watch.Fd()), unix.TIOCINQ)
	return queued / unix.SizeofInotifyEvent
}

// copyBegun reports whether the watch's first event is a write. It uses that up, so it is only for a QEMU that has ended.
func (h heldFiles) copyBegun() bool {
	var first unix.InotifyEvent
	return queuedEvents(h.writes) > 0 && binary.Read(h.writes, binary.NativeEndian, &first) == nil && first.Mask&unix.IN_MODIFY != 0
}

// noteCopy looks once more when QEMU has ended, for whatever reason, since it may have written into the copy until then.
func (g *guest) noteCopy() {
	if g.held.taken && (g.copiedOver() || g.held.copyBegun()) {
		g.saveReplaced("")
	}
}

func (g *guest) saveReplaced(boot string) {
	err := renameio.WriteFile(g.path(replacedFile), []byte(boot), 0o600, renameio.WithTempDir(g.dir))
	if err = errors.Join(err, g.driver.syncDir(g.dir)); err != nil && !missing(g.dir) {
		g.log.Error("cannot note that a guest's disk was copied over", "err", err)
	}
}

// crashedByCopy returns the boot that a copy has crashed, if the guest has had none since.
func (g *guest) crashedByCopy() (boot uint32, found bool) {
	text, _ := os.ReadFile(g.path(replacedFile))
	n, err := strconv.ParseUint(string(text), 10, 32)
	return uint32(n), err == nil
}

// checkCopy crashes a boot for a copy whose crash nobody has been shown, as one that came while the guest shut down.
func (g *guest) checkCopy(spec vm.Spec) error {
	if missing(g.path(replacedFile)) {
		return nil
	}
	if boot, crashed := g.crashedByCopy(); crashed && spec.ShowedCrash(boot) {
		return os.Remove(g.path(replacedFile))
	}
	g.note(func(r *record) { r.Boot, r.Size = spec.Boot, spec.Size() })
	return errReplaced
}
