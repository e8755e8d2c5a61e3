package kernel

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// With fewestRules, a bed has only those that let its VMs talk.
const fewestRules = 3

// namedBed has a caller that reaches its peers by a group, and the outside only by one of 200 names, all on the same port.
func namedBed(b *testing.B, try trial[talker]) []turn {
	const names = 200
	toPeers, closed := allEgress, addRule(large, allEgress)
	toPeers.Peer, closed.Kind = large, policy.RemoveRule
	ops := []policy.Op{closed, addRule(large, toPeers)}
	pattern := func(i int) domain.Pattern { return domain.Pattern(fmt.Sprintf("n%d.example", i)) }
	for i := range names {
		r := policy.Rule{Direction: policy.Egress, Proto: policy.UDP, Lo: 53, Hi: 53, Peer: 0xd0000000 + id.Group(i)}
		ops = append(ops, policy.Op{Kind: policy.AddDomain, Group: r.Peer, Digest: pattern(i).Digest()}, addRule(large, r))
	}
	d := newBed(b, "", fewestRules, nil, ops...)
	turns := d.talk(b, try)
	if d.networks[0].(*Filter).MayQuery(d.vms[0].ID, policy.AddrFrom(namespace.HubAddr(200)), policy.UDP, domain.NameOf("other.example")) == 0 {
		b.Fatal("the caller reaches the outside with no name")
	}
	last := flow.Resolution{Name: domain.NameOf(string(pattern(names - 1))), Addrs: []policy.Addr{policy.AddrFrom(namespace.HubAddr(200))}, TTL: time.Hour}
	must(b, d.networks[0].(*Filter).Learn(d.vms[0].ID, last))
	return turns
}

// In these, only the masqueraded way passes by a name, and by the last that is tried.
func BenchmarkBesideNames(b *testing.B) {
	for name, try := range map[string]trial[talker]{
		"SmallPackets": func(b *testing.B, from, to talker) time.Duration {
			return carry(b, to, slices.Repeat([]int{from.udp}, burst)...)
		},
		"FirstPacket": firstPackets(),
	} {
		b.Run(name, func(b *testing.B) {
			compare(b, [2]string{"no-names", "200-names"}, newBed(b, "", fewestRules, nil).talk(b, try), namedBed(b, try))
		})
	}
}
