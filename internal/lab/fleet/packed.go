package fleet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/sheds"
	"github.com/palisade-cloud/palisade/internal/node"
)

// A packedHost is a host inside the worker's process: the real agent and
// filter, with sockets, a disk and a clock of its own.
type packedHost struct {
	Identity
	worker   *Worker
	number   record.Host
	enrolled *node.Enrolment
	dir      string
	clock    fault.Clock
	// rack is nil unless the host is a stub.
	rack *rackSwitch

	shed      sheds.Watch
	trace     tracer
	condition fault.Condition
	boot      atomic.Pointer[boot] // nil while it is powered off
	agent     *agentLife           // nil while it is down
	// witness is bound and waits for the next agent, or is nil.
	witness *fault.Socket
}

func newPackedHost(w *Worker, number record.Host, enrolled *node.Enrolment, rack *rackSwitch) (*packedHost, error) {
	anyPort := netip.AddrPortFrom(w.address, 0)
	h := &packedHost{
		Identity: Identity{ID: enrolled.ID, Tunnel: anyPort, Witness: anyPort},
		worker:   w, number: number, enrolled: enrolled, rack: rack, dir: filepath.Join(w.dir, fmt.Sprint("host-", number)),
	}
	if h.isStub() {
		h.Tunnel = netip.AddrPortFrom(w.address, discardPort)
	}
	return h, errors.Join(os.Mkdir(h.dir, 0o700), h.prepare())
}

// discardPort is the tunnel of every stub host. Nothing listens there.
const discardPort = 9

func (h *packedHost) isStub() bool { return h.rack != nil }

// bind opens a socket at *addr and notes its port there: a host that comes back
// must have the addresses that the cluster knows.
func (h *packedHost) bind(addr *netip.AddrPort) (*fault.Socket, error) {
	udp, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(*addr))
	if err != nil {
		return nil, err
	}
	*addr = netip.AddrPortFrom(addr.Addr(), udp.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	return &fault.Socket{UDPConn: udp, Board: h.worker.board, Host: h.number}, nil
}

// prepare does what must precede an agent's start, if it is not done yet.
func (h *packedHost) prepare() (err error) {
	if h.boot.Load() == nil {
		b, err := newBoot(h)
		if err != nil {
			return err
		}
		h.boot.Store(b)
	}
	if h.witness == nil {
		h.witness, err = h.bind(&h.Witness)
	}
	return err
}

func (h *packedHost) become(is fault.Condition) error {
	was := h.condition
	h.condition = is
	if is.Rate != was.Rate {
		h.clock.SetRate(is.Rate)
	}
	if b := h.boot.Load(); b != nil {
		if err := b.path.impose(h.worker.board.Now()); err != nil {
			return err
		}
	}
	if is.Down {
		if is.Warned && !is.Frozen && h.agent != nil {
			h.agent.shutDown()
		}
		h.kill()
		if is.Loses >= fault.Memory {
			h.powerOff()
		}
		return loseDisk(h.dir, was.Loses, is.Loses)
	}
	if h.agent != nil {
		return nil
	}
	if err := h.prepare(); err != nil {
		return err
	}
	b := h.boot.Load()
	h.agent, h.witness = startAgent(h, b, h.witness), nil
	return b.path.impose(h.worker.board.Now())
}

func (h *packedHost) kill() {
	if h.agent != nil {
		h.agent.kill()
		h.agent = nil
	}
}

func (h *packedHost) powerOff() {
	if b := h.boot.Swap(nil); b != nil {
		now := Now()
		if err := b.powerOff(); err != nil {
			h.worker.log.Error("cannot cut the power", "err", err)
		}
		h.worker.journal.leases.Put(Lease{Host: h.number, At: now, Until: now})
	}
}

func (h *packedHost) send(o Order) {
	if b := h.boot.Load(); b != nil {
		b.send(o)
	}
}

func (h *packedHost) checkpoint() error { return saveDisk(h.dir) }

func (h *packedHost) status(s *Status) error {
	if b := h.boot.Load(); b != nil {
		s.VMs += b.running()
		if b.path.leaseLeft() > 0 {
			s.Leased++
		}
		if u, ok := b.path.(userspacePath); ok {
			s.Overflows += overflows(u.tunnel.UDPConn)
		}
	}
	if h.agent != nil && h.agent.ended() {
		return errors.Join(fmt.Errorf("the agent of host-%d ended by itself", h.number), h.agent.err)
	}
	return nil
}

func (h *packedHost) close() {
	h.kill()
	h.powerOff()
	if h.witness != nil {
		h.witness.Close()
	}
}
