package agent

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Pull is one request, over TLS or in a fetch.
type Pull struct {
	wire.Pull
	From policy.Endpoint
	lane int
}

// Pulled is an answer, with its snapshots decoded.
type Pulled struct {
	*wire.Pulled
	Loads []policy.Load
}

// Decode does the work on an answer that need not hold up the Core.
func Decode(answer *wire.Pulled, host id.Host) (*Pulled, error) {
	p := &Pulled{Pulled: answer}
	if answer.Update.Profile == nil {
		return nil, wire.ErrMalformed
	}
	for i, s := range answer.Snapshots {
		facts, err := policy.AppendForHost(make([]byte, 0, len(s.Facts)+len(s.Since)), s.Facts, host)
		if err != nil {
			return nil, err
		}
		table, err := policy.LoadTable(append(facts, s.Since...), s.Floor)
		if err != nil {
			return nil, err
		}
		p.Loads, answer.Snapshots[i] = append(p.Loads, policy.Load{Tenant: s.Tenant, Table: table}), wire.Snapshot{}
	}
	return p, nil
}

func (c *Core) mustPull(i int) bool {
	switch {
	case c.replica == policy.Endpoint{}:
		return false
	case i == updateLane:
		return c.epoch != 0 && c.pulls[i].wanted
	case i == vmLane:
		load := &c.pulls[loadLane]
		// VMs come with a load, but do not wait to start or stop behind one that is long, or fails: a load is not sure to be fetched.
		return c.epoch != 0 && c.lacksVMs() && (load.heard.Sub(load.began) >= timing.Renew || load.failures > 0)
	}
	return c.epoch == 0 || len(c.loading) > 0 || c.lacksVMs() || !c.witness.Informed()
}

// lacksVMs is true of a new agent too, since no datagram repeats a profile that the last one had.
func (c *Core) lacksVMs() bool { return c.profile == nil || c.profile.VMsAt > c.reports.vmsAt }

func (c *Core) newPull(i int, from policy.Endpoint) *Pull {
	p := &Pull{Pull: wire.Pull{Token: c.token, Epoch: c.epoch, Head: c.head, VMsAt: c.reports.vmsAt, NoVMs: i == updateLane, Start: c.start()}, From: from, lane: i}
	p.Dark = c.checkedAt.After(c.leasedUntil)
	// If no changes continue its last reset, the same would befall the next. A dark host loses nothing by denying its tenants.
	p.Bare = c.epoch != 0 && c.head == c.resetTo && p.Dark
	if i == loadLane {
		p.Tenants, p.Held, p.Directory = true, slices.Clone(c.held), !c.witness.Informed()
	}
	return p
}

func (c *Core) pull(i int) {
	l := &c.pulls[i]
	p := c.newPull(i, l.from)
	l.open, l.wanted = p, false
	if i == loadLane {
		for j := range c.loading {
			c.loading[j].since, c.loading[j].ops = c.head, nil
		}
	}
	c.Env.Pull(p)
}

// Pulled takes the outcome of a pull.
func (c *Core) Pulled(now time.Time, p *Pull, answer *Pulled, err error) {
	l := &c.pulls[p.lane]
	fetched, relay := l.fetch.pull == p, l.fetch.relay
	if l.open != p && !fetched {
		return
	}
	if p.Token != c.token {
		*l = lane{}
		return
	}
	if err == nil {
		err = c.pulled(now, p, answer)
	}
	switch {
	case err != nil && fetched:
		c.Log.Warn("cannot use what was fetched from a controller", "controller", p.From.String(), "err", err)
		l.fetch = fetch{fruitless: l.fetch.fruitless + 1, due: now.Add(timing.Renew)}
		return
	case err != nil:
		c.failed(l, err)
		return
	case !fetched:
		relay = policy.Endpoint{}
	case l.open != nil:
		c.Env.Abandon(l.open)
	}
	*l, c.replica = lane{wanted: l.wanted && !fetched}, p.From
	c.useGrants(now)
	// A barrier may be waiting for what has just come.
	c.sendAck(c.replica, relay, c.acknowledgement(now, 0))
}

var errOldEpoch = errors.New("the controller is of an epoch that a restore has replaced: shut it down")

func (c *Core) pulled(now time.Time, p *Pull, answer *Pulled) error {
	u := &answer.Update
	if answer.Epoch == c.epoch && u.To < c.head {
		// Another replica has brought the host further meanwhile. The snapshots are still of use.
		answer.Reset = false
	} else if !answer.Reset && (answer.Epoch != c.epoch || u.From > c.head) {
		return policy.ErrOutOfOrder
	}
	if err := c.enter(answer.Epoch); err != nil {
		return err
	}
	if err := c.apply(now, u, nil, answer); err != nil {
		return err
	}
	if answer.Keys != c.memo.Keys {
		m := c.memo
		m.Keys = answer.Keys
		if err := c.remember(m); err != nil {
			return err
		}
	}
	if p.Directory && !c.witness.Informed() {
		entries, err := wire.ParseEntries(answer.Directory)
		if err != nil {
			return err
		}
		c.witness.Inform(entries)
	}
	if at := u.Profile.VMsAt; answer.Reset || !answer.NoVMs && at > c.reports.vmsAt {
		if err := c.reports.fillText(answer.VMs, answer.TextKept); err != nil {
			return err
		}
		c.assign(now, at, vm.Assignment{Specs: answer.VMs, Disks: answer.Disks, Store: answer.Store, RemovedImages: answer.RemovedImages})
	}
	return nil
}

// enter records an epoch, unless the host has left it.
func (c *Core) enter(epoch id.Epoch) error {
	seen := c.Saved.Epochs
	switch i := slices.Index(seen, epoch); {
	case i >= 0 && i == len(seen)-1:
		return nil
	case i >= 0:
		return errOldEpoch
	}
	c.Saved.Epochs = append(slices.Clone(seen), epoch)
	c.Env.Save(c.Saved)
	return nil
}
