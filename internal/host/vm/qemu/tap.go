package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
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
	err = n.Plug(spec, func(name string) (err error) {
		file, err = addTap(name)
		return err
	})
	return file, err
}

func addTap(name string) (*os.File, error) {
	tap := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: name},
		Mode:       netlink.TUNTAP_MODE_TAP,
		Flags:      netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL,
		NonPersist: true,
		Queues:     1,
	}
	if err := netlink.LinkAdd(tap); err != nil {
		return nil, fmt.Errorf("creating the tap device: %w", err)
	}
	return tap.Fds[0], nil
}

// killTapHolder ends a QEMU whose folder has gone from under it, with its lock and its monitor. Only its tap still tells it.
func (g *guest) killTapHolder(ctx context.Context) error {
	qemu, err := g.portHolder()
	if qemu == nil {
		return err
	}
	defer qemu.close()
	g.log.Warn("ending a QEMU that has lost its folder")
	// The first signal lets it flush the disk, which may only have been moved.
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
		qemu.signal(signal)
		for start := time.Now(); time.Since(start) < killTimeout; {
			if qemu.ended() {
				return nil
			}
			if err := pause.For(ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return errors.New("QEMU does not end")
}

// portHolder returns the QEMU that has the guest's port, or nil.
func (g *guest) portHolder() (*holder, error) {
	var qemu *holder
	err := g.driver.cfg.Network.AtPort(g.id, func(name string) (err error) {
		_, err = netlink.LinkByName(name)
		if errors.As(err, new(netlink.LinkNotFoundError)) {
			return nil
		} else if err == nil {
			qemu, err = tapHolder(name)
		}
		return err
	})
	return qemu, err
}

// tapHolder returns the QEMU that has the tap of that name in the calling thread's network namespace, or nil.
func tapHolder(name string) (*holder, error) {
	here, err := os.Stat("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	return findHolder(tapFD, func(h *holder) bool {
		if info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", h.pid, tapFD)); !strings.Contains(string(info), "iff:\t"+name+"\n") {
			return false
		}
		there, err := h.tapNamespace()
		return err == nil && os.SameFile(here, there)
	}), nil
}

// atTap makes a call on the process's tap.
func (h *holder) atTap(call func(tap int) (int, error)) (int, error) {
	tap, err := unix.PidfdGetfd(h.pidfd, tapFD, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(tap)
	return call(tap)
}

// tapHeader is the length of the virtio header that comes before each of the tap's packets.
func (h *holder) tapHeader() (int, error) {
	return h.atTap(func(tap int) (int, error) { return unix.IoctlGetInt(tap, unix.TUNGETVNETHDRSZ) })
}

func (h *holder) setTapHeader(length int) error {
	_, err := h.atTap(func(tap int) (int, error) { return 0, unix.IoctlSetPointerInt(tap, unix.TUNSETVNETHDRSZ, length) })
	return err
}

func (h *holder) tapNamespace() (os.FileInfo, error) {
	fd, err := h.atTap(func(tap int) (int, error) { return unix.IoctlRetInt(tap, unix.TUNGETDEVNETNS) })
	if err != nil {
		return nil, err
	}
	namespace := os.NewFile(uintptr(fd), "namespace")
	defer namespace.Close()
	return namespace.Stat()
}
