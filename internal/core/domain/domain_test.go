package domain

import (
	"slices"
	"strings"
	"testing"
)

func TestAPatternCoversOnlyItsNames(t *testing.T) {
	deep := strings.Repeat("a.", MaxWildcardLabels-1) + "org"
	for _, c := range []struct {
		pattern Pattern
		name    string
		want    bool
	}{
		{"pypi.org", "pypi.org.", true}, {"pypi.org", "PyPI.Org", true}, {"pypi.org", "a.pypi.org.", false}, {"pypi.org", "pypi.org.evil.test.", false},
		{"*.pypi.org", "a.pypi.org.", true}, {"*.pypi.org", "a.b.c.pypi.org.", true}, {"*.pypi.org", "pypi.org.", false}, {"*.pypi.org", "notpypi.org.", false},
		{"*.pypi.org", `evil\.pypi.org.`, false}, {"*.pypi.org", `evil\\.pypi.org.`, true}, {"*.org", `evil\.pypi.org.`, true}, {"pypi.org", `pypi.org\.`, false},
		{"*.pypi.org", "*.pypi.org.", true}, {"*.org", ".", false},
		{Pattern("*." + deep), strings.Repeat("x.", 100) + deep, true},
	} {
		name := NameOf(c.name)
		if got := slices.Contains(name.Covering, c.pattern.Digest()); got != c.want || len(name.Covering) > MostCovering || c.pattern.Check() != nil {
			t.Errorf("%s covers %s: %v, want %v", c.pattern, c.name, got, c.want)
		}
		if plain := Pattern(name.Text); plain.Check() == nil && c.pattern.Includes(plain) != c.want {
			t.Errorf("%s includes %s: %v", c.pattern, plain, !c.want)
		}
	}
}

// A name's own digest opens private addresses, which a wildcard's must not.
func TestNoNamesOwnDigestIsAWildcards(t *testing.T) {
	if NameOf("*.pypi.org.").Covering[0] == Pattern("*.pypi.org").Digest() {
		t.Error("a name whose first label is a star has the wildcard's digest as its own")
	}
}

func TestOnlyOneSpellingIsAPattern(t *testing.T) {
	for _, p := range []Pattern{
		"", "*", "*.", "PyPI.org", "pypi.org.", ".pypi.org", "a..b", "a*.org", "*.*.org", "a.*.org", "bücher.example", "a b.org", "192.0.2.1",
		Pattern(strings.Repeat("a", 64) + ".org"), Pattern(strings.Repeat("a.", 126) + "org"), Pattern("*." + strings.Repeat("a.", MaxWildcardLabels) + "org"),
	} {
		if p.Check() == nil {
			t.Errorf("%q is admitted", p)
		}
	}
}

func TestNoNameAndNoOtherPeerPassesForTheAPI(t *testing.T) {
	if slices.Contains(NameOf("Service:API.").Covering, API.Digest()) {
		t.Error("a query has the API's digest")
	}
	for peer, want := range map[string]bool{"service:api": true, "dns:service:api": false, "service:dns": false, "api": false} {
		if p, is := Named(peer); (is && p == API) != want {
			t.Errorf("%s is %q, %v", peer, p, is)
		}
	}
}
