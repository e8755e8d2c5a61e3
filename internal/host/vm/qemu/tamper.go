package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// A folder may be put back under its QEMU. A tar replaces the files, and a cp writes them in place.
//
// To show who wrote the disk, QEMU inherits an inotify watch of it and never reads that. So the events wait for any later agent.
// The watch leaves out what is done through a name that has been removed, which is how QEMU has the disk.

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

// heldFiles is what the agent found of a running guest's files when it began to look after it.
type heldFiles struct {
	// fixed are those that nothing alters while a guest runs.
	fixed []os.FileInfo
	// disk is nil if the folder's is not the one that QEMU has open.
	disk os.FileInfo
	// writes is QEMU's watch. One that release 0.3.0 started has none.
	writes *os.File
}

func (g *guest) holdFiles() {
	g.releaseFiles()
	g.held = heldFiles{}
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
		g.held.writes, _ = nil, g.held.writes.Close()
	}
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
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", qemu.pid))
	if _, err := fmt.Sscanf(string(environment), bootVariable, &boot); err != nil {
		return 0, false
	}
	g.holdFiles()
	return boot, g.copiedOver()
}

// copiedOver reports whether the disk or its whole folder has been put back under its QEMU.
func (g *guest) copiedOver() bool {
	for _, was := range g.held.fixed {
		if now, err := os.Stat(g.path(was.Name())); err == nil && (!os.SameFile(now, was) || !now.ModTime().Equal(was.ModTime())) {
			return true
		}
	}
	if now, err := os.Stat(g.path(diskFile)); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(now, g.held.disk) {
		return true
	}
	if g.held.writes == nil {
		return false
	}
	// Like events in a row are merged, so two are a write and a close. A program that only opens the disk for writing makes one.
	queued, _ := unix.IoctlGetUint32(int(g.held.writes.Fd()), unix.TIOCINQ)
	return queued >= 2*unix.SizeofInotifyEvent
}
