package agent

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// promptController is an agent's socket. It grants every request at once, and notes which VMs it is told are running.
type promptController struct {
	agent   *daemon
	channel wire.Channel
	running []id.VM
	// reset answers the first pull.
	reset *wire.Pulled
	vms   *vm.Amendment
}

func (*promptController) Addr() netip.AddrPort { return netip.MustParseAddrPort("127.0.0.1:1") }

func (*promptController) Serve(context.Context, func(netip.AddrPort, []byte)) {}

func (c *promptController) Send(to netip.AddrPort, datagram []byte) {
	if wire.KindOf(datagram) == wire.KindPull {
		c.answerPull(policy.EndpointFrom(to), datagram)
		return
	}
	if wire.KindOf(datagram) == wire.KindReport {
		c.hearReport(datagram)
		return
	}
	var a wire.Ack
	if body, ok := c.channel.Open(datagram); !ok || a.Parse(body) != nil || a.Request == nil {
		return
	}
	grant := c.channel.Seal(nil, &wire.Grant{Request: a.Request.ID, Verdict: wire.Verdict{Session: 1}, Version: 1})
	go c.agent.do(func(now time.Time) { c.agent.core.Datagram(now, policy.EndpointFrom(to), grant) })
}

func (c *promptController) hearReport(datagram []byte) {
	var r wire.Report
	if body, ok := c.channel.Open(datagram); ok && wire.Unmarshal(body, &r) == nil {
		for _, s := range r.VMs {
			c.running = append(c.running, s.ID)
		}
	}
}

// answerPull sends one part, in place of which keyed gives the core its reset.
func (c *promptController) answerPull(from policy.Endpoint, datagram []byte) {
	var q wire.PullRequest
	if body, ok := c.channel.Open(datagram); !ok || wire.Unmarshal(body, &q) != nil || q.Pull == nil || q.Pull.Epoch != 0 {
		return
	}
	part := c.channel.Seal(nil, &wire.Parts{ID: q.ID, Turn: q.Turn, Size: 1, Bytes: []byte{0}})
	go c.agent.do(func(now time.Time) { c.agent.core.Datagram(now, from, part) })
}

// keyed is a daemon that needs no connection for its keys, and decodes nothing.
type keyed struct {
	*daemon
	keys wire.Keys
}

func (k keyed) AskForKeys(r *core.KeyRequest) {
	go k.do(func(time.Time) { k.core.Keyed(r, wire.EpochKeys{Epoch: 1, Keys: k.keys}, nil) })
}

func (k keyed) Decode(p *core.Pull, _ []byte) {
	reset, vms := k.Socket.(*promptController).reset, k.Socket.(*promptController).vms
	loaded := core.Catchup{Edit: policy.Edit{Tenant: reset.Update.Profile.Tenants[0]}, To: 1, Table: policy.NewTable()}
	go k.do(func(now time.Time) {
		k.core.Pulled(now, p, &core.Pulled{Pulled: reset, Amendment: vms, Catchups: []core.Catchup{loaded}}, nil)
	})
}

func (c *promptController) heardRunning() (vms []id.VM) {
	c.agent.do(func(time.Time) { vms = slices.Compact(slices.Sorted(slices.Values(c.running))) })
	return vms
}

func opened(d driver.Driver) func() (driver.Driver, func(), error) {
	return func() (driver.Driver, func(), error) { return d, func() {}, nil }
}

// serve runs an agent until the test ends, and gives it a session and VMs.
func serve(t *testing.T, f *userspace.Core, driver driver.Driver, vms ...id.VM) *promptController {
	keys := wire.Keys{Link: wire.Key{1}}
	c := &promptController{channel: new(wire.Sender).Channel(1, keys.Link)}
	d := newDaemon(t.Context(), Config{
		Host: 1, Dir: t.TempDir(), Controllers: []string{"controller"}, Filter: f, OpenDriver: opened(driver),
		Tunnel: netip.MustParseAddrPort("127.0.0.1:2"), Socket: c, Log: slog.New(slog.DiscardHandler),
	})
	c.agent = d
	const tenant = 1
	profile := &wire.Profile{Session: 1, Tunnel: policy.EndpointFrom(d.Tunnel), Addr: policy.EndpointFrom(c.Addr()), Tenants: []id.Tenant{tenant}}
	c.reset = &wire.Pulled{Epoch: 1, Reset: true, Update: wire.Update{To: 1, Profile: profile}}
	c.vms = of(vms...)
	for i := range c.vms.Specs {
		c.vms.Specs[i].Tenant = tenant
	}
	if err := d.start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = d.runVMs(t.Context()) }()
	synctest.Wait()
	d.do(func(time.Time) {
		d.core.Env = keyed{d, keys}
		d.core.SetControllers([]policy.Endpoint{{Addr: 1, Port: 1}})
	})
	synctest.Wait()
	return c
}

func TestFirstLeaseWaitsForTheVMsPorts(t *testing.T) {
	const quick, slow id.VM = 1, 2
	for name, test := range map[string]struct {
		vms         []id.VM
		left        fates
		restarted   bool
		startTime   time.Duration // of the slow VM
		leasedAfter time.Duration
		running     []id.VM
	}{
		"a reboot":                {vms: []id.VM{quick, slow}, left: fates{}, startTime: time.Second / 5, leasedAfter: time.Second / 5, running: []id.VM{quick, slow}},
		"a start that hangs":      {vms: []id.VM{quick, slow}, left: fates{}, startTime: time.Hour, leasedAfter: bootPatience, running: []id.VM{quick}},
		"a host with no VM":       {left: fates{}},
		"a VM that already runs":  {vms: []id.VM{quick, slow}, left: fates{quick: running}, startTime: time.Hour, running: []id.VM{quick}},
		"a lease may be in force": {vms: []id.VM{quick, slow}, left: fates{}, restarted: true, startTime: time.Hour, running: []id.VM{quick}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: boottime.Now})
				if test.restarted {
					if err := f.Apply(&policy.Update{Epoch: 1, To: 1, Reset: true}); err != nil {
						t.Fatal(err)
					}
				}
				c := serve(t, f, &fateDriver{fates: test.left, takes: map[id.VM]time.Duration{slow: test.startTime}}, test.vms...)
				if test.leasedAfter > 0 {
					time.Sleep(test.leasedAfter - time.Nanosecond)
					synctest.Wait()
					if f.LeaseLeft() > 0 || len(c.heardRunning()) > 0 {
						t.Errorf("before its VMs had ports the host had %v of lease, and reported %v", f.LeaseLeft(), c.heardRunning())
					}
					time.Sleep(time.Nanosecond)
				}
				synctest.Wait()
				if f.LeaseLeft() == 0 || !slices.Equal(c.heardRunning(), test.running) {
					t.Errorf("the host has %v of lease and reports %v, want a lease and %v", f.LeaseLeft(), c.heardRunning(), test.running)
				}
			})
		})
	}
}
