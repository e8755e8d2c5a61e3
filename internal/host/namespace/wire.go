package namespace

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/mdlayher/socket"
	"github.com/vishvananda/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// EthernetLen is the length of a frame's header.
const EthernetLen = 14

// Wire sends and receives a device's Ethernet frames, whatever its IP stack does with them.
type Wire struct{ conn *socket.Conn }

// Tap opens a Wire on a device of the calling thread's namespace. It receives the
// frames that arrive there and that the program, if there is one, accepts.
func Tap(name string, program ...bpf.Instruction) (*Wire, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, err
	}
	conn, err := socket.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0, name, nil)
	if err != nil {
		return nil, err
	}
	filter, err := bpf.Assemble(program)
	if err == nil && len(filter) > 0 {
		err = conn.SetBPF(filter)
	}
	every := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	err = errors.Join(err,
		conn.SetReadBuffer(4<<20),
		conn.SetsockoptInt(unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		conn.Bind(&unix.SockaddrLinklayer{Protocol: every, Ifindex: link.Attrs().Index}))
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &Wire{conn}, nil
}

// Send sends one frame.
func (w *Wire) Send(to, from net.HardwareAddr, etherType uint16, payload []byte) error {
	_, err := w.conn.Write(slices.Concat(to, from, binary.BigEndian.AppendUint16(nil, etherType), payload))
	return err
}

// Receive calls handle with the payload of each frame, until the wire or its device is gone. handle must not keep it.
func (w *Wire) Receive(handle func(payload []byte)) error {
	buf := make([]byte, 2048)
	for {
		n, _, err := w.conn.Recvfrom(context.Background(), buf, 0)
		if err != nil {
			return err
		}
		handle(buf[min(n, EthernetLen):n])
	}
}

// Attached reports whether the device still exists.
func (w *Wire) Attached() bool {
	addr, err := w.conn.Getsockname()
	return err == nil && addr.(*unix.SockaddrLinklayer).Ifindex > 0
}

// Close closes the wire.
func (w *Wire) Close() error { return w.conn.Close() }
