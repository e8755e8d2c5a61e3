package names

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MostMembers is about how many addresses fit the largest DNS message. A larger group is answered with a sample.
const MostMembers = 4000

const (
	// To list a group takes a look at each of its tenant's VMs, and holds up the host's updates meanwhile.
	// So a tenant pays about 300 times the cost, and lists no further group while it owes too much.
	scanPrice, mostScanDebt = 10 * time.Microsecond, time.Minute
	// sampleLife is how soon a sample is drawn anew. Any other list follows the updates.
	sampleLife = time.Minute
)

// list has a group's members, among some addresses that no longer are.
type list struct {
	addrs []policy.Addr
	// whole says that it lacks no member. Otherwise it is a sample until sampleEnds, and then of no use.
	whole      bool
	sampleEnds time.Duration
	// users counts the entries that stand for the group.
	users int
}

func (l *list) size() int { return cap(l.addrs) / membersPerPlace }

// useList follows the coming or the going of an entry.
func (b *Book) useList(p *page, g id.Group, by int) {
	if g == 0 {
		return
	}
	l := p.lists[g]
	if l == nil {
		l = new(list)
		p.lists[g] = l
	}
	l.users += by
	if l.users == 0 {
		b.setList(p, l, nil)
		delete(p.lists, g)
	}
}

func (b *Book) setList(p *page, l *list, addrs []policy.Addr) {
	b.grow(p, -l.size())
	l.addrs = addrs
	b.grow(p, l.size())
}

// join follows a policy.PutVM.
func (b *Book) join(p *page, v *policy.VM) {
	for _, g := range v.Groups {
		switch l := p.lists[g]; {
		case l == nil || !l.whole || slices.Contains(l.addrs, v.Addr):
		case len(l.addrs) == MostMembers:
			l.whole = false
		default:
			b.setList(p, l, append(l.addrs, v.Addr))
		}
	}
}

func (b *Book) members(now time.Duration, t id.Tenant, g id.Group, most int) Result {
	p := b.pages[t]
	l := p.lists[g]
	switch addrs := b.drawMembers(t, g, l, most); {
	case l.whole, now < l.sampleEnds && len(l.addrs) > MostMembers/2:
		return Result{Addrs: addrs}
	case p.scans.owed(now) >= mostScanDebt:
		return Result{Addrs: addrs, Failed: len(addrs) == 0}
	}
	all, visited := b.directory.Members(t, g)
	p.scans.add(now, time.Duration(visited)*scanPrice)
	l.whole, l.sampleEnds = len(all) <= MostMembers, 0
	if !l.whole {
		b.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		all, l.sampleEnds = slices.Clone(all[:MostMembers]), now+sampleLife
	}
	b.setList(p, l, all)
	defer b.trim()
	return Result{Addrs: b.drawMembers(t, g, l, most)}
}

// drawMembers checks each address that it gives, and takes those that have left the group off the list.
func (b *Book) drawMembers(t id.Tenant, g id.Group, l *list, most int) []policy.Addr {
	drawn := 0
	for drawn < min(most, len(l.addrs)) {
		i, last := drawn+b.rand.IntN(len(l.addrs)-drawn), len(l.addrs)-1
		switch v, serves := b.directory.VMAt(t, l.addrs[i]); {
		case !serves:
			return nil
		case slices.Contains(v.Groups, g):
			l.addrs[drawn], l.addrs[i] = l.addrs[i], l.addrs[drawn]
			drawn++
		default:
			l.addrs[i] = l.addrs[last]
			l.addrs = l.addrs[:last]
		}
	}
	return slices.Clone(l.addrs[:drawn])
}
