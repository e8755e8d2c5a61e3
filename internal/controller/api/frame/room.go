package frame

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/client"
)

// room lends a read the lists of its answer, which are larger than their text and needed only until that is written.
type room[T any] struct{ lent *[]T }

var spareRules, spareVMs sync.Pool

// LendRules returns a list that is valid until the caller's answer is written.
func (c *Caller) LendRules(n int) []client.Rule { return c.rules.take(&spareRules, n, 2048) }

// LendVMs is LendRules for VMs.
func (c *Caller) LendVMs(n int) []client.VM { return c.vms.take(&spareVMs, n, 256) }

func (r *room[T]) take(spare *sync.Pool, n, mostLent int) []T {
	if r.lent == nil {
		if r.lent, _ = spare.Get().(*[]T); r.lent == nil {
			r.lent = new([]T)
		}
	}
	from := len(*r.lent)
	if n == 0 || from+n > mostLent {
		return make([]T, n)
	}
	*r.lent = slices.Grow(*r.lent, n)[:from+n]
	return slices.Clip((*r.lent)[from:])
}

func (r *room[T]) release(spare *sync.Pool) {
	if r.lent != nil {
		clear(*r.lent)
		*r.lent = (*r.lent)[:0]
		spare.Put(r.lent)
		r.lent = nil
	}
}
