package ruletext

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Same reports whether written is a spelling of a rule that was read from the API.
func Same(read, written client.Rule) bool {
	if read.PeerName != "" && fold.Text(read.PeerName) == fold.Text(written.PeerGroup) {
		written.PeerGroup = read.PeerGroup
	}
	a, _, errA := Compile(read)
	b, peerName, errB := Compile(written)
	return errA == nil && errB == nil && peerName == "" && a == b
}
