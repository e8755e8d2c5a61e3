package policy

import "slices"

// MaxOthers is how many addresses a host may report. Every host is told them all, and the kernel's record of a route holds no more.
const MaxOthers = 8

// Others are a host's addresses besides its tunnel's. Zero is an empty place.
type Others [MaxOthers]Addr

// All visits the addresses.
func (o Others) All(yield func(Addr) bool) {
	for _, a := range o {
		if a != 0 && !yield(a) {
			return
		}
	}
}

// Add reports whether the address was there already, or has found room.
func (o *Others) Add(a Addr) bool {
	if slices.Contains(o[:], a) {
		return true
	}
	i := slices.Index(o[:], 0)
	if i >= 0 {
		o[i] = a
	}
	return i >= 0
}
