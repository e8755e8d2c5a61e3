package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// twins counts what two tenants' VMs got, which have the same addresses on the same hosts. Only one tenant's send anything.
type twins struct{ AtSenders, AtSilent int }

// keepTwins gives both the pools as their range, so the other tenants' VMs have those addresses too. The senders take and give up a further range meanwhile.
func (a *audit) keepTwins(ctx, load context.Context) error {
	senders, api, err := a.sideTenantOf(ctx, client.TenantSpec{Name: "twin-loud", Ranges: []string{pool}}, "loud-1", "loud-2")
	if err != nil {
		return err
	}
	silent, _, err := a.sideTenantOf(ctx, client.TenantSpec{Name: "twin-silent", Ranges: []string{pool}}, "silent-1", "silent-2")
	if err != nil {
		return err
	}
	const further = "172.31.0.0/24"
	for edits := [2]client.Edit{{AddRange: further}, {RemoveRange: further}}; sleep(load, brief/2); edits[0], edits[1] = edits[1], edits[0] {
		for i, v := range senders {
			from, to := a.socketsOf(v), a.socketsOf(senders[1-i])
			from.link.post(order{Verb: sendDatagram, Guest: from.handle, Tag: untagged, Size: meteredPayload,
				From: netip.AddrPortFrom(from.Address, clientPort), To: netip.AddrPortFrom(to.Address, steadyPort)})
		}
		if err := a.enforce(ctx, api, edits[0]); err != nil {
			return fmt.Errorf("a change of ranges: %w", err)
		}
	}
	time.Sleep(flight)
	a.note(func(r *record) {
		r.Twins = new(twins)
		for i := range senders {
			r.Twins.AtSenders += a.untaggedAt[senders[i].sockets.VM]
			r.Twins.AtSilent += a.untaggedAt[silent[i].sockets.VM]
		}
	})
	return nil
}

func (c *checker) twins() {
	if t := c.Twins; t != nil {
		c.expect(theWall, t.AtSilent == 0 && t.AtSenders > 0, func() string {
			return fmt.Sprintf("of two tenants with one range, the one that sent got %d datagrams, and the other %d", t.AtSenders, t.AtSilent)
		})
	}
}
