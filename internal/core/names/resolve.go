package names

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Result is what a host can say of a name.
type Result struct {
	// Addrs are in a random order. Each is the named VM's, or a member's, at this moment.
	Addrs []policy.Addr
	// Sure is false if a controller should be asked. Addrs are then those of what last had the name.
	Sure bool
	// Failed says that the host cannot answer for now.
	Failed bool
}

// Resolve gives up to so many of a name's addresses. now counts from any fixed moment.
func (b *Book) Resolve(now time.Duration, t id.Tenant, n Name, most int) Result {
	if _, serves := b.directory.VMAt(t, 0); !serves {
		return Result{Failed: true}
	}
	p := b.page(t)
	e, known := p.entries.Get(n)
	if !known {
		return Result{}
	}
	var r Result
	if e.target.Group != 0 {
		r = b.members(now, t, e.target.Group, most)
	} else if v, _ := b.directory.VMAt(t, e.target.Addr); v.ID != 0 && v.ID == e.target.VM {
		r.Addrs = []policy.Addr{e.target.Addr}
	}
	r.Sure = e.asked.doubts == p.news.doubts && (len(r.Addrs) > 0 || e.asked.edits == p.news.edits)
	return r
}
