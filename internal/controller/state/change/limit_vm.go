package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// LimitVM gives a VM limits of its own, with no restart. It is for operators.
type LimitVM struct {
	VM     model.VMRef `cbor:"1,keyasint"`
	Limits LimitsPatch `cbor:"2,keyasint"`
	// Mark, unless nil, becomes the VM's LimitsMark.
	Mark *string `cbor:"1121,keyasint,omitzero"`
}

// maxLimitsMark is in bytes.
const maxLimitsMark = 100

func (l *LimitVM) check() *model.Error {
	return cmp.Or(l.VM.Check(), l.Limits.Check(), model.CheckText("mark", l.Mark))
}

func (*LimitVM) weigh(*scale) {}

func (l *LimitVM) apply(ed *Editor) *model.Error {
	if !ed.Operator {
		return model.Refuse(model.CodeForbidden, "", "only an operator can change a VM's limits")
	}
	if err := l.Limits.Check(); err != nil {
		return err
	}
	v, err := ed.editVM(l.VM)
	if err != nil {
		return err
	}
	if l.Limits.ApplyTo(&v.Limits); l.Mark != nil {
		v.LimitsMark, err = model.CleanText("mark", *l.Mark, maxLimitsMark)
	}
	return err
}

// maxLimit is beyond any host, in each limit's unit.
const maxLimit = 1_000_000

// LimitsPatch sets the limits that are not nil. Zero goes back to the default.
type LimitsPatch struct {
	Bandwidth *int `cbor:"1,keyasint,omitzero"`
	DiskIOPS  *int `cbor:"2,keyasint,omitzero"`
	DiskMiB   *int `cbor:"3,keyasint,omitzero"`
}

func (p *LimitsPatch) Check() *model.Error {
	if *p == (LimitsPatch{}) {
		return model.Refuse(model.CodeInvalid, "", "give at least one of bandwidth_mbit, disk_iops and disk_mib_per_second")
	}
	check := func(field string, n *int) *model.Error {
		if n != nil && (*n < 0 || *n > maxLimit) {
			return model.Refuse(model.CodeInvalid, field, "a limit is from 1 to %d, or 0 for the default", maxLimit)
		}
		return nil
	}
	return cmp.Or(check("bandwidth_mbit", p.Bandwidth), check("disk_iops", p.DiskIOPS), check("disk_mib_per_second", p.DiskMiB))
}

func (p *LimitsPatch) ApplyTo(l *vm.Limits) {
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
