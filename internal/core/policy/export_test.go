package policy

import "github.com/palisade-cloud/palisade/internal/core/id"

// FactsForHost is what Encode wrote, less the rules that a host never reads.
func FactsForHost(facts []byte, host id.Host) []byte {
	b, _ := appendForHost(make([]byte, 0, len(facts)), facts, host, map[id.Group]bool{})
	return b
}
