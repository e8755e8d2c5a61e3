package state

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// TokenID names an API token or a join token. It is not secret.
type TokenID = id.APIToken

// RuleID is the id of a rule in a group. A rule that is removed and added again has the same id.
func RuleID(g id.Group, r policy.Rule) id.Rule {
	h := mix(uint64(g)<<32 | uint64(r.Peer))
	h = mix(h ^ (uint64(r.CIDR.Addr)<<32 | uint64(r.Lo)<<16 | uint64(r.Hi)))
	h = mix(h ^ (uint64(r.CIDR.Bits)<<16 | uint64(r.Direction)<<8 | uint64(r.Proto)))
	return id.Rule(max(h, 1))
}

// counters say how many ids of each kind have been drawn.
type counters struct {
	_                                   struct{} `cbor:",toarray"`
	Tenants, Groups, VMs, Hosts, Tokens uint64
}

// issue draws the next id of a kind. Ids are a permutation of the counter, so
// none repeats within an epoch until its width is used up. The permutation is
// keyed by the epoch, so that a restore does not issue the lost ids again in order.
func issue[ID ~uint32 | ~uint64](s *State, counter *uint64, bits int, taken func(ID) bool) ID {
	half := uint(bits / 2)
	mask := uint64(1)<<half - 1
	for {
		*counter++
		left, right := *counter>>half&mask, *counter&mask
		for round := range uint64(4) {
			key := mix(uint64(s.ledger.Epoch()) + round)
			left, right = right, left^mix(key^right)&mask
		}
		if next := ID(left<<half | right); next != 0 && !taken(next) {
			return next
		}
	}
}

// mix is SplitMix64's step. Stored ids depend on it, so it never changes.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
