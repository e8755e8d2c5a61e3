package agent

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// shrinkEvery bounds what addresses that come and go can cost, since each change is a command, and is sent to every host.
const shrinkEvery = time.Minute

// others is what the host reports of its addresses. It gains one at once, and loses those that have gone only now and then.
type others struct {
	reported policy.Others
	shrunkAt time.Time
	// tooMany says that some address has found no room.
	tooMany bool
}

func (o *others) follow(now time.Time, addrs []policy.Addr) {
	kept := o.reported
	if now.Sub(o.shrunkAt) >= shrinkEvery {
		o.reported = policy.Others{}
		for a := range kept.All {
			if slices.Contains(addrs, a) {
				o.reported.Add(a)
			}
		}
	}
	if o.reported != kept {
		o.shrunkAt = now
	}
	o.tooMany = false
	for _, a := range addrs {
		o.tooMany = !o.reported.Add(a) || o.tooMany
	}
}

func (c *Core) followOthers(now time.Time, addrs []policy.Addr) {
	warned := c.others.tooMany
	if c.others.follow(now, addrs); c.others.tooMany && !warned {
		c.Log.Warn("the host has too many addresses; only some are closed to other hosts' VMs", "closed", c.others.reported)
	}
}

// inform takes the entries of all hosts. An agent of release 0.3.0 will have left the filter without their other addresses.
func (c *Core) inform(directory []byte) error {
	entries, err := wire.ParseEntries(directory)
	if err != nil {
		return err
	}
	u := &policy.Update{Epoch: c.epoch, From: c.head, To: c.head}
	for _, e := range entries {
		if e.Others != (policy.Others{}) && !c.witness.Knows(e.Host) { // or else the filter has had as new an entry
			u.Routes = append(u.Routes, e.Route)
		}
	}
	if len(u.Routes) > 0 {
		if err := c.toFilter(u); err != nil {
			c.epoch = 0
			return err
		}
	}
	c.witness.Inform(entries)
	return nil
}
