package main

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// tryRanges fills one to its last address.
func (r *rig) tryRanges() {
	const first = policy.Addr(172<<24 | 20<<16)
	full, wider := first.Network(19), first.Network(16)
	r.tenant = r.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: "ranged", Ranges: []policy.Prefix{full}}}).Tenant
	for left := int(full.Last() - first - 1); left > 0; left -= model.MaxVMsPerChange {
		r.must(r.edits(change.Edit{CreateVM: &change.CreateVM{Name: fmt.Sprint("v", left), Count: min(left, model.MaxVMsPerChange)}}))
	}
	r.try("create-vm-in-a-full-range", model.CodeQuota, change.Edit{CreateVM: &change.CreateVM{}})
	r.try("widen-range", "", change.Edit{AddRange: &wider}, change.Edit{RemoveRange: &full})
	r.try("narrow-range", "", change.Edit{RemoveRange: &wider}, change.Edit{AddRange: &full})
	r.try("remove-range-in-use", model.CodeInUse, change.Edit{RemoveRange: &full})
}
