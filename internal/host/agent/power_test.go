package agent

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (d *diskDriver) CutPower(_ context.Context, v id.VM) error {
	s := d.find(v)
	s.Phase = vm.Stopped
	return d.do("cut", v, s.Disk.Serial, func() { d.vms[v] = s })
}

func TestOnlyForceCutsThePowerOfAGuestThatIgnoresItsButton(t *testing.T) {
	for name, test := range map[string]struct {
		steps []vm.Spec
		did   string
		says  vm.Phase
	}{
		"a stop":            {[]vm.Spec{{Stopped: true}}, "press 0", vm.Ignored},
		"a reboot":          {[]vm.Spec{{}}, "press 0", vm.Ignored},
		"a second stop":     {[]vm.Spec{{Stopped: true}, {Stopped: true}}, "press 0, press 0", vm.Ignored},
		"a forced stop":     {[]vm.Spec{{Stopped: true}, {Stopped: true, Force: true}}, "press 0, cut 1", vm.Stopped},
		"a forced reboot":   {[]vm.Spec{{Force: true}}, "cut 1, start 1", vm.Running},
		"a stop called off": {[]vm.Spec{{Stopped: true}, {Resumes: true}}, "press 0", vm.Running},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDiskDriver(runs(vm.Spec{ID: 1, Tenant: 1, Serial: 1, Boot: 1}))
			d.deaf = true
			var steps []vm.Assignment
			for i, spec := range test.steps {
				spec.ID, spec.Tenant, spec.Serial, spec.Boot = 1, 1, 1, uint32(i+2)
				steps = append(steps, vm.Assignment{Specs: []vm.Spec{spec}})
			}
			said, _ := d.live(t, steps)
			if did := strings.Join(d.did[1], ", "); did != test.did || len(said) != 1 || said[0].Phase != test.says {
				t.Errorf("%s did %q, and says %+v", name, did, said)
			}
		})
	}
}
