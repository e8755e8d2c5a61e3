package change

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// inRescue refuses to replace the disk of a VM that is being rescued.
func inRescue(name string) *model.Error {
	return model.Refuse(model.CodeConflict, "vm", "VM %s is in rescue, so its disk cannot be replaced; end that with `palisade vm unrescue`, after `palisade vm stop` if its own disk must not boot", name)
}

// checkRescues comes after placeVMs. It finds room for the rescues that a change begins, and keeps any edit from replacing a disk during one.
func (ed *Editor) checkRescues() *model.Error {
	var begun []*model.VM
	for _, diff := range ed.VMs.Diffs {
		switch v := diff.After; {
		case v == nil || v.Rescue == nil:
		case v.NextDisk != 0 && v.Transfer.To == 0:
			return inRescue(v.Name)
		case !v.Rescue.Equal(diff.Before.Rescue) && v.Rescue.SizeMiB != 0:
			begun = append(begun, v)
		}
	}
	if begun == nil {
		return nil
	}
	growth := ed.storeGrowth()
	for _, v := range begun {
		if h := ed.base.HostEntry(v.Host); growth[h.ID] > 0 && h.ReservedMiB+growth[h.ID] > h.OfferedMiB() {
			return model.Refuse(model.CodeNoCapacity, "image", "%s", NoRoomToRescue(v.Name, v.Rescue))
		}
	}
	return nil
}

// storeGrowth returns at least how much more of each host's store the change reserves.
func (ed *Editor) storeGrowth() map[id.Host]int {
	growth, arriving := map[id.Host]int{}, map[place.BaseOnHost]bool{}
	add := func(on id.Host, sizeMiB int, base model.BaseFile) {
		if arriving[place.BaseOnHost{Base: base, Host: on}] && base.Image != 0 {
			base = model.BaseFile{}
		}
		arriving[place.BaseOnHost{Base: base, Host: on}] = true
		growth[on] += ed.base.HostEntry(on).RoomFor(sizeMiB, base)
	}
	for _, staged := range ed.Staged {
		if staged.Host != 0 {
			add(staged.Host, staged.SizeMiB, staged.BaseFile())
		}
	}
	for _, diff := range ed.VMs.Diffs {
		was, now := cmp.Or(diff.Before, &store.NoVM), cmp.Or(diff.After, &store.NoVM)
		if image := ed.base.Image(now.Image); image != nil && now.Host != was.Host {
			add(now.Host, now.DiskMiB, image.BaseFile())
		} else {
			growth[now.Host] += vm.LayerRoomMiB(now.DiskMiB) - vm.LayerRoomMiB(was.DiskMiB)
		}
		if d := was.Rescue.Disk(); d != nil {
			growth[was.Host] -= vm.LayerRoomMiB(d.SizeMiB)
		}
		if d := now.Rescue.Disk(); d != nil {
			add(now.Host, d.SizeMiB, d.BaseFile())
		}
	}
	return growth
}

func NoRoomToRescue(name string, r *model.Rescue) string {
	return fmt.Sprintf("the host of VM %s has no room for a rescue disk of %d MiB with image %s; use a smaller image, or ask the operator to move the VM", name, r.SizeMiB, r.Image)
}
