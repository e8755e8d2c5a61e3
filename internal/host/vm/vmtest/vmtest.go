// Package vmtest is the conformance suite that every driver.Driver passes.
package vmtest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// patience bounds the wait for a status that must come. Only a failing test waits that long.
const patience = time.Minute

// Harness is a driver that has no VM yet, and what only its own test can do.
type Harness struct {
	Driver driver.Driver
	// Template is completed with an id, an address and a boot number for each VM.
	Template vm.Spec
	// Crash ends a running VM behind the driver's back.
	Crash func(id.VM)
	// Reopen closes the driver and opens another, as a restarted agent does. It is nil if VMs end with their agent.
	Reopen func() driver.Driver
}

// Run takes two VMs through their lives. It leaves none behind if it passes.
func Run(t *testing.T, h Harness) {
	ctx, d := t.Context(), h.Driver
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec := func(n uint32, boot uint32) vm.Spec {
		s := h.Template
		s.ID, s.Addr, s.Boot = id.VM(n)<<32|0xfeed, policy.Addr(0x0a400200+n), boot
		s.Tenant, s.Serial = 1, uint64(n)
		return s
	}
	a, b := spec(1, 1), spec(2, 7)
	is := func(s vm.Spec, phase vm.Phase) vm.Status {
		return vm.Status{ID: s.ID, Boot: s.Boot, Phase: phase, Instance: s.Instance(), Size: s.Size()}
	}
	expect := func(want ...vm.Status) {
		t.Helper()
		if got := d.List(); !same(got, want) {
			t.Fatalf("the driver lists %+v, want %+v", got, want)
		}
	}

	// A VM that the driver does not have is no error to end, and cannot be called.
	must(d.Stop(ctx, a.ID))
	must(d.Destroy(ctx, a.ID))
	if _, err := d.Call(ctx, vm.Call{VM: a.ID, Console: true}); !errors.Is(err, vm.ErrNotRunning) {
		t.Errorf("calling a missing VM gave %v", err)
	}
	expect()

	var starts errgroup.Group
	starts.Go(func() error { return d.Start(ctx, a) })
	starts.Go(func() error { return d.Start(ctx, b) })
	must(starts.Wait())
	expect(is(a, vm.Running), is(b, vm.Running))

	must(d.Stop(ctx, a.ID))
	must(d.Stop(ctx, a.ID))
	expect(is(a, vm.Stopped), is(b, vm.Running))

	if h.Reopen != nil {
		d = h.Reopen()
		expect(is(a, vm.Stopped), is(b, vm.Running))
	}

	a = spec(1, 3)
	must(d.Start(ctx, a))
	expect(is(a, vm.Running), is(b, vm.Running))

	h.Crash(b.ID)
	crashed := []vm.Status{is(a, vm.Running), is(b, vm.Crashed)}
	for start := time.Now(); !same(d.List(), crashed) && time.Since(start) < patience; {
		time.Sleep(10 * time.Millisecond)
	}
	expect(crashed...)
	if !slices.ContainsFunc(d.List(), func(s vm.Status) bool { return s.ID == b.ID && s.Reason != "" }) {
		t.Error("the crash has no reason")
	}

	must(d.Stop(ctx, b.ID))
	expect(is(a, vm.Running), is(b, vm.Stopped))

	b = spec(2, 8)
	must(d.Start(ctx, b))
	must(d.Destroy(ctx, a.ID))
	expect(is(b, vm.Running))
	must(d.Destroy(ctx, b.ID))
	expect()
	if h.Reopen != nil {
		d = h.Reopen()
		expect()
	}
}

// same compares statuses in any order, and without their reasons.
func same(got, want []vm.Status) bool {
	return len(got) == len(want) && !slices.ContainsFunc(got, func(s vm.Status) bool {
		s.Reason = ""
		return !slices.Contains(want, s)
	})
}
