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
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// promptController is an agent's socket. It grants every request at once, and notes which VMs it is told are running.
type promptController struct {
	agent   *daemon
	channel wire.Channel
	running []id.VM
}

func (*promptController) Addr() netip.AddrPort { return netip.MustParseAddrPort("127.0.0.1:1") }

func (*promptController) Serve(context.Context, func(netip.AddrPort, []byte)) {}

func (c *promptController) Send(to netip.AddrPort, datagram []byte) {
	var a wire.Ack
	if body, ok := c.channel.Open(datagram); !ok || a.Parse(body) != nil || a.Request == nil {
		return
	}
	for _, s := range a.Request.Reports {
		c.running = append(c.running, s.ID)
	}
	grant := c.channel.Seal(nil, &wire.Update{Token: 1, From: 1, To: 1, Answer: &wire.Answer{Request: a.Request.ID, Granted: 1}})
	go c.agent.do(func(now time.Time) { c.agent.core.Datagram(now, policy.EndpointFrom(to), grant) })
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
	if err := d.start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = d.runVMs(t.Context()) }()
	synctest.Wait()
	d.do(func(now time.Time) {
		const tenant = 1
		profile := &wire.Profile{Session: 1, Tunnel: d.core.Tunnel, Addr: d.core.Addr, Tenants: []id.Tenant{tenant}}
		answer := &wire.Pulled{Epoch: 1, Reset: true, Update: wire.Update{To: 1, Profile: profile}, VMs: of(vms...).Specs}
		for i := range answer.VMs {
			answer.VMs[i].Tenant = tenant
		}
		d.core.useKeys(wire.EpochKeys{Epoch: 1, Keys: keys})
		d.core.pulls.open = []*Pull{{}}
		loaded := Catchup{Edit: policy.Edit{Tenant: tenant}, To: 1, Table: policy.NewTable()}
		d.core.Pulled(now, d.core.pulls.open[0], &Pulled{Pulled: answer, Catchups: []Catchup{loaded}}, nil)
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
