package model

import "github.com/palisade-cloud/palisade/internal/core/fingerprint"

func FingerprintOf(values ...any) (sum fingerprint.Sum) {
	for _, v := range values {
		sum = sum.Then(fingerprint.Of(v))
	}
	return sum
}
