package importer

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// heirs makes an undated note of each disk for which a restore of an earlier release holds a VM.
var heirs = conversion{
	replaces: []string{"Disk.Succeeds", "Disk.MissingHeir", "Disk.StraysHeir", "VM.FormerDisks"},
	convert: func(old *handover.State, to *save.Records) error {
		for i, v := range old.VMs {
			to.VMs[i].HasUnlistedDisk = len(v.FormerDisks) > 0
		}
		later := map[id.Disk][]vm.Note{}
		for i, was := range old.Disks {
			d := to.Disks[i]
			add := func(to, disk id.Disk, on id.Host) {
				if to != 0 && disk != 0 && !slices.ContainsFunc(later[to], func(n vm.Note) bool { return n.Disk == disk }) {
					later[to] = append(later[to], vm.Note{Tenant: d.Tenant, VM: d.VM, Disk: disk, Host: on, Version: vm.Undated})
				}
			}
			add(d.ID, id.Disk(was.MissingHeir), 0)
			add(id.Disk(was.Succeeds), d.ID, d.Host)
			add(id.Disk(was.Succeeds), id.Disk(was.StraysHeir), 0)
		}
		for _, d := range to.Disks {
			if notes := later[d.ID]; d.Doubted && notes != nil {
				slices.SortFunc(notes, func(a, b vm.Note) int { return cmp.Compare(a.Disk, b.Disk) })
				d.Later = &model.LaterDisks{Notes: notes}
			}
		}
		return nil
	},
}
