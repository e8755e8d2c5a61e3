package hostcheck

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// silence is how long a guest that answered at once must answer nothing, to count as closed.
const silence = 2 * time.Second

// setUp gives the cluster the image, a tenant, floating addresses and a machine on the outside. They last until ctx ends.
func (c *check) setUp(ctx context.Context) error {
	image, err := c.serveImage(ctx)
	if err != nil {
		return err
	}
	hub, err := namespace.OwnHub()
	if err != nil {
		return err
	}
	defer hub.Close()
	if c.outside, err = hub.Add(namespace.MachineAddr(len(c.cluster.Hosts))); err != nil {
		return err
	}
	api := c.cluster.Client
	_, imageErr := api.AddImage(ctx, image)
	_, poolErr := api.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/28", Floating: true})
	_, tenantErr := api.CreateTenant(ctx, client.TenantSpec{Name: "check"})
	c.tenant = api.Tenant("check")
	return errors.Join(imageErr, poolErr, tenantErr, c.cluster.RouteFloating(ctx))
}

func (c *check) serveImage(ctx context.Context) (client.Image, error) {
	file, err := os.Open(c.Image)
	if err != nil {
		return client.Image{}, err
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return client.Image{}, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", netip.AddrPortFrom(namespace.HubAddr(200), 0).String())
	if err != nil {
		return client.Image{}, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() { // ends with the listener
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, c.Image) }))
	}()
	return client.Image{Name: "image", URL: "http://" + listener.Addr().String() + "/image", SHA256: hex.EncodeToString(sum.Sum(nil))}, nil
}

func (c *check) start(ctx context.Context) error {
	_, err := c.tenant.CreateVM(ctx, client.VMSpec{Name: guest, Host: "host-1", Image: "image", CPUs: 2, MemoryMiB: c.MemoryMiB, UserData: userData})
	if err != nil {
		return err
	}
	taken, err := c.tenant.TakeAddress(ctx, client.FloatingSpec{VM: guest})
	if err == nil {
		c.pinger, err = newPinger(c.outside, taken.Results[0].Address)
	}
	return err
}

func (c *check) allow(ctx context.Context) error {
	added, err := c.tenant.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.ICMP, CIDR: "0.0.0.0/0"})
	if err != nil {
		return err
	}
	c.rule = added.Results[0].Rule
	return c.awaitAnswer(ctx)
}

func (c *check) awaitAnswer(ctx context.Context) error {
	answered, err := c.pinger.ping(ctx)
	if err == nil && !answered {
		c.readConsole(context.WithoutCancel(ctx))
		return errors.New("the guest answers no ping; its image must boot by BIOS from virtio, and use DHCP")
	}
	return err
}

func (c *check) revoke(ctx context.Context) error {
	if _, err := c.tenant.RemoveRule(ctx, "default", c.rule); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	switch answered, err := c.pinger.ping(brief); {
	case err != nil:
		return err
	case answered:
		return errors.New("the filter let a ping pass that no rule allows")
	}
	return c.allow(ctx)
}

func (c *check) useDisk(ctx context.Context) error {
	_, err := c.awaitRound(ctx, 0)
	return err
}

// move relies on the hosts, which fail a live move unless all of the guest's memory is the same in both QEMUs.
func (c *check) move(ctx context.Context) error {
	if _, err := c.tenant.Change(ctx, []client.Edit{{MoveVM: &client.MoveVM{VM: guest, Host: "host-2"}}}); err != nil {
		return err
	}
	c.console = "" // The earlier output stays behind.
	round, err := c.awaitRound(ctx, 0)
	if err == nil {
		// That round may have written before the move. The next one has not.
		_, err = c.awaitRound(ctx, round)
	}
	if err != nil {
		return err
	}
	if strings.Contains(c.console, "palisade-check: round 1.") {
		return errors.New("the guest booted again")
	}
	return c.awaitAnswer(ctx)
}

func (c *check) stop(ctx context.Context) error {
	_, err := c.tenant.Change(ctx, []client.Edit{{StopVM: guest}})
	return err
}
