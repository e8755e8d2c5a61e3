package agent

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// leaseGate keeps a host that has just booted from using a lease until its VMs have
// their ports. With a lease it counts as healthy, and must lose none of their packets.
//
// To extend a lease late is always safe, so the Core need not know.
type leaseGate struct {
	filter.Filter
	shut bool
	held []time.Time
}

// newLeaseGate shuts the gate only if that can stop no traffic: no lease is in force, and no VM runs.
// It opens the driver only if there is no lease to keep meanwhile.
func newLeaseGate(f filter.Filter, openDriver func() (driver.Driver, error)) (*leaseGate, error) {
	if s, err := f.State(); err != nil || s.Head != 0 {
		return &leaseGate{Filter: f}, err
	}
	opened, err := openDriver()
	if err != nil {
		return nil, err
	}
	runs := slices.ContainsFunc(opened.List(), func(s vm.Status) bool { return s.Phase == vm.Running })
	return &leaseGate{Filter: f, shut: !runs}, nil
}

// Extend implements filter.Filter.
func (g *leaseGate) Extend(t time.Time) error {
	if g.shut {
		g.held = append(g.held, t)
		return nil
	}
	return g.Filter.Extend(t)
}

// EndLease implements filter.Filter.
func (g *leaseGate) EndLease() error {
	g.held = nil
	return g.Filter.EndLease()
}

func (g *leaseGate) open() (err error) {
	for _, t := range g.held {
		err = errors.Join(err, g.Filter.Extend(t))
	}
	g.shut, g.held = false, nil
	return err
}
