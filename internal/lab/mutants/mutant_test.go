package mutants

import (
	"path/filepath"
	"strings"
	"testing"
)

var root, _ = filepath.Abs("../../..")

// each runs a test for every mutant that it applies to, in parallel, with the mutant's -overlay flag.
func each(t *testing.T, applies func(Mutant) bool, test func(t *testing.T, m Mutant, overlay string)) {
	all, err := All()
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range all {
		if !applies(m) {
			continue
		}
		t.Run(m.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := m.Overlay(root, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			test(t, m, "-overlay="+overlay)
		})
	}
}

func TestEveryMutantFitsTheSource(t *testing.T) {
	each(t, func(Mutant) bool { return true }, func(*testing.T, Mutant, string) {})
}

func TestAnEditMustMatchOnce(t *testing.T) {
	const source = "package p\n\nfunc f() {\n\tif a.b {\n\t\tg()\n\t}\n\tg()\n}\n"
	for e, want := range map[Edit]string{
		{Old: "if a.b { g() }", New: "h()"}: "{\n\th()\n\tg()\n}",
		{Old: "g()"}:                        "occurs 2 times",
		{Old: "a.b", New: "a.b\n"}:          "changes nothing",
		{Old: "a.c"}:                        "occurs 0 times",
		{Old: "a.b", New: "("}:              "expected",
	} {
		got, err := e.apply([]byte(source))
		if err != nil {
			got = []byte(err.Error())
		}
		if !strings.Contains(string(got), want) {
			t.Errorf("%+v gave %q, want %q", e, got, want)
		}
	}
}
