package ruletext

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Key is what all the spellings of a valid rule share, if they give its peer group in the same way.
type Key struct {
	rule     policy.Rule
	peerName string
}

// Keys returns a rule's key. One that was read from the API may have a second, with its peer group by name.
func Keys(r client.Rule) []Key {
	rule, peerName, _ := Compile(r)
	keys := []Key{{rule, peerName}}
	if r.PeerName != "" {
		r.PeerGroup, r.PeerName = client.GroupID(r.PeerName), ""
		keys = append(keys, Keys(r)...)
	}
	return keys
}
