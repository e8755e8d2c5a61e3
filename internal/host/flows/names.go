package flows

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// mostNames is how many are shown for one address.
const mostNames = 3

// addNames gives the VM's own flows to the outside the names that it knows their addresses by.
func (sv *survey) addNames() error {
	answers, inRules, err := sv.filter.Answers(sv.VM.VM)
	if err != nil || len(answers) == 0 {
		return err
	}
	rank := map[bool]int{true: 0, false: 1}
	slices.SortFunc(answers, func(a, b flow.Answer) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(rank[inRules[a.Digest]], rank[inRules[b.Digest]]), cmp.Compare(b.Until, a.Until), cmp.Compare(a.Name, b.Name))
	})
	describe := func(peer policy.Addr, opened policy.Moment) (names []string, domains []domain.Digest) {
		i, _ := slices.BinarySearchFunc(answers, peer, func(a flow.Answer, peer policy.Addr) int { return cmp.Compare(a.Addr, peer) })
		for _, a := range answers[i:] {
			if a.Addr != peer || len(names) == mostNames && !inRules[a.Digest] {
				break
			}
			if a.Until >= opened && len(names) < mostNames && !slices.Contains(names, a.Name) {
				names = append(names, a.Name)
			}
			if a.Until >= opened && inRules[a.Digest] {
				domains = append(domains, a.Digest)
			}
		}
		return names, domains
	}
	for i := range sv.out.Connections {
		if c := &sv.out.Connections[i]; c.Outbound && c.PeerVM == 0 {
			c.Names, c.Domains = describe(c.PeerAddr, c.Opened)
		}
	}
	for i := range sv.out.Refusals {
		if r := &sv.out.Refusals[i]; !r.Inbound && r.Name == "" {
			r.Names, _ = describe(r.Peer, 0)
		}
	}
	return nil
}
