package agent

import "slices"

// known is the controllers that the cluster has named. A backup may be restored where any of them was.
type known struct {
	Present []string `json:"controllers"`
	Former  []string `json:"former,omitempty"` // the latest first
}

// formerKept bounds a search, which takes under half a second for each.
const formerKept = 32

func (k known) naming(present []string) known {
	former := slices.DeleteFunc(slices.Concat(k.Present, k.Former), func(addr string) bool { return slices.Contains(present, addr) })
	return known{present, former[:min(len(former), formerKept)]}
}

func (k known) equal(other known) bool {
	return slices.Equal(k.Present, other.Present) && slices.Equal(k.Former, other.Former)
}
