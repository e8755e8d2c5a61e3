package main

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestAVMInEachZone(t *testing.T) {
	w := newWorkspace(t)
	config := func(settings string) string {
		return `data "palisade_zones" "all" {}` +
			vmCalled("a", "in-${each.key}", "for_each = data.palisade_zones.all.names\n zone = upper(each.key)\n spread_group = \"DB\"\n spread_over = \"zones\"\n"+settings)
	}
	w.apply(config(""), "3 added")
	w.apply(config(`user_data = "new"`), "3 destroyed") // each takes the seat of its predecessor
	if v := w.vm("in-zone-2"); v.Zone != "zone-2" || !v.ZoneRequired || v.SpreadGroup != "db" || v.SpreadOver != client.OverZones {
		t.Errorf("the VM is %+v", v)
	}
	w.fails("apply", config(`user_data = "new"`)+vmWith("b", "spread_group = \"db\"\n spread_over = \"zones\""), "needs a zone with no other VM of spread group db")
	for settings, why := range map[string]string{
		`zone = "none"`: "no zone none", `zone = ""`: "cannot be empty", `spread_over = "zones"`: "needs a spread_group", "spread_group = \"x\"\n spread_over = \"racks\"": "hosts or zones",
	} {
		w.fails("plan", vmWith("b", settings), why)
	}
}

func TestAVMIsReplacedOnlyForAZoneThatItIsNotIn(t *testing.T) {
	w, old := withVM(t)
	here, other := w.vm(old).Zone, "zone-1"
	if here == other {
		other = "zone-2"
	}
	w.apply(vmWith("a", fmt.Sprintf("zone = %q\n spread_group = \"g\"\n spread_over = \"hosts\"", here)), "1 changed, 0 destroyed")
	if v := w.vm(old); !v.ZoneRequired || v.SpreadGroup != "g" {
		t.Errorf("the VM is %+v", v)
	}
	w.apply(vmWith("a", ""), "1 changed, 0 destroyed")
	w.apply(vmWith("a", fmt.Sprintf("zone = %q", other)), "1 destroyed")
}
