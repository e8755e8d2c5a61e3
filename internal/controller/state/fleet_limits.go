package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// builtInLimits leave a VM's neighbours half of a gigabit uplink, and most of a SATA SSD.
var builtInLimits = vm.Limits{Bandwidth: 500, DiskIOPS: 3000, DiskMiB: 125}

// maxLimit is beyond any host, in each limit's unit.
const maxLimit = 1_000_000

// DefaultLimits returns those of a VM that has none of its own.
func (s *fleet) DefaultLimits() vm.Limits { return s.defaultLimits.Or(builtInLimits) }

// LimitsOf returns those that hold for a VM.
func (s *fleet) LimitsOf(v *VM) vm.Limits { return v.Limits.Or(s.DefaultLimits()) }

// LimitsPatch sets the limits that are not nil. Zero goes back to the default.
type LimitsPatch struct {
	Bandwidth *int `cbor:"1,keyasint,omitzero"`
	DiskIOPS  *int `cbor:"2,keyasint,omitzero"`
	DiskMiB   *int `cbor:"3,keyasint,omitzero"`
}

func (p *LimitsPatch) check() *Error {
	if *p == (LimitsPatch{}) {
		return refuse(CodeInvalid, "", "give at least one of bandwidth_mbit, disk_iops and disk_mib_per_second")
	}
	check := func(field string, n *int) *Error {
		if n != nil && (*n < 0 || *n > maxLimit) {
			return refuse(CodeInvalid, field, "a limit is from 1 to %d, or 0 for the default", maxLimit)
		}
		return nil
	}
	return cmp.Or(check("bandwidth_mbit", p.Bandwidth), check("disk_iops", p.DiskIOPS), check("disk_mib_per_second", p.DiskMiB))
}

func (p *LimitsPatch) applyTo(l *vm.Limits) {
	if p.Bandwidth != nil {
		l.Bandwidth = flow.Bandwidth(*p.Bandwidth)
	}
	if p.DiskIOPS != nil {
		l.DiskIOPS = uint32(*p.DiskIOPS)
	}
	if p.DiskMiB != nil {
		l.DiskMiB = uint32(*p.DiskMiB)
	}
}

func (out values) limits(l vm.Limits) values {
	out.number("bandwidth_mbit", int(l.Bandwidth))
	out.number("disk_iops", int(l.DiskIOPS))
	out.number("disk_mib_per_second", int(l.DiskMiB))
	return out
}

func (o *objects) shownLimits() shownObject {
	return shownObject{"", "default", values{}.limits(o.defaultLimits), []id.Tenant{id.Fleet}}
}

func (w *write) setDefaultLimits(p *LimitsPatch) *Error {
	if err := p.check(); err != nil {
		return err
	}
	was := w.DefaultLimits()
	p.applyTo(&w.defaultLimits)
	w.record(id.Fleet, "set the default limits of VMs")
	if w.DefaultLimits() != was {
		for _, h := range byKey(&w.hosts) {
			w.reassign(w.editHost(h.ID))
		}
	}
	return nil
}
