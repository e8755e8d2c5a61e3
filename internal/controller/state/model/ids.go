package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// TokenID names an API token or a join token. It is not secret.
type TokenID = id.APIToken

// RuleID is the id of a rule in a group. A rule that is removed and added again has the same id.
func RuleID(g id.Group, r policy.Rule) id.Rule {
	h := Mix(uint64(g)<<32 | uint64(r.Peer))
	h = Mix(h ^ (uint64(r.CIDR.Addr)<<32 | uint64(r.Lo)<<16 | uint64(r.Hi)))
	h = Mix(h ^ (uint64(r.CIDR.Bits)<<16 | uint64(r.Direction)<<8 | uint64(r.Proto)))
	return id.Rule(max(h, 1))
}

// Counters say how many ids of each kind have been drawn.
type Counters struct {
	_                                   struct{} `cbor:",toarray"`
	Tenants, Groups, VMs, Hosts, Tokens uint64
}

// Mix is SplitMix64's step. Stored ids depend on it, so it never changes.
func Mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
