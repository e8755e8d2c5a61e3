package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// That an assignment lacks a VM is no sign that anyone deleted it: the log may have been restored or rolled back,
// or the machine enrolled as another host. So a disk is deleted only by name, and any other is set aside.

// isOf reports whether what the driver has under a spec's id is that very VM.
func (r *reconciler) isOf(spec vm.Spec, s vm.Status) bool {
	if r.disks != nil && spec.Unclaimed {
		return s.Disk == spec.Disk() // no earlier release has made its disk
	}
	return s.Disk.Fits(spec.Disk()) && (s.Disk.Named() || !r.isDiscarded(s))
}

func (r *reconciler) isDiscarded(s vm.Status) bool {
	return slices.ContainsFunc(r.want.Discards, func(order vm.Discard) bool { return order.Covers(s) && !r.obeyed[order] })
}

// remove ends a VM that the assignment lacks.
func (r *reconciler) remove(ctx context.Context, s vm.Status) {
	remove := r.driver.Destroy
	if r.disks != nil && !r.isDiscarded(s) {
		remove = r.disks.SetAside
	}
	r.begin(ctx, goal{Stored: vm.Stored{VM: s.ID, Disk: s.Disk}, task: toRemove}, func(ctx context.Context) error { return remove(ctx, s.ID) })
}

// claim names a disk that an earlier release made, or takes a kept one back, without waiting for its VM's next start.
func (r *reconciler) claim(ctx context.Context, spec vm.Spec, s vm.Status) {
	if r.disks != nil && spec.Disk().Named() && !s.Disk.Named() && (s.Phase != 0 || slices.Contains(r.kept, stored(spec))) {
		r.begin(ctx, goal{Stored: stored(spec), task: toClaim}, func(ctx context.Context) error { return r.disks.Claim(ctx, spec) })
	}
}

func (r *reconciler) findDisks() {
	if r.disks == nil {
		return
	}
	kept, err := r.disks.Kept()
	if err == nil {
		r.kept, err = kept, r.disks.Rescan()
	}
	if err != nil && r.disksErr == nil {
		r.log.Error("cannot list the disks", "err", err)
	}
	r.disksErr = err
}

// discard deletes the kept disks that the log has ordered deleted, and returns a status for each order that is carried out.
func (r *reconciler) discard(ctx context.Context, have map[id.VM]vm.Status) (done []vm.Status) {
	obeyed := map[vm.Discard]bool{}
	for _, order := range r.want.Discards {
		w, busy := r.busy[order.VM]
		switch {
		case r.obeyed[order]:
		case r.disksErr != nil, order.Covers(have[order.VM]), busy && w.Disk.Fits(order.Disk):
			continue
		case slices.Contains(r.kept, order.Stored):
			r.begin(ctx, goal{Stored: order.Stored, task: toRemove}, func(context.Context) error { return r.disks.Discard(order.Stored) })
			continue
		}
		obeyed[order] = true
		done = append(done, vm.Status{ID: order.VM, Disk: order.Disk, Phase: vm.Discarded})
	}
	if r.disks != nil && !maps.Equal(obeyed, r.obeyed) {
		if err := r.disks.SaveObeyed(slices.Collect(maps.Keys(obeyed))); err != nil {
			r.log.Error("cannot note which disks have been deleted", "err", err)
		}
	}
	r.obeyed = obeyed
	return done
}

func (r *reconciler) recallObeyed() {
	if r.disks == nil {
		return
	}
	orders, err := r.disks.Obeyed()
	if err != nil {
		r.log.Error("cannot read which disks have been deleted", "err", err)
	}
	r.obeyed = map[vm.Discard]bool{}
	for _, order := range orders {
		r.obeyed[order] = true
	}
}
