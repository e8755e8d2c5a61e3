package change

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
)

// A draft drops an edit that sameVM does not notice.
func TestADraftNoticesEachFieldThatAnEditMaySet(t *testing.T) {
	// These never change, are set by other commands than changes, or change only together with a field that is noticed.
	follow := strings.Fields(`
		ID Tenant Created Version Addr Ranged Image SSHKeys UserData Snapshot
		Resumes MakesDisk LastOff Held Placed Pinned
		HasRun Reported Reason Signs DiskLost HasUnlistedDisk Serial Restored Console Heard
	`)
	for f := range reflect.TypeFor[model.VM]().Fields() {
		if f.Name == "_" {
			continue
		}
		var edited model.VM
		fieldtest.Fill(reflect.ValueOf(&edited).Elem().FieldByIndex(f.Index), "")
		if noticed := !sameVM(new(model.VM), &edited); noticed == slices.Contains(follow, f.Name) {
			t.Errorf("sameVM notices %s: %v; compare it there, or list it here", f.Name, noticed)
		}
	}
}
