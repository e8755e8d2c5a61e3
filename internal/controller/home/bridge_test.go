package home

import (
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

func TestAnUpgradeWithNoProperBridgeNamesTheProgramAndChangesNothing(t *testing.T) {
	dir := filepath.Join(released(t), "logged")
	c := open(t, dir)
	before := filesIn(t, dir)
	for _, program := range []string{filepath.Join(dir, "missing"), dir, "/bin/true", "/bin/false", "/bin/echo"} {
		t.Setenv(handover.BridgeVariable, program)
		err := c.Upgrade(t.Context(), slog.New(slog.DiscardHandler))
		if err == nil || !strings.Contains(err.Error(), program) || !strings.Contains(err.Error(), "palisade-bridge") {
			t.Errorf("with %s the upgrade says: %v", program, err)
		}
		if !maps.Equal(before, filesIn(t, dir)) {
			t.Fatalf("with %s the folder has changed", program)
		}
	}
}
