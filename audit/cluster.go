package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	hostCount = 7              // two more than the witnesses
	pool      = "10.64.0.0/26" // It holds both private pools.
)

// patience is for a cluster with no fault on it to become healthy. With --untimed it only ends a run that hangs.
var patience = 45 * time.Second

type cluster struct {
	palisade, dir      string
	controllers, hosts []*machine
	operator           *client.Client
	loader             *client.Client   // the operator, for the load: it hides no 429
	direct             []*client.Client // the operator, at one controller each and with no retries
	fresh              []*client.Client // the same, on a new connection each time, so that no dead one delays it
}

// build follows docs/start/deployment.md.
func (c *cluster) build(ctx context.Context, controllers int, helpers net.Addr) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	config := filepath.Join(c.dir, "operator.json")
	if err := os.Setenv("PALISADE_CONFIG", config); err != nil {
		return err
	}
	for i := range controllers {
		m := c.machine("ctl", i, 1, "controller")
		m.volume = m.dir
		c.controllers = append(c.controllers, m)
		enrol := func(m *machine) error { return c.join(m, "controller") }
		if i == 0 {
			enrol = func(m *machine) error {
				return m.run(c.palisade, "init", "--address", m.address, "--dir", m.dir, "--name", m.name, "--zone", m.zone)
			}
		}
		wait := func(*machine) error {
			if i == zoneCount { // One zone has half of the voters, so the status fails until the next has joined.
				return nil
			}
			return run(c.palisade, "status", "--wait", max(time.Minute, patience).String())
		}
		if err := each([]*machine{m}, (*machine).powerOn, enrol, (*machine).mountDisk, (*machine).start, wait); err != nil {
			return err
		}
	}
	if err := run(c.palisade, "controller", "list", "--save"); err != nil {
		return err
	}
	hosts := hostCount
	if *untimed {
		hosts = guestCount // so that most faults meet a guest
	}
	for i := range hosts {
		m := c.machine("host", i, 11, "agent")
		m.helper = []string{self, "--palisade", c.palisade, "--driver", helpers.String(), "--name", m.name, "--dir", m.dir, "helper"}
		c.hosts = append(c.hosts, m)
		if *guestImage != "" { // Its store is to lose what was not synced.
			m.command, m.volume = append(m.command, "--vms", "qemu"), filepath.Join(m.dir, "qemu")
			if err := errors.Join(os.MkdirAll(m.volume, 0o700), m.mountDisk()); err != nil {
				return err
			}
		} else {
			m.command = append(m.command, "--guest-dns", outsideAddress.String())
		}
	}
	enrol := func(m *machine) error {
		return c.join(m, "agent", "--rack", m.name, "--cpus", "64", "--memory-mib", "65536")
	}
	if err := errors.Join(routeFloating(c.hosts), each(c.hosts, (*machine).powerOn, enrol, (*machine).start)); err != nil {
		return err
	}
	return c.open(ctx)
}

// open readies a new cluster for its tenants.
func (c *cluster) open(ctx context.Context) error {
	if err := c.connect(); err != nil {
		return err
	}
	for _, spec := range []client.PoolSpec{{CIDR: "10.64.0.0/27"}, {CIDR: "10.64.0.32/28"}, {CIDR: floatingPool.String(), Floating: true}} {
		if _, err := c.operator.AddPool(ctx, spec); err != nil {
			return err
		}
	}
	// The status fails while a VM could reach any address of a host.
	if _, err := c.operator.CloseNetwork(ctx, gateway+"/32"); err != nil {
		return err
	}
	// Floating addresses are to pass between tenants within a run.
	if _, err := c.operator.SetNetwork(ctx, client.NetworkSettings{FloatingRestSeconds: new(0)}); err != nil {
		return err
	}
	return c.awaitHealth(ctx)
}

func (c *cluster) machine(kind string, i, base int, daemon string) *machine {
	name := fmt.Sprint(kind, i)
	dir := filepath.Join(c.dir, name)
	address := fmt.Sprint("192.0.2.", base+i)
	return &machine{name: name, zone: zoneName(i), address: address, api: address + ":7443", dir: dir, command: []string{c.palisade, daemon, "--dir", dir}}
}

func (c *cluster) join(m *machine, role string, flags ...string) error {
	token, err := output(exec.Command(c.palisade, "join-token", fmt.Sprint("--controller=", role == "controller")))
	if err != nil {
		return err
	}
	if err := os.WriteFile(m.dir+".token", []byte(token), 0o600); err != nil {
		return err
	}
	return m.run(append([]string{c.palisade, role, "join", "--address", m.address, "--dir", m.dir, "--name", m.name, "--zone", m.zone, "--token-file", m.dir + ".token"}, flags...)...)
}

// operatorConfig reads the file that `palisade init` wrote.
func operatorConfig() (client.Config, error) {
	text, err := os.ReadFile(os.Getenv("PALISADE_CONFIG"))
	if err != nil {
		return client.Config{}, err
	}
	var file struct {
		Endpoints []string
		CA, Token string
	}
	err = json.Unmarshal(text, &file)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(file.CA))
	return client.Config{Endpoints: file.Endpoints, Token: file.Token, TLS: &tls.Config{RootCAs: roots}}, err
}

func (c *cluster) connect() error {
	cfg, err := operatorConfig()
	if err != nil {
		return err
	}
	if *untimed {
		cfg.RetryFor = patience
	}
	if c.operator, err = client.New(cfg); err != nil {
		return err
	}
	cfg.NoRetryOverloaded = true
	if c.loader, err = client.New(cfg); err != nil {
		return err
	}
	for _, m := range c.controllers {
		cfg.Endpoints, cfg.RetryFor, cfg.HTTPClient = []string{m.api}, time.Nanosecond, nil
		direct, err1 := client.New(cfg)
		cfg.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: cfg.TLS.Clone(), DisableKeepAlives: true}}
		fresh, err2 := client.New(cfg)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		c.direct, c.fresh = append(c.direct, direct), append(c.fresh, fresh)
	}
	return nil
}

// awaitHealth waits until every controller says that all is well.
func (c *cluster) awaitHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i, direct := range c.direct {
		for {
			s, err := direct.Status(ctx)
			if err == nil && s.Healthy && s.Hosts[client.LeaseHeld] == len(c.hosts) {
				break
			}
			if err == nil {
				err = fmt.Errorf("hosts %v; %q", s.Hosts, s.Problems)
			}
			if !sleep(ctx, 200*time.Millisecond) {
				return fmt.Errorf("%s is not healthy: %w", c.controllers[i].name, err)
			}
		}
	}
	return nil
}

// leaderFirst lists the controllers.
func (c *cluster) leaderFirst(ctx context.Context) ([]*machine, error) {
	s, err := c.operator.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, ctl := range s.Controllers {
		if i := slices.IndexFunc(c.controllers, func(m *machine) bool { return m.name == ctl.Name }); ctl.Leader {
			return slices.Concat(c.controllers[i:], c.controllers[:i]), nil
		}
	}
	return c.controllers, nil
}

// sleep reports whether ctx outlived the pause.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
