package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// These are from usage.md.
const (
	usageLags = 20 * time.Second
	datedLate = 15 * time.Second
)

// bill is one controller's report on all tenants.
type bill struct {
	Period span
	Gaps   []span
	Untold []span
	VMs    map[string]client.VMUsage // by name
}

// meter counts the datagrams of a VM that sends and gets nothing else.
type meter struct {
	Sent, Received int
	Delivered      int // of those that it sent
}

const meteredPayload, meteredPacket = 1000, 1028

// keepMetering has two VMs of a tenant outside the record send each other datagrams of one size.
func (a *audit) keepMetering(ctx, load context.Context) error {
	names := []string{"meter-a", "meter-b"}
	pair, _, err := a.sideTenant(ctx, "metered", names...)
	if err != nil {
		return err
	}
	sent := make([]int, len(pair))
	for sleep(load, 50*time.Millisecond) {
		for i, v := range pair {
			from, to := a.socketsOf(v), a.socketsOf(pair[1-i])
			sent[i]++
			from.link.post(order{Verb: sendDatagram, Guest: from.handle, Tag: untagged, Size: meteredPayload,
				From: netip.AddrPortFrom(from.Address, clientPort), To: netip.AddrPortFrom(to.Address, steadyPort)})
		}
	}
	time.Sleep(flight)
	a.note(func(r *record) {
		r.Meters = map[string]meter{}
		for i, v := range pair {
			r.Meters[names[i]] = meter{sent[i], a.untaggedAt[v.sockets.VM], a.untaggedAt[pair[1-i].sockets.VM]}
		}
	})
	return nil
}

// tryUsage asks every controller for the whole run's usage, and the first also for that of its two halves.
func (a *audit) tryUsage(ctx context.Context) error {
	var end instant
	a.note(func(r *record) { end = r.Ended + usageLags }) // The last bytes count when they are collected.
	sleep(ctx, end+usageLags-now())
	ask := func(api *client.Client, period span, into *[]bill) error {
		b := bill{Period: period, VMs: map[string]client.VMUsage{}}
		for page, err := range api.Usage(ctx, "", began.Add(period.From).Truncate(time.Second), began.Add(period.To).Truncate(time.Second)) {
			if err != nil {
				return fmt.Errorf("usage: %w", err)
			}
			for _, gap := range page.Gaps {
				b.Gaps = append(b.Gaps, span{gap.From.Sub(began), gap.To.Sub(began)})
			}
			for _, gap := range page.Untold {
				b.Untold = append(b.Untold, span{gap.From.Sub(began), gap.To.Sub(began)})
			}
			for _, row := range page.Items {
				if row.Name != "" {
					b.VMs[row.Name] = row
				}
			}
		}
		a.note(func(*record) { *into = append(*into, b) })
		return nil
	}
	for _, direct := range a.direct {
		if err := ask(direct, span{0, end}, &a.record.Bills); err != nil {
			return err
		}
	}
	if err := ask(a.operator, span{0, end / 2}, &a.record.PartBills); err != nil {
		return err
	}
	return ask(a.operator, span{end / 2, end}, &a.record.PartBills)
}

// usage holds the reports to each other, to the VMs' lives and to the meters.
func (c *checker) usage() {
	if len(c.Bills) == 0 {
		return
	}
	whole := c.Bills[0]
	for i, b := range c.Bills {
		c.expect(usageTold, reflect.DeepEqual(b, whole), func() string { return fmt.Sprintf("controller %d reports other usage than the first", i) })
	}
	for _, gap := range slices.Concat(whole.Gaps, whole.Untold) {
		caused := gap.To < c.Loaded || c.anyFault(func(f *fault) bool { return f.Outage && f.Start-usageLags <= gap.From && gap.To <= f.Healthy })
		c.expect(usageTold, caused, func() string { return fmt.Sprintf("no outage explains the gap %v%s", gap, c.during(gap.To)) })
	}
	deletions := map[string]*change{}
	for _, ch := range c.accepted {
		for _, e := range ch.Edits {
			deletions[string(e.DeleteVM)] = ch
		}
	}
	for _, ch := range c.accepted {
		if len(ch.Edits) > 0 && ch.Edits[0].CreateVM != nil && ch.Answered < whole.Period.To {
			name := ch.Edits[0].CreateVM.Name
			c.hours(whole, name, ch, deletions[name])
			c.partsAddUp(whole, name)
		}
	}
	for name, m := range c.Meters {
		c.bytes(whole.VMs[name], m)
	}
}

// hours checks that a VM is billed for its address from its creation to its deletion, less the gaps, and for its CPU no longer.
func (c *checker) hours(b bill, name string, creation, deletion *change) {
	dated := func(ch *change) span {
		if ch == nil {
			return span{b.Period.To - time.Second, b.Period.To}
		}
		if c.anyFault(func(f *fault) bool { return f.Leader && f.overlaps(ch.Asked, ch.Answered+datedLate, healing) }) {
			return span{ch.Asked - time.Second, ch.Answered + datedLate}
		}
		return span{ch.Asked - time.Second, ch.Answered + time.Second}
	}
	counted := func(from, to instant) instant {
		d := max(0, to-from)
		for _, gap := range b.Gaps {
			d -= max(0, min(to, gap.To)-max(from, gap.From))
		}
		return d
	}
	born, died, row := dated(creation), dated(deletion), b.VMs[name]
	// In an untold time a VM counts while its host saw it. That may be less than its life, but never before it was asked for, or after its deletion took effect.
	for _, untold := range b.Untold {
		if born.From <= untold.To && untold.From <= born.To {
			born.To = max(born.To, untold.To)
		}
		if deletion != nil && died.From <= untold.To && untold.From <= died.To {
			died = span{min(died.From, untold.From), max(died.To, min(untold.To, cmp.Or(deletion.Confirmed, untold.To)+datedLate))}
		}
	}
	least, most := counted(born.To, died.From), counted(born.From, died.To)
	got := time.Duration(row.AddressHours * float64(time.Hour)).Round(time.Second)
	c.expect(usageTold, least <= got && got <= most && row.CPUHours <= row.AddressHours, func() string {
		return fmt.Sprintf("%s, created at %v, had its address for %v to %v, and is billed for %v: %+v", name, creation.Asked, least, most, got, row)
	})
}

func (c *checker) partsAddUp(whole bill, name string) {
	const rounding = 1e-5 // of an hour
	rest := whole.VMs[name]
	for _, part := range c.PartBills {
		rest.AddressHours -= part.VMs[name].AddressHours
		rest.CPUHours -= part.VMs[name].CPUHours
	}
	c.expect(usageTold, math.Abs(rest.AddressHours)+math.Abs(rest.CPUHours) < rounding, func() string { return fmt.Sprintf("the halves of the run leave %+v", rest) })
}

// bytes checks that no datagram is counted twice, and none is left out unless the report says so.
func (c *checker) bytes(row client.VMUsage, m meter) {
	why := func() string {
		return fmt.Sprintf("a VM had %+v datagrams of %d bytes, and is billed for %+v", m, meteredPacket, row)
	}
	sent, received := int(row.SentBytes), int(row.ReceivedBytes)
	// Its peer sent as many as it did.
	c.expect(usageTold, max(sent, received) <= m.Sent*meteredPacket && row.SentOutsideBytes+row.ReceivedOutsideBytes == 0, why)
	c.expect(usageTold, row.BytesIncomplete || sent >= m.Delivered*meteredPacket && received >= m.Received*meteredPacket, why)
}
