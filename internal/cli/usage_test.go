package cli

import "testing"

func TestNoNameIsAFormula(t *testing.T) {
	for name, want := range map[string]string{"=1+1": "'=1+1", "-db": "'-db", "@a": "'@a", "\t=1": `\t=1`, "db-1": "db-1", "": ""} {
		if got := textCell(name); got != want {
			t.Errorf("%q is written as %q, want %q", name, got, want)
		}
	}
}
