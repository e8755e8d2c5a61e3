package model

import "github.com/palisade-cloud/palisade/internal/core/policy"

// Whatever bounds the work or the memory that records take counts them here, so that none leaves a list out.

// Details is about how many lines the trail shows for the record. What serves only for undoing counts as an eighth.
func (r *Record) Details() int {
	n := len(r.VMs) + len(r.Taken) + len(r.Released) + len(r.Forsaken) + len(r.Objects) + len(r.Blocks) + len(r.VMEvents) + len(r.HostEvents)
	r.Ranges.Walk(func(policy.Prefix, int) { n++ })
	for i := range r.Groups {
		n += r.Groups[i].shown() + r.Groups[i].unshown()/8
	}
	for i := range r.Lists {
		n += r.Lists[i].Len()
	}
	for i := range r.VMs {
		n += len(r.VMs[i].Joined) + len(r.VMs[i].Left) + len(r.VMs[i].Values)/4
	}
	return n
}

// Len counts the group, and the entries of all its lists.
func (g *GroupChange) Len() int { return g.shown() + g.unshown() }

func (g *GroupChange) shown() int {
	n := 1 + len(g.Added) + len(g.Removed) + len(g.Described) + len(g.Deadlines)
	for i := range g.Sets {
		n += 1 + len(g.Sets[i].Added) + len(g.Sets[i].Removed)
	}
	return n
}

func (g *GroupChange) unshown() int {
	if g.Before == nil {
		return len(g.EndsBefore)
	}
	return len(g.EndsBefore) + len(*g.Before)
}
