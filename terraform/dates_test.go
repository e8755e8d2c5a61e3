package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

const floatingAtA = "\nresource \"palisade_floating_address\" \"f\" { vm = palisade_vm.a.id }"

func TestACorrectedDateCostsNoStateAndNoAddress(t *testing.T) {
	w, s := newWorkspace(t), new(stage)
	w.reroute(s.through)
	w.apply(vmWith("a", "") + floatingAtA)
	s.offset.Add(3)
	w.apply(vmWith("a", "")+floatingAtA, "No changes")
	s.offset.Add(-5)
	w.apply(vmWith("a", ""), "1 destroyed")
	if held := must(client.All(w.FloatingAddresses(t.Context()))); len(held) > 0 {
		t.Errorf("%+v is left", held)
	}
}

// A state of 0.6.0 has dates in place of marks. Each case has the calendar's offset when it was written, and when it is read.
func TestAStateThatHasDatesIsReadOrRefusedAndNeverForgetsAnAddress(t *testing.T) {
	for name, c := range map[string]struct {
		written, read int64
		refusal       string
	}{
		"never set": {0, 0, ""}, "set since": {0, 3, ""}, "set before": {3, 3, ""}, "set before and since": {3, 5, "the cluster's date has been corrected"},
	} {
		t.Run(name, func(t *testing.T) {
			w, s := newWorkspace(t), new(stage)
			w.reroute(s.through)
			s.offset.Store(c.written)
			w.apply(vmWith("a", "") + floatingAtA)
			file, tenant := filepath.Join(w.dir, "terraform.tfstate"), must(w.Get(t.Context()))
			state := regexp.MustCompile(`"mark": ?"[^"]*",`).ReplaceAll(must(os.ReadFile(file)), nil)
			state = regexp.MustCompile(`mark m-\w+`).ReplaceAll(state, fmt.Append(nil, "created ", moment(tenant.Created).ValueString()))
			check(os.WriteFile(file, state, 0o600))
			s.offset.Store(c.read)
			if c.refusal != "" {
				w.fails("apply", vmWith("a", ""), c.refusal)
				return
			}
			w.apply(vmWith("a", ""), "1 destroyed")
			if address := w.vm("a").FloatingAddress; address != "" {
				t.Errorf("%s is still attached", address)
			}
		})
	}
}
