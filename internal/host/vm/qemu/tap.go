package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// createTap puts a tap device behind the filter. It lasts as long as a process has the file open.
func createTap(n driver.Network, spec vm.Spec) (file *os.File, err error) {
	err = n.Plug(spec, func(name string) error {
		tap := &netlink.Tuntap{
			LinkAttrs:  netlink.LinkAttrs{Name: name},
			Mode:       netlink.TUNTAP_MODE_TAP,
			Flags:      netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL,
			NonPersist: true,
			Queues:     1,
		}
		if err := netlink.LinkAdd(tap); err != nil {
			return fmt.Errorf("creating the tap device: %w", err)
		}
		file = tap.Fds[0]
		return nil
	})
	return file, err
}

// killTapHolder ends a QEMU whose folder has gone from under it, with its lock and its monitor. Only its tap still tells it.
func (g *guest) killTapHolder(ctx context.Context) error {
	holder := -1
	err := g.driver.cfg.Network.AtPort(g.id, func(name string) (err error) {
		if _, err = netlink.LinkByName(name); errors.As(err, new(netlink.LinkNotFoundError)) {
			return nil
		} else if err == nil {
			holder, err = tapHolder(name)
		}
		return err
	})
	if holder < 0 {
		return err
	}
	defer unix.Close(holder)
	g.log.Warn("ending a QEMU that has lost its folder")
	// The first signal lets it flush the disk, which may only have been moved.
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
		_ = unix.PidfdSendSignal(holder, signal, nil, 0) // fails only if it has ended
		for start := time.Now(); time.Since(start) < killTimeout; {
			if ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(holder), Events: unix.POLLIN}}, 0); ended > 0 {
				return nil
			}
			if err := pause.For(ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return errors.New("QEMU does not end")
}

// tapHolder returns a pidfd of the QEMU that has the tap of that name in the calling thread's network namespace, or -1.
func tapHolder(name string) (int, error) {
	here, err := os.Stat("/proc/thread-self/ns/net")
	if err != nil {
		return -1, err
	}
	infos, err := filepath.Glob(fmt.Sprintf("/proc/[0-9]*/fdinfo/%d", tapFD))
	for _, path := range infos {
		pid, _ := strconv.Atoi(strings.Split(path, "/")[2])
		if info, _ := os.ReadFile(path); pid == os.Getpid() || !strings.Contains(string(info), "iff:\t"+name+"\n") {
			continue
		}
		// An error here means that the process has just ended.
		if holder, err := unix.PidfdOpen(pid, 0); err == nil {
			if there, err := tapNamespace(holder); err == nil && os.SameFile(here, there) {
				return holder, nil
			}
			unix.Close(holder)
		}
	}
	return -1, err
}

func tapNamespace(pidfd int) (os.FileInfo, error) {
	tap, err := unix.PidfdGetfd(pidfd, tapFD, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(tap)
	fd, err := unix.IoctlRetInt(tap, unix.TUNGETDEVNETNS)
	if err != nil {
		return nil, err
	}
	namespace := os.NewFile(uintptr(fd), "namespace")
	defer namespace.Close()
	return namespace.Stat()
}
