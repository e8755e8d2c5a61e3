package agent

import (
	"context"
	"log/slog"
	"net"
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

// closedSocket is a witness's socket that hears nothing.
type closedSocket struct{ net.PacketConn }

func (closedSocket) LocalAddr() net.Addr                    { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }
func (closedSocket) SetReadDeadline(time.Time) error        { return nil }
func (closedSocket) ReadFrom([]byte) (int, net.Addr, error) { return 0, nil, net.ErrClosed }

// promptController grants every renewal at once, and notes which VMs it is told are running.
type promptController struct {
	Link
	agent   *daemon
	seq     uint64
	running []id.VM
}

func (c *promptController) Send(m *wire.Up) error {
	for _, s := range m.Reports {
		c.running = append(c.running, s.ID)
	}
	if m.Renew != nil {
		go c.update(&wire.Update{From: 1, To: 1, Renewed: m.Renew.Nonce})
	}
	return nil
}

func (c *promptController) update(u *wire.Update) {
	c.agent.do(func(now time.Time) {
		c.seq++
		u.Seq, c.agent.link = c.seq, c
		c.agent.core.Receive(now, c.agent.core.link.id, &wire.Down{Update: u})
	})
}

func (c *promptController) heardRunning() (vms []id.VM) {
	c.agent.do(func(time.Time) { vms = slices.Sorted(slices.Values(c.running)) })
	return vms
}

// serve runs an agent until the test ends, and gives it a session and VMs.
func serve(t *testing.T, f *userspace.Core, driver driver.Driver, vms ...id.VM) *promptController {
	d := newDaemon(t.Context(), Config{
		Host: 1, Dir: t.TempDir(), Controllers: []string{"controller"}, Filter: f, Driver: driver,
		Tunnel: netip.MustParseAddrPort("127.0.0.1:2"), Witness: closedSocket{}, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
	})
	if err := d.start(); err != nil {
		t.Fatal(err)
	}
	go d.run() //nolint:errcheck // It ends with the test.
	synctest.Wait()
	c, specs := &promptController{agent: d}, of(1, vms...).specs
	c.update(&wire.Update{Reset: 1, To: 1, VMs: &specs, Standing: &wire.Standing{Session: 1, Lease: 5 * time.Second}})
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
					if synctest.Wait(); f.LeaseLeft() > 0 || len(c.heardRunning()) > 0 {
						t.Errorf("before its VMs had ports the host had %v of lease, and reported %v", f.LeaseLeft(), c.heardRunning())
					}
					time.Sleep(time.Nanosecond)
				}
				if synctest.Wait(); f.LeaseLeft() == 0 || !slices.Equal(c.heardRunning(), test.running) {
					t.Errorf("the host has %v of lease and reports %v, want a lease and %v", f.LeaseLeft(), c.heardRunning(), test.running)
				}
			})
		})
	}
}
