package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// distinctBlocks yields each block of a list once, with its place. Of its copies the longest counts, and of those that are as long the first.
// If that has no description, another's does. So an edit never takes a block through an end that it does not keep.
func distinctBlocks(specs []BlockSpec, endOf func(Term) Time) iter.Seq2[int, BlockSpec] {
	longest, described := make(map[policy.Block]int, len(specs)), map[policy.Block]*string{}
	for i, spec := range specs {
		if other, listed := longest[spec.Flows]; !listed || policy.Time(endOf(specs[other].Term)).Before(policy.Time(endOf(spec.Term))) {
			longest[spec.Flows] = i
		}
		if spec.Description != nil && described[spec.Flows] == nil {
			described[spec.Flows] = spec.Description
		}
	}
	return func(yield func(int, BlockSpec) bool) {
		for i, spec := range specs {
			spec.Description = cmp.Or(spec.Description, described[spec.Flows])
			if longest[spec.Flows] == i && !yield(i, spec) {
				return
			}
		}
	}
}

// checkSparesVMs refuses the networks by which a public list would cut a tenant's VMs off from each other. It goes by the pools, since VMs come and go.
// Whoever names one address, every address, or a part of a pool and nothing else, means those VMs. So does whoever has the block already.
func (s *fleet) checkSparesVMs(specs []BlockSpec, inForce func(BlockSpec) bool) *Error {
	var covering []string
	first := 0
	for i, spec := range specs {
		network := spec.Flows.CIDR
		meets := func(p Pool) bool {
			return !p.Floating && (network.Covers(p.Prefix) || len(specs) > 1 && p.Prefix.Covers(network))
		}
		if network.Bits == 0 || network.Bits == 32 || !slices.ContainsFunc(s.addresses.pools, meets) || inForce(spec) {
			continue
		}
		if covering == nil {
			first = i
		}
		covering = append(covering, network.String())
	}
	if covering == nil {
		return nil
	}
	return inBlocks(first, refuse(CodeConflict, "cidr", "the tenant's own VMs get their addresses in %s, so blocking that would cut them off from each other: "+
		"leave it out, or ask for it with cover_own_vms (--cover-own-vms)", list(covering, len(covering))))
}

func (e *blockEditor) checkSparesVMs(l *BlockList) *Error {
	if !l.SpareVMs {
		return nil
	}
	return e.base.checkSparesVMs(l.Blocks, func(spec BlockSpec) bool { return spec.Term.Over(e.date()) || len(e.tenant.blocksOf(spec.Flows)) > 0 })
}
