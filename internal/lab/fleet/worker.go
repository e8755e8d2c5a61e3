package fleet

import (
	"bytes"
	"context"
	"crypto"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/hugepages"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// A host is one server of the fleet, however it is made. It notes its packets
// and its leases in the worker's journal.
type host interface {
	// become puts the host in a condition. A new host is down until the first call.
	become(fault.Condition) error
	// send has a VM send a probe, if that VM is running here.
	send(Order)
	// checkpoint keeps a copy of the disk for a rollback.
	checkpoint() error
	// status counts this host into s. It fails if the agent has ended by itself.
	status(s *Status) error
	close()
}

// Worker runs hosts for a driver.
type Worker struct {
	Common
	address netip.Addr
	dir     string
	log     *slog.Logger
	board   *fault.Board
	// posting keeps a fault from beginning while a rackSwitch is inside the host's agent.
	posting sync.RWMutex
	journal journal
	// updates counts those of all hosts, and stubResets those that replaced all that a stub held.
	updates, stubResets atomic.Int64

	ctx  context.Context
	stop context.CancelFunc

	// mu is held to alter hosts, or the condition of any. Probes need neither:
	// they follow Enrol, and hosts is fixed from then on.
	mu    sync.Mutex
	hosts map[record.Host]host
	// controllers are the addresses that serve hosts, by the controllers' indexes.
	controllers []string
}

// NewWorker returns a worker whose hosts keep their disks under dir, and take
// datagrams at address.
func NewWorker(dir string, address netip.Addr, kernel bool, log *slog.Logger) *Worker {
	w := &Worker{address: address, dir: dir, log: log, board: fault.NewBoard(), hosts: map[record.Host]host{}}
	w.description.Address, w.description.Kernel = address.String(), kernel
	w.ctx, w.stop = context.WithCancel(context.Background())
	// Each kernel host is a process, and dozens of watches would cause the stalls that they look for. So no stall excuses those hosts.
	w.watch = new(StallWatch)
	if !kernel {
		w.watch = WatchStalls(w.ctx)
		w.watch.product.Store(int64(os.Getpid()))
	}
	return w
}

// KeepForWitnesses has the worker say that it is meant for those.
func (w *Worker) KeepForWitnesses() { w.description.Witnesses = true }

// Enrolment tells a worker which hosts to make.
type Enrolment struct {
	Invitation access.Access
	// Controllers are the addresses that serve hosts, by the controllers' indexes.
	Controllers []string
	Hosts       map[record.Host]HostSpec
}

// HostSpec describes one host of an Enrolment.
type HostSpec struct {
	node.HostSpec
	Kind HostKind
	// Enrolled, unless nil, is from an earlier run on the same cluster.
	Enrolled *Identity
}

// HostKind says how much of a host there is.
type HostKind uint8

// The kinds of host.
const (
	Real HostKind = iota
	// Stub has a filter that holds no policy and carries no packet.
	Stub
	// Idle is enrolled, and never runs.
	Idle
)

// Identity is what the cluster and the network know a host by.
type Identity struct {
	ID              id.Host
	Tunnel, Witness netip.AddrPort
	// Certificate and Key are in PEM.
	Certificate, Key []byte
}

// Enrol makes hosts and enrols them through the API. The first Impose starts them.
func (w *Worker) Enrol(e Enrolment, identities *map[record.Host]Identity) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, err := e.Invitation.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	w.controllers = e.Controllers
	if len(e.Hosts) > 1 {
		hugepages.Use(4 << 30) // one host's tables fit in the TLB, and those of hundreds do not
	}
	go paceCollections(w.ctx, e.Hosts)
	var made sync.Mutex
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(enrolmentsAtOnce)
	switches := map[string]*rackSwitch{}
	for number, spec := range e.Hosts {
		var rack *rackSwitch
		if spec.Kind == Stub {
			if switches[spec.Rack] == nil {
				switches[spec.Rack] = newRackSwitch(w)
			}
			rack = switches[spec.Rack]
		}
		group.Go(func() error {
			enrolled, identity, err := e.enrol(ctx, c, spec)
			if err != nil {
				return fmt.Errorf("enrol %s: %w", spec.Name, err)
			}
			made.Lock()
			defer made.Unlock()
			if spec.Kind == Idle {
				(*identities)[number] = identity
				return nil
			}
			h, err := newPackedHost(w, number, enrolled, rack)
			if err != nil {
				return fmt.Errorf("make %s: %w", spec.Name, err)
			}
			identity.Tunnel, identity.Witness = h.Tunnel, h.Witness
			w.hosts[number], (*identities)[number] = h, identity
			return nil
		})
	}
	return group.Wait()
}

const enrolmentsAtOnce = 8

// enrol returns an identity that has no addresses yet.
func (e *Enrolment) enrol(ctx context.Context, c *client.Client, spec HostSpec) (*node.Enrolment, Identity, error) {
	if was := spec.Enrolled; was != nil {
		credentials, err := pki.LoadHost([]byte(e.Invitation.CA), was.Certificate, was.Key)
		return &node.Enrolment{ID: was.ID, Controllers: e.Controllers, HostCredentials: credentials}, Identity{ID: was.ID, Certificate: was.Certificate, Key: was.Key}, err
	}
	enrolled, err := node.Enrol(ctx, c, e.Invitation, spec.HostSpec)
	if err != nil {
		return nil, Identity{}, err
	}
	pair, err := enrolled.TLS().GetClientCertificate(nil)
	if err != nil {
		return nil, Identity{}, err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	return enrolled, Identity{ID: enrolled.ID, Certificate: certificate, Key: pki.KeyPEM(pair.PrivateKey.(crypto.Signer))}, nil
}

func (w *Worker) eachHost(do func(record.Host, host) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var group errgroup.Group
	for number, h := range w.hosts {
		group.Go(func() error { return do(number, h) })
	}
	return group.Wait()
}

// Impose puts every host in its condition.
func (w *Worker) Impose(all fault.Conditions, _ *None) error {
	w.posting.Lock()
	w.board.Post(all)
	w.posting.Unlock()
	return w.eachHost(func(number record.Host, h host) error {
		return errors.Join(w.ctx.Err(), h.become(all.Hosts[number]))
	})
}

// joinsAtOnce is how many of a worker's hosts may be starting. Thousands would starve each other, and lose their first leases.
const joinsAtOnce = 25

// JoinInTurn stands in for the first Impose. It returns once every host has had a lease.
func (w *Worker) JoinInTurn(all fault.Conditions, _ *None) error {
	w.board.Post(all)
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(joinsAtOnce)
	for _, number := range slices.Sorted(maps.Keys(w.hosts)) {
		group.Go(func() error {
			h := w.hosts[number]
			err := w.withHosts(ctx, func() error { return h.become(fault.Condition{}) })
			for s := (Status{}); err == nil && s.Leased == 0; {
				time.Sleep(50 * time.Millisecond)
				err = w.withHosts(ctx, func() error { return h.status(&s) })
			}
			return err
		})
	}
	return group.Wait()
}

// withHosts does nothing once ctx has ended.
func (w *Worker) withHosts(ctx context.Context, do func() error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return do()
}

// Settle collects the garbage of the first load.
func (w *Worker) Settle(None, *None) error {
	runtime.GC()
	return nil
}

// Checkpoint keeps a copy of every host's disk for a rollback.
func (w *Worker) Checkpoint(None, *None) error {
	return w.eachHost(func(_ record.Host, h host) error { return h.checkpoint() })
}

// Order is a probe to send. The sender fills in At and Src.
type Order struct {
	record.Send
	TCPFlags uint8
}

// Send sends probes.
func (w *Worker) Send(orders []Order, _ *None) error {
	for _, o := range orders {
		w.hosts[o.Host].send(o)
	}
	return nil
}

// Status is the state of a part.
type Status struct {
	Usage
	// Leased counts a worker's hosts that hold a lease, and VMs those that run on them.
	Leased, VMs int
	// Updates counts all that its hosts have received.
	Updates int64
	// StubResets counts the times that a stub has pulled all its tenants, and Collections those of the worker's garbage.
	StubResets, Collections int
	// Overflows counts the packets that its hosts' tunnels had no room for since they booted.
	Overflows int
}

// Status fails if an agent has ended by itself.
func (w *Worker) Status(_ None, s *Status) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.Usage, s.Updates = OwnUsage(), w.updates.Load()
	s.StubResets, s.Collections = int(w.stubResets.Load()), int(runtimeCount("/gc/cycles/total:gc-cycles"))
	for _, h := range w.hosts {
		if err := h.status(s); err != nil {
			return err
		}
	}
	return nil
}

// Collect hands over the oldest entries of the journal.
func (w *Worker) Collect(_ None, e *Entries) error {
	*e = Entries{w.journal.sends.Take(), w.journal.fates.Take(), w.journal.leases.Take(), w.journal.sheddings.Take()}
	return nil
}

// Profiles are one process's, in pprof's format. A controller's include a trace of Go's scheduler.
type Profiles struct{ CPU, Heap, Trace []byte }

// Profile returns the worker's profiles.
func (w *Worker) Profile(length time.Duration, p *Profiles) (err error) {
	*p, err = OwnProfiles(w.ctx, length)
	return err
}

// OwnProfiles profiles this process's CPU for a time, then its heap.
func OwnProfiles(ctx context.Context, length time.Duration) (Profiles, error) {
	var cpu, heap bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return Profiles{}, err
	}
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	pprof.StopCPUProfile()
	err := pprof.WriteHeapProfile(&heap)
	return Profiles{CPU: cpu.Bytes(), Heap: heap.Bytes()}, err
}

// Close ends the hosts.
func (w *Worker) Close() error {
	w.stop()
	return w.eachHost(func(_ record.Host, h host) error {
		h.close()
		return nil
	})
}
