package daemon

import (
	"os"
	"regexp"
	"testing"
)

// In a mount namespace of its own, a unit would seal the store for itself alone.
func TestTheUnitsThatSealTheStoreShareTheMachinesMounts(t *testing.T) {
	ownMounts := regexp.MustCompile(`(?m)^(Protect|Private|ReadOnly|ReadWrite|Inaccessible|(No)?ExecPaths|Bind|Temporary|Root|Mount|DynamicUser|ProcSubset|LogNamespace).*`)
	for _, name := range []string{"seal", "agent"} {
		unit, err := os.ReadFile("../../../packaging/palisade-" + name + ".service")
		if setting := ownMounts.Find(unit); err != nil || setting != nil {
			t.Errorf("the %s unit has %q (%v)", name, setting, err)
		}
	}
}
