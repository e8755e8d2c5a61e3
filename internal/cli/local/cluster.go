// Package local runs a whole cluster on one machine: each controller and each agent is a process of
// the real binary, with its own folder and its own loopback address.
package local

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// The limits of a local cluster, whose nodes share one block of 256 loopback addresses.
const (
	MaxReplicas = 10
	MaxHosts    = 200
)

const (
	firstHostAddress = 50
	// tunnelPort is not VXLAN's own, which a kernel filter on this machine would hold on every address.
	tunnelPort = 14789
	racks      = 3
)

// Config describes a cluster. Once the folder holds one, its size and addresses stay as they are.
type Config struct {
	Dir string
	// Binary is the palisade program, and Env is added to its environment.
	Binary string
	Env    []string

	Voters   int // 1, 3 or 5
	Replicas int // controllers that do not vote
	Hosts    int
	Zones    int // machines are dealt to them in turn
	// Kernel makes each host a network namespace, with the kernel filter. The process must be namespace.Isolated.
	Kernel bool
	// AgentArgs are added to each agent's own.
	AgentArgs []string
	// Pool, if set, is added unless the cluster has an address pool.
	Pool string
	// Snapshots gives the cluster a folder for those, unless it has a repository. Dir must then be absolute.
	Snapshots bool
}

// Check refuses a shape that cannot be built.
func (cfg Config) Check() error {
	switch {
	case !slices.Contains([]int{1, 3, 5}, cfg.Voters):
		return fmt.Errorf("a cluster has 1, 3 or 5 voting controllers, not %d", cfg.Voters)
	case cfg.Replicas < 0 || cfg.Replicas > MaxReplicas:
		return fmt.Errorf("a local cluster has 0 to %d non-voting replicas, not %d", MaxReplicas, cfg.Replicas)
	case cfg.Hosts < 0 || cfg.Hosts > MaxHosts:
		return fmt.Errorf("a local cluster has 0 to %d hosts, not %d", MaxHosts, cfg.Hosts)
	case cfg.Zones < 0 || cfg.Zones > cfg.Hosts:
		return fmt.Errorf("%d hosts can be in 0 to %d zones, not %d", cfg.Hosts, cfg.Hosts, cfg.Zones)
	}
	return nil
}

// A Cluster is a running local cluster.
type Cluster struct {
	// Controllers has the voters first.
	Controllers []*Controller
	Hosts       []*Host
	Zones       int // as it was made
	// Access and Client are the operator's.
	Access access.Access
	Client *client.Client

	cfg  Config
	lock *flock.Flock
}

// A Controller is one of a cluster's controllers.
type Controller struct {
	*Process
	home.ControllerSpec
	Name string
}

// A Host is the agent of one of a cluster's hosts.
type Host struct {
	*Process
	// Address is its tunnel's, and the source of its connections to controllers.
	Address netip.Addr
	Zone    string
}

// Start starts the cluster in cfg.Dir, making it first if need be. It returns once every host holds a lease.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, lock: flock.New(filepath.Join(cfg.Dir, "lock"))}
	if err := c.claim(); err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) claim() error {
	got, err := c.lock.TryLock()
	if err == nil && !got {
		err = fmt.Errorf("a cluster is already running in %s", c.cfg.Dir)
	}
	return err
}

// AccessPath is the file with which the CLI acts as the operator of the cluster in dir.
func AccessPath(dir string) string { return filepath.Join(dir, "operator.json") }

func (c *Cluster) start(ctx context.Context) error {
	l, err := c.loadOrFound()
	if err != nil {
		return err
	}
	if c.Client, err = c.Access.Client(); err != nil {
		return err
	}
	for _, spec := range l.Controllers {
		c.Controllers = append(c.Controllers, &Controller{NewController(c.cfg.Binary, c.dir(spec.Name)), spec, spec.Name})
	}
	c.Zones = l.Zones
	for i := range l.Hosts {
		c.Hosts = append(c.Hosts, &Host{NewAgent(c.cfg.Binary, c.dir(fmt.Sprintf("host-%d", i+1))), l.address(firstHostAddress + i + 1), l.zone(i)})
	}
	if l.Kernel {
		if err := c.addMachines(); err != nil {
			return err
		}
	}
	for _, h := range c.Hosts {
		h.Args = append(h.Args, c.cfg.AgentArgs...)
	}
	for _, p := range c.Processes() {
		p.Env = slices.Clone(c.cfg.Env)
	}

	for _, controller := range c.Controllers {
		if err := controller.Start(); err != nil {
			return err
		}
	}
	// Hosts learn the controllers' addresses when they enrol, so all must have announced themselves.
	if err := c.Await(ctx, "the controllers to start", func(s *client.Status) bool {
		return s.Quorum && len(s.Controllers) > 0 && !slices.ContainsFunc(s.Controllers, func(c client.Controller) bool { return c.Addresses.Hosts == "" })
	}); err != nil {
		return err
	}
	if err := c.addPool(ctx, c.cfg.Pool); err != nil {
		return err
	}
	if err := c.setRepository(ctx); err != nil {
		return err
	}
	if err := c.startHosts(ctx); err != nil {
		return err
	}
	return c.awaitHosts(ctx)
}

func (c *Cluster) dir(name string) string { return filepath.Join(c.cfg.Dir, name) }

func (c *Cluster) addPool(ctx context.Context, cidr string) error {
	pools, err := client.All(c.Client.Pools(ctx))
	if err == nil && len(pools) == 0 && cidr != "" {
		_, err = c.Client.AddPool(ctx, client.PoolSpec{CIDR: cidr})
	}
	return err
}

// setRepository keeps snapshots in the cluster's folder, unless the operator has named a place.
func (c *Cluster) setRepository(ctx context.Context) error {
	if !c.cfg.Snapshots {
		return nil
	}
	if _, err := c.Client.Repository(ctx); client.CodeOf(err) != client.CodeNotFound {
		return err
	}
	dir := c.dir("snapshots")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	_, err := c.Client.SetRepository(ctx, client.RepositorySpec{Address: dir})
	return err
}

func (c *Cluster) startHosts(ctx context.Context) error {
	var invitation access.Access
	for i, h := range c.Hosts {
		if !node.IsHost(h.Dir) {
			if invitation.Token == "" {
				token, err := c.Client.CreateToken(ctx, client.TokenSpec{Name: "local-hosts", Role: client.RoleHostJoin, TTLSeconds: 300})
				if err != nil {
					return err
				}
				invitation = c.Access.WithToken(token.Secret)
			}
			spec := node.HostSpec{Name: h.Name, Zone: h.Zone, Rack: fmt.Sprintf("rack-%d", i%racks+1), CPUs: 64, MemoryMiB: 256 << 10}
			network := node.HostNetwork{
				Tunnel: netip.AddrPortFrom(h.Address, tunnelPort), Witness: netip.AddrPortFrom(h.Address, node.WitnessPort), Source: h.Address,
			}
			if _, err := node.CreateHost(ctx, h.Dir, invitation, spec, network); err != nil {
				return fmt.Errorf("enrolling %s: %w", h.Name, err)
			}
		}
		if err := h.Start(); err != nil {
			return err
		}
	}
	return nil
}

// awaitHosts waits for the hosts that the cluster still admits: the operator may have revoked or removed some.
func (c *Cluster) awaitHosts(ctx context.Context) error {
	hosts, err := client.All(c.Client.Hosts(ctx))
	if err != nil {
		return err
	}
	admitted := len(slices.DeleteFunc(hosts, func(h client.Host) bool { return h.Revoked }))
	return c.Await(ctx, "the hosts to get their leases", func(s *client.Status) bool {
		return s.Hosts[client.LeaseHeld] >= min(admitted, len(c.Hosts))
	})
}

// Await polls the cluster's status until it satisfies done. It gives up when ctx ends or after a
// minute, and at once if a process has failed by itself. what completes "waiting for".
func (c *Cluster) Await(ctx context.Context, what string, done func(*client.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var last error
	for {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		status, err := c.Client.Status(attempt)
		cancel()
		switch {
		case err == nil && done(status):
			return nil
		case err == nil:
			last = fmt.Errorf("the cluster's problems: %q", status.Problems)
		case ctx.Err() == nil:
			last = err
		}
		if err := c.Err(); err != nil {
			return err
		}
		if err := pause.For(ctx, 25*time.Millisecond); err != nil {
			return errors.Join(fmt.Errorf("waiting for %s: %w", what, err), last)
		}
	}
}

// Processes lists the controllers and then the agents.
func (c *Cluster) Processes() []*Process {
	var all []*Process
	for _, controller := range c.Controllers {
		all = append(all, controller.Process)
	}
	for _, host := range c.Hosts {
		all = append(all, host.Process)
	}
	return all
}

// Err reports the processes that have failed by themselves.
func (c *Cluster) Err() error {
	var errs []error
	for _, p := range c.Processes() {
		errs = append(errs, p.Err())
	}
	return errors.Join(errs...)
}

// Stop ends every process, and keeps the folder.
func (c *Cluster) Stop() error {
	if c.Client != nil {
		c.Client.Close()
	}
	var all errgroup.Group
	for _, p := range c.Processes() {
		all.Go(p.Stop)
	}
	err := all.Wait()
	for _, h := range c.Hosts {
		if h.Net != nil {
			h.Net.Close() // Its VMs end with it.
		}
	}
	return errors.Join(err, c.lock.Close())
}

// LoopbackBlock returns the first address of a random block of 256 on the loopback interface. Nodes
// that each have an address can use fixed ports, with no race for free ones and none to remember.
// While this process runs, no other call returns the same block.
func LoopbackBlock() netip.Addr {
	// The claim is the name of a socket that is never closed. With no socket, the draw alone must do.
	claim, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	for {
		block := netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), 0})
		if err := unix.Bind(claim, &unix.SockaddrUnix{Name: "@palisade/" + block.String()}); !errors.Is(err, unix.EADDRINUSE) {
			return block
		}
	}
}
