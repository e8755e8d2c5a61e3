package qemu

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestASnapshotsDebtIsNotPricedAtALaterLimit(t *testing.T) {
	var g guest
	g.setLimits(vm.Limits{DiskMiB: 125})
	last := burst{to: tally{bytes: 600 << 20}, limits: g.limits.Load()}
	paidAfter := func(d time.Duration) bool { return last.isPaid(last.from.at.Add(d), g.limits.Load()) }

	g.setLimits(vm.Limits{DiskMiB: 125})
	if paidAfter(4*time.Second) || !paidAfter(5*time.Second) {
		t.Error("600 MiB at 125 MiB/s are not paid in the fifth second")
	}
	g.setLimits(vm.Limits{DiskMiB: 2})
	if !paidAfter(5 * time.Second) {
		t.Error("a lower limit has brought the debt back")
	}
}
