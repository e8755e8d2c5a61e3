package signin

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestAStarStandsForAnyTextAndNothingElseIsSpecial(t *testing.T) {
	for _, c := range []struct {
		pattern, text string
		want          bool
	}{
		{"ops", "ops", true}, {"ops", "devops", false}, {"ops", "ops2", false}, {"ops", "OPS", false}, {"o.s", "ops", false},
		{"*@acme.com", "a@acme.com", true}, {"*@acme.com", "a@acme.com.evil", false}, {"*@acme.com", "a@acmexcom", false},
		{"repo:acme/*:main", "repo:acme/a/b:main", true}, {"repo:acme/*", "repo:acme2/x", false},
		{"ab*ba", "aba", false}, {"a*b*c", "abbc", true}, {"a*b*c", "acb", false}, {"*", "", true},
	} {
		if got := matches(c.pattern, c.text); got != c.want {
			t.Errorf("%q matches %q: %v", c.pattern, c.text, got)
		}
	}
}

func TestClaimsAreReadInEachFormThatProvidersGiveThem(t *testing.T) {
	var said claims
	decoder := json.NewDecoder(strings.NewReader(`{"sub": "` + strings.Repeat("x", 70) + `", "id": 12345678901234567890, "on": true, "none": null,
		"realm": {"roles": ["a", {"b": 1}, "c"]}, "https://acme.com/team": "t", "kubernetes.io": {"pod.v1": {"name": "p"}}, "email": "a@acme.com"}`))
	if decoder.UseNumber(); decoder.Decode(&said) != nil {
		t.Fatal("no JSON")
	}
	for name, want := range map[string]string{"id": "12345678901234567890", "on": "true", "none": "", "realm.roles": "a c", "realm": "", "https://acme.com/team": "t", "on.x": "", "kubernetes.io.pod.v1.name": "p"} {
		if got := said.values(name); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
	if got := said.name(); got != strings.Repeat("x", 60)+"..." {
		t.Errorf("with an address that is not verified, the name is %q", got)
	}
}
