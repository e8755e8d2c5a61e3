package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/procfs"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// Keeper runs one controller, the real binary, and subjects it to faults.
type Keeper struct {
	Common
	board   *fault.Board
	process *local.Process

	ctx  context.Context
	stop context.CancelFunc

	mu        sync.Mutex
	index     int
	condition fault.Condition
}

// NewKeeper returns a keeper whose controller will live in dir and take four
// ports in a row from address: its usual three, and one behind the proxy for its peers.
func NewKeeper(binary, dir, address string) (*Keeper, error) {
	addrs, err := node.ParseAddresses(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddrPort(addrs.Hosts); err != nil {
		return nil, fmt.Errorf("%q is not an IP address, with or without a port", address)
	}
	k := &Keeper{board: fault.NewBoard(), process: local.NewController(binary, dir), condition: fault.Condition{Down: true}}
	k.description.Controller, k.description.Dir, k.description.InMemory = addrs.API, dir, InMemory(dir)
	k.ctx, k.stop = context.WithCancel(context.Background())
	k.watch = WatchStalls(k.ctx)
	go k.watch.watchDisk(k.ctx, dir)
	return k, nil
}

// BehindProxy returns where a controller listens if its keeper is to stand
// between it and its peers.
func BehindProxy(advertised node.Addresses) node.Addresses {
	peers := netip.MustParseAddrPort(advertised.Peers) // node.ParseAddresses made it
	advertised.Peers = netip.AddrPortFrom(peers.Addr(), peers.Port()+1).String()
	return advertised
}

// Installation is a controller's folder.
type Installation struct {
	Index   int // among the founders
	Files   map[string][]byte
	Profile bool
	// Skewable runs it by RunSkewed, for a workload with a clock fault on a controller.
	Skewable bool
}

// Install writes the controller's folder. The first Impose starts it.
func (k *Keeper) Install(in Installation, _ *None) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.index = in.Index
	for name, data := range in.Files {
		if err := renameio.WriteFile(filepath.Join(k.process.Dir, filepath.Base(name)), data, 0o600); err != nil {
			return err
		}
	}
	if in.Profile {
		k.process.Args = append(k.process.Args, "--pprof")
	}
	if in.Skewable {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		k.process.Binary, k.process.Args = self, []string{SkewedCommand, k.process.Dir}
	}
	c, err := home.OpenController(k.process.Dir)
	if err != nil {
		return err
	}
	defer c.Close()
	if c.Listen == c.Advertise {
		return nil
	}
	listener, err := tls.Listen("tcp", c.Advertise.Peers, c.PeerTLS())
	if err != nil {
		return err
	}
	context.AfterFunc(k.ctx, func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go k.relay(conn.(*tls.Conn), c)
		}
	}()
	return nil
}

// relay carries one peer's connection to the controller. Only its certificate
// tells which peer that is, so the relay ends TLS and goes on in the peer's name.
// Any error just ends the connection, as it would without a proxy.
func (k *Keeper) relay(front *tls.Conn, c *home.Controller) {
	defer front.Close()
	if front.HandshakeContext(k.ctx) != nil {
		return
	}
	peer, err := pki.PeerController(front.ConnectionState())
	if err != nil {
		return
	}
	credentials, err := c.CA.Credentials(peer, nil)
	if err != nil {
		return
	}
	from := slices.IndexFunc(c.FirstMembers, func(m consensus.Member) bool { return uint64(m.ID) == peer.ID })
	raw, err := k.board.Dial(k.ctx, fault.BetweenControllers(from, k.index), c.Listen.Peers)
	if err != nil {
		return
	}
	back := tls.Client(raw, credentials.PeerTLS())
	defer back.Close()
	go func() {
		_, _ = io.Copy(front, back)
		front.Close()
	}()
	_, _ = io.Copy(back, front)
}

// Impose puts the controller in its condition.
func (k *Keeper) Impose(all fault.Conditions, _ *None) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.ctx.Err(); err != nil {
		return err
	}
	k.board.Post(all)
	was, is := k.condition, all.Controllers[k.index]
	k.condition = is
	if is.Rate != was.Rate {
		if err := setRate(k.process.Dir, is.Rate); err != nil {
			return err
		}
	}
	if is.Down {
		if is.Warned && !was.Down {
			if err := k.process.Stop(); err != nil {
				return err
			}
		}
		k.process.Kill()
		return loseDisk(k.process.DataDir(), was.Loses, is.Loses)
	}
	if was.Down {
		if all.PacketLoss > 0 {
			k.process.Env = []string{fault.PlainTCP}
		}
		if err := k.process.Start(); err != nil {
			return err
		}
		k.watch.product.Store(int64(k.process.PID()))
		if all.PacketLoss > 0 {
			if err := fault.LoseAtServer(k.ctx, k.process.PID(), all.ControllerAddrs[k.index].Port(), all.PacketLoss); err != nil {
				return errors.Join(fmt.Errorf("fleet.loss_percent: %w", err), k.process.Err())
			}
		}
	}
	if is.Frozen {
		return k.process.Signal(syscall.SIGSTOP)
	} else if was.Frozen {
		return k.process.Signal(syscall.SIGCONT)
	}
	return nil
}

// Checkpoint keeps a copy of the disk for a rollback. The controller is frozen
// meanwhile, so the copy is what a power cut would have left.
func (k *Keeper) Checkpoint(None, *None) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return errors.Join(saveDisk(k.process.DataDir()), k.process.Signal(syscall.SIGCONT))
}

// Status reports what all runs of the controller have used. It fails if the
// controller has ended by itself.
func (k *Keeper) Status(_ None, s *Status) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	s.Usage = usageOf(syscall.RUSAGE_CHILDREN)
	if k.condition.Down {
		return nil
	}
	p, err := procfs.NewProc(k.process.PID())
	if err != nil {
		return errors.Join(errors.New("it is not running"), k.process.Err())
	}
	stat, statErr := p.Stat()
	status, statusErr := p.NewStatus()
	s.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	s.MaxRSS = max(s.MaxRSS, int64(status.VmHWM))
	return errors.Join(statErr, statusErr)
}

// Profile returns the controller's profiles: its CPU for a time, then its heap, then a second's trace.
func (k *Keeper) Profile(length time.Duration, p *Profiles) (err error) {
	if p.CPU, err = k.fetch(fmt.Sprint("profile?seconds=", max(1, int(length.Seconds())))); err != nil {
		return err
	}
	if p.Heap, err = k.fetch("heap"); err != nil {
		return err
	}
	p.Trace, err = k.fetch("trace?seconds=1")
	return err
}

func (k *Keeper) fetch(profile string) ([]byte, error) {
	request, err := http.NewRequestWithContext(k.ctx, http.MethodGet, "http://controller/debug/pprof/"+profile, nil)
	if err != nil {
		return nil, err
	}
	transport := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(k.process.Dir, "pprof.sock"))
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// Close kills the controller.
func (k *Keeper) Close() error {
	k.stop()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.process.Kill()
	return nil
}
