package disks

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// NothingSleeps is the promise that no step waits for a wake that never comes.
const NothingSleeps Promise = "At rest, waking every VM changes nothing"

// RunWithDrains empties hosts that have several tenants' guests, most of them with floating addresses.
func RunWithDrains(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.aiming = true // No step fails.
	w.apply(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 203<<24 | 113<<8, Bits: 24}, Floating: true}})
	w.tenants = append(w.tenants, w.apply(apply.Command{CreateTenant: &apply.CreateTenant{Name: "green"}}).Tenant)
	w.settle()
	for _, t := range w.tenants {
		w.create(t, w.hosts[0].id)
	}
	for _, v := range w.vms() {
		if w.IntN(4) > 0 {
			w.edit(v, "take a floating address", change.Edit{Take: &change.Take{VM: &model.VMRef{ID: v.ID}}})
		}
	}
	for round := 0; round < hostCount && w.Violation == ""; round++ {
		w.settle()
		w.maintain(slices.MaxFunc(w.hosts, func(a, b *host) int { return w.log.HostEntry(a.id).VMs - w.log.HostEntry(b.id).VMs }))
		for range w.IntN(steps) {
			w.now = w.now.Add(stepTime)
			w.proceed(pick(w, w.hosts), w.IntN(routineShare))
		}
		w.rest(4 * quietRounds)
		w.checkNothingSleeps()
		w.checkEnded()
	}
	w.checkRecovery()
	return w.Outcome
}

func (w *world) checkNothingSleeps() {
	woken, err := state.Load(bytes.NewReader(w.snapshot()))
	if err != nil {
		panic(err)
	}
	asleep := woken.Freeze()
	woken.WakeAll()
	for was := range asleep.AllVMs() {
		if now := woken.FindVM(was.ID); !reflect.DeepEqual(was, now) || !reflect.DeepEqual(asleep.Disk(was.Disk), woken.Disk(now.Disk)) {
			w.fail(NothingSleeps, "%+v becomes %+v", was, now)
		}
	}
}
