package model

import "github.com/palisade-cloud/palisade/internal/core/fingerprint"

func (g *Group) Fingerprint() fingerprint.Sum {
	sum := FingerprintOf(g, g.RuleDescriptions)
	if g.SetTable != nil {
		sum = FingerprintOf(sum, g.SetTable.Slots, g.SetTable.Holders)
	}
	for _, d := range g.Ends {
		sum = FingerprintOf(sum, d.Rule, d.Set, d.Expires, d.Counted)
	}
	return sum
}

func FingerprintOf(values ...any) (sum fingerprint.Sum) {
	for _, v := range values {
		sum = sum.Then(fingerprint.Of(v))
	}
	return sum
}
