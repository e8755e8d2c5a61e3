package state

import (
	"bytes"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestALoadThatHasAlteredAPageIsFound(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("wrens"), createVM("otter"))
	whole := snapshot(t, f.Live)
	for name, kind := range map[string]string{"wrens": "groups", "otter": "VMs"} {
		altered := []byte(save.Heading)
		for rest := whole[len(altered):]; len(rest) > 0; {
			var frame save.Frame
			rest = must(model.Decoding.UnmarshalFirst(rest, &frame))
			part := bytes.ReplaceAll(frame.Part, []byte(name), []byte("other"))
			altered = append(altered, model.Marshal(save.Frame{Part: part, CRC: crc32.ChecksumIEEE(part)})...)
		}
		if err := must(Load(bytes.NewReader(altered))).CheckLoaded(); err == nil || !strings.Contains(err.Error(), "the "+kind+" that") {
			t.Errorf("with %s renamed: %v", name, err)
		}
	}
}

func TestEachCopyOfTheStateHasItsOwnWideGroup(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("wide", manyRules(150)...))
	earlier := f.Freeze()
	f.change(removeRule("wide", manyRules(1)[0]), addRule("wide", tcp(9999, "default")))
	for range 2 {
		equal(t, "the earlier first port", earlier.Group(f.tenant, named("wide")).Rules[0].Lo, 0)
		equal(t, "the present first port", f.group("wide").Rules[0].Lo, 1)
	}
}

func TestUserDataOutlastsLaterWritesOfItsVM(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	edit := func(e change.Edit) model.Result {
		return f.Apply(&apply.Command{Actor: f.operator, Change: &change.Change{Tenant: f.tenant, Edits: []change.Edit{e}}})
	}
	for _, size := range []int{100, 900, 5000} {
		text := "#!/bin/sh\n" + strings.Repeat("x", size)
		key := edit(change.Edit{CreateVM: &change.CreateVM{UserData: text}}).VMs[0]
		read := f.FindVM(key)
		// With no copy frozen between them, these write in place.
		f.Apply(&apply.Command{Reports: []model.VMReport{{Host: read.Host, Status: vm.Status{ID: key, Boot: read.Boot, Phase: vm.Running}}}})
		edit(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: key}, Name: new("n" + key.String())}})
		equal(t, "the new name", f.FindVM(key).Name, "n"+key.String())
		equal(t, "the user data that was read before", read.UserData, text)
	}
}

func TestAnIdThatIsTooWideNamesNoVM(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	wide := f.vm("a").ID | 1<<id.VMBits
	equal(t, "found", f.FindVM(wide) != nil || f.VM(f.tenant, model.VMRef{ID: wide}) != nil, false)
}

func TestOnlyTheVMsThatDifferAreTouched(t *testing.T) {
	f := newFixture(t, 4, "10.0.0.0/24")
	f.change(createGroup("g"), createVMs("v", 100))
	earlier := f.Freeze()
	want := []id.VM{f.vm("v-3").ID, f.vm("v-50").ID}
	want = append(want, f.change(deleteVM("v-3"), addMember("g", "v-50"), addRule("g", allowAll), createVM("new")).VMs...)
	touched := each(f.Freeze().TouchedSince(earlier, func(id.Host) bool { return false }, func() {}), func(a model.Asset) id.VM { return a.VM })
	alike(t, "touched", touched, slices.Sorted(slices.Values(want)))
}
