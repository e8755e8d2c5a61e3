package state

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/cow/cowtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// randomCommands draws from few names, hosts and addresses, so that commands collide and are often refused.
type randomCommands struct {
	*fixture
	*rand.Rand
	last Command
	// guestShare is the weight of guestCommand, against 115 for all other commands.
	guestShare int
}

func pick[T any](r *rand.Rand, items []T) (item T) {
	if len(items) > 0 {
		item = items[r.IntN(len(items))]
	}
	return item
}

func (r *randomCommands) name(prefix string) string { return fmt.Sprint(prefix, r.IntN(4)) }
func (r *randomCommands) host() id.Host             { return pick(r.Rand, r.hostNames.Values()) }

func (r *randomCommands) groupName(t id.Tenant) string {
	if r.IntN(10) == 0 || t == 0 {
		return r.name("g")
	}
	return pick(r.Rand, r.tenants.Get(t).groupNames.Keys())
}

func (r *randomCommands) rule(t id.Tenant) RuleSpec {
	spec := tcp(uint16(r.IntN(2)), pick(r.Rand, []string{"10.0.0.0/8", r.groupName(t)}))
	spec.Term = r.term()
	return spec
}

func (r *randomCommands) term() Term {
	return pick(r.Rand, []Term{{}, {}, {}, {Life: 40 * time.Millisecond}, {Expires: Date(r.now) + Date(r.IntN(100)-5)}})
}

func (r *randomCommands) blocks() *BlockList {
	l := blocks(r.name("192.0.2.")+"/32", r.name("192.0.")+".0/24")
	l.Blocks, l.Shorten, l.IfPresent = l.Blocks[r.IntN(2):], r.IntN(2) == 0, r.IntN(2) == 0
	l.Blocks[0].Term, l.By, l.Set = r.term(), pick(r.Rand, []Role{"", RoleTenant}), pick(r.Rand, []RuleSetID{"", "x"})
	return l
}

func (r *randomCommands) edit(t id.Tenant) Edit {
	g, v := r.groupName(t), VMRef{Name: r.name("v")}
	if t != 0 && r.IntN(10) > 0 {
		v.Name = pick(r.Rand, r.tenants.Get(t).vmNames.Keys())
	}
	var floating policy.Addr
	if t != 0 {
		floating = pick(r.Rand, r.tenants.Get(t).floating.Keys())
	}
	return pick(r.Rand, []Edit{
		createGroup(r.name("g"), r.rule(t)), renameGroup(g, r.name("g")), deleteGroup(g),
		addRule(g, r.rule(t)), addRule(g, r.rule(t)), removeRule(g, r.rule(t)),
		{SetRules: &SetRules{Group: named(g), Rules: []RuleSpec{r.rule(t), r.rule(t)}[:r.IntN(3)]}},
		{PutRuleSet: &PutRuleSet{Group: named(g), Set: pick(r.Rand, []RuleSetID{"x", "y", OwnRuleSet}), Rules: []RuleSpec{r.rule(t), r.rule(t)}[:r.IntN(3)]}},
		{DeleteRuleSet: &DeleteRuleSet{Group: named(g), Set: pick(r.Rand, []RuleSetID{"x", "y", OwnRuleSet})}},
		addMember(g, v.Name), removeMember(g, v.Name), createVM(r.name("v"), g), createVMs("", 2), deleteVM(v.Name), deleteVM(v.Name),
		{CreateVM: &CreateVM{Size: Size{CPUs: 20}, Image: "disk", Host: r.host(), Labels: map[string]string{"a": "b", "c": "d"}}},
		{UpdateVM: &UpdateVM{VM: v, Name: new(r.name("v")), Groups: new([]GroupRef(nil))}},
		{UpdateVM: &UpdateVM{VM: v, Size: &Size{CPUs: 1 + r.IntN(40)}}},
		{CreateVM: &CreateVM{Image: "disk", DiskMiB: 100 * r.IntN(4)}},
		pick(r.Rand, []Edit{{ResetDisk: &v}, {UpdateVM: &UpdateVM{VM: v, DiskMiB: 100 * r.IntN(6)}}}),
		{StartVM: &v}, {StopVM: &v}, {RebootVM: &v},
		{AddBlocks: r.blocks()}, pick(r.Rand, []Edit{{RemoveBlocks: r.blocks()}, {SetBlocks: r.blocks()}}),
		{MoveVM: &MoveVM{VM: v, Host: pick(r.Rand, []id.Host{0, r.host()}), LoseDisk: true}},
		pick(r.Rand, []Edit{{Cut: &Cut{VM: &v}}, {Lift: &Lift{VM: &v}}, {Cut: &Cut{Reason: r.name("why")}}, {Lift: &Lift{}}, {Lift: &Lift{}}}),
		{Take: &Take{VM: pick(r.Rand, []*VMRef{nil, &v})}}, {Attach: &Attach{floating, v}},
		pick(r.Rand, []Edit{{Detach: &floating}, {Release: &floating}, {Release: &floating}}),
	})
}

func (r *randomCommands) next() Command {
	t, h, now := pick(r.Rand, r.tenantNames.Values()), r.host(), r.ledger.Version()
	var c Command
	switch n := r.IntN(115 + r.guestShare); {
	case n >= 115:
		return r.guestCommand()
	case n >= 112:
		return r.expiry()
	case n >= 100:
		return r.diskCommand(h)
	case n < 58:
		c.Change = &Change{Tenant: t}
		for range 1 + r.IntN(2)*r.IntN(4) {
			c.Change.Edits = append(c.Change.Edits, r.edit(t))
		}
	case n < 73:
		upTo := now - id.Version(r.IntN(4))
		target := pick(r.Rand, append(r.ledger.Tenants(), id.Fleet))
		return Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: target, Cleared: upTo, Opened: upTo}}}}
	case n < 79:
		return Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: r.ledger.Host(h).Latest}}}
	case n < 81:
		var sessions []rollout.SessionRef
		for _, s := range r.ledger.Host(h).Sessions {
			sessions = append(sessions, rollout.SessionRef{Host: h, Session: s.ID})
		}
		return Command{Rollout: &rollout.Command{Fences: sessions, Losses: sessions}}
	case n < 85:
		if v := pick(r.Rand, byKey(&r.vms)); v != nil {
			return Command{Reports: []VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Phase(r.IntN(6))}}}}
		}
	case n < 88:
		return r.last
	default:
		c = pick(r.Rand, []Command{
			{CreateTenant: &CreateTenant{Name: r.name("t")}}, {CreateTenant: &CreateTenant{Name: r.name("t")}},
			{DeleteTenant: &DeleteTenant{Tenant: pick(r.Rand, []id.Tenant{t, 1})}},
			{SetQuotas: &SetQuotas{Tenant: t, Quotas: Quotas{6, 90, 1 << 20, 4, 8, 2, 2, 3, new(2), nil, new(500), nil, nil, new(4)}}},
			{CreateToken: &CreateToken{Role: RoleTenant, Tenant: t, Hash: HashToken(r.name("s")), Expires: r.now + 50}},
			{CordonHost: &CordonHost{h, false}}, {CordonHost: &CordonHost{h, false}},
			{SetAPICertificate: &SetAPICertificate{[]*APICertificate{nil, {Chain: "chain", Key: "key", Names: []string{"api.example.com"}, NotAfter: r.Int64N(1 << 32)}}[r.IntN(2)]}},
			{DefaultBlocks: &EditDefaultBlocks{Blocks: r.blocks().Blocks, Remove: r.IntN(2) == 0}},
			{DrainHost: &DrainHost{Host: h, LoseDisks: r.IntN(2) == 0}}, {DeclareHostOff: &HostCommand{h}},
			{EnrolHost: &EnrolHost{Name: r.name("h"), Capacity: Size{32, 8192}}},
			{RemoveHost: &HostCommand{pick(r.Rand, r.hostNames.Values()[1:])}},
			{AddPool: &AddPool{Prefix: prefix(r.name("10.1.0.") + "/32")}},
			{AddPool: &AddPool{Prefix: prefix(r.name("203.0.113.") + "/32"), Floating: true}},
			{RemovePool: &RemovePool{prefix(r.name("10.1.0.") + "/32")}}, {RemovePool: &RemovePool{prefix(r.name("203.0.113.") + "/32")}},
			{AddImage: &Image{Name: "disk", URL: "https://images.example/disk", SHA256: HashToken("disk")}}, {RemoveImage: &RemoveImage{"disk"}},
			{PutController: &Controller{Node: 1, Name: "c", APIAddr: "c:1", HostsAddr: r.name("192.0.2.") + ":2", PeerAddr: "c:3"}},
		})
	}
	c.Request = RequestID{After: now, Nonce: r.Uint64()}
	if r.IntN(3) == 0 {
		c.IdempotencyKey = fmt.Sprint(r.IntN(1000))
		c.Digest = r.Uint64()
	}
	r.last = c
	return c
}

func (r *randomCommands) diskCommand(h id.Host) Command {
	d := cmp.Or(pick(r.Rand, r.disks.Values()), &Disk{ID: 1, Host: h})
	status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskCondition(1 + r.IntN(4)), Generation: vm.Generation(r.IntN(9)), SizeMiB: 200, BaseMiB: 20, Shared: vm.ImageKey(r.IntN(2))}
	return pick(r.Rand, []Command{
		{DiskReports: []DiskReport{{Host: d.Host, Status: status}}}, {DiskReports: []DiskReport{{Host: d.Host, Status: status}}},
		{DiskReports: []DiskReport{{Host: h, Status: vm.DiskStatus{ID: id.Disk(1 + r.IntN(3)), Condition: vm.DiskPresent, Stray: true}}}},
		{Note: &HostNote{Host: h, Kind: pick(r.Rand, []vm.Kind{vm.Guests, vm.Namespaces}), Store: vm.StoreStatus{ID: id.Store(r.IntN(8)) & 4, HoldsMiB: 2000}}},
		{AddImage: &Image{Name: "disk", URL: "https://images.example/disk", SHA256: HashToken("disk")}},
		{DeleteDisk: &DeleteDisk{Disk: d.ID}, Request: RequestID{After: r.ledger.Version(), Nonce: r.Uint64()}},
	})
}

func checkDisks(t *testing.T, s *State) {
	reserved, counted := map[id.Host]int{}, map[string]bool{}
	reserve := func(on id.Host, sizeMiB, baseMiB int, shared vm.ImageKey) {
		base := fmt.Sprint(on, shared, baseMiB)
		reserved[on] += vm.LayerRoomMiB(sizeMiB) + baseMiB*set(shared == 0 || !counted[base])
		counted[base] = true
	}
	staged := 0
	for _, d := range s.disks.All() {
		if d.State != vm.DiskDeleting {
			reserve(d.Host, d.SizeMiB, d.BaseMiB, d.Shared)
		}
		v := s.FindVM(d.VM)
		if d.State == vm.DiskStaged {
			staged++
			equal(t, "a staged disk is its VM's next, and is indexed", v != nil && v.NextDisk == d.ID && s.staged.Get(d.ID) == d, true)
		}
		equal(t, "a disk in use is its VM's", !d.InUse() || v != nil && v.Disk == d.ID, true)
	}
	equal(t, "staged disks", s.staged.Len(), staged)
	for _, v := range s.vms.All() {
		equal(t, "a VM has a disk if it has an image or a snapshot", v.Disk != 0, v.Image != "" || v.Snapshot != 0)
		equal(t, "a VM has a next disk if it is in a transfer", s.staged.Get(v.NextDisk) != nil, v.Transfer != Transfer{})
		if r := v.Rescue; r != nil && r.SizeMiB != 0 {
			reserve(v.Host, r.SizeMiB, r.BaseMiB, r.Shared)
		}
		if d := s.Disk(v.Disk); v.Disk != 0 {
			equal(t, "a VM's disk", fmt.Sprint(d.InUse(), d.Host, d.Tenant, d.VM, d.SizeMiB), fmt.Sprint(true, v.Host, v.Tenant, v.ID, v.DiskMiB))
		}
	}
	for _, h := range s.hosts.All() {
		equal(t, "a host's reserved room", h.ReservedMiB, reserved[h.ID])
	}
}

func newRandomCommands(t testing.TB, seed uint64) *randomCommands {
	return &randomCommands{fixture: newFixture(t, 3, "10.0.0.0/29"), Rand: rand.New(rand.NewPCG(seed, 0))}
}

// A twin is loaded from a snapshot now and then, and skips the work of every
// refused command. It must still give the same results and the same bytes.
// Another is loaded with it, and skips nothing. It must refuse alike, or voters would halt.
func TestRandomHistories(t *testing.T) {
	outcomes, reached := map[Code]int{}, map[string]bool{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRandomCommands(t, seed)
			if seed >= 8 {
				r.addGuests()
			}
			twin, voter := reload(t, r.State), reload(t, r.State)
			var held func(io.Writer) error
			var heldBytes []byte
			for step := range 1200 {
				c := r.next()
				c.Actor, c.At = r.operator, r.now+1
				_, dryErr := r.Freeze().DryRun(&c)
				if r.guard.Spent() {
					r.guard = cowtest.Guard{}
				}
				checkCapacity := watchCapacity(t, r.State, &c)
				drift := twin.results - r.results
				got := r.run(c)
				checkCapacity()
				if repeated := voter.Apply(&c); voter.Results() != r.Results() {
					t.Fatalf("step %d: two voters answered %+v and %+v", step, got, repeated)
				}
				if got.Err != nil {
					outcomes[got.Err.Code]++
					skipRefused(twin, c, got.Err)
					twin.results = r.results + drift // Its stand-in may be refused for another reason.
				} else if want := twin.Apply(&c); !reflect.DeepEqual(got, want) {
					t.Fatalf("step %d: the twins answered %+v and %+v", step, got, want)
				}
				if c.Change != nil && c.IdempotencyKey == "" && (got.Err == nil || got.Err.Code != CodeDuplicate) && !reflect.DeepEqual(dryErr, got.Err) {
					t.Fatalf("step %d: the dry run said %v, and the change %v", step, dryErr, got.Err)
				}
				checkIndexes(t, r.State)
				r.noteStages(reached)
				if r.IntN(40) > 0 {
					continue
				}
				if held != nil {
					var late bytes.Buffer
					if err := held(&late); err != nil || !bytes.Equal(late.Bytes(), heldBytes) {
						t.Fatalf("step %d: later commands changed a snapshot (%v)", step, err)
					}
				}
				held, heldBytes = r.Snapshot(), snapshot(t, r.State)
				if !bytes.Equal(heldBytes, snapshot(t, twin)) {
					t.Fatalf("step %d: the twins differ", step)
				}
				twin, voter = reload(t, r.State), reload(t, r.State)
				checkIndexes(t, twin)
			}
		})
	}
	for _, stage := range guestStages {
		if !reached[stage] {
			t.Errorf("no history reached the stage %q", stage)
		}
	}
	for _, code := range []Code{
		CodeNotFound, CodeNameTaken, CodeInUse, CodeConflict, CodeQuota, CodeKeyReused,
		CodeWouldLoseDisks, CodeNoCapacity, CodePoolDry, CodeDuplicate,
	} {
		if outcomes[code] == 0 {
			t.Errorf("no command was refused with %s", code)
		}
	}
}

// checkIndexes works every index, and the ledger's tables, out again from the records.
func checkIndexes(t *testing.T, s *State) {
	t.Helper()
	checkDisks(t, s)
	checkDebts(t, s)
	usage, used, members := checkSnapshots(t, s), map[id.Host]Size{}, map[id.Group]int{}
	referrers, owners := map[id.Group]map[id.Group]int{}, map[policy.Addr]id.VM{}
	for _, g := range byKey(&s.groups) {
		u := usage[g.Tenant]
		u.Groups, u.Rules = u.Groups+1, u.Rules+len(g.Rules)
		usage[g.Tenant] = u
		equal(t, "group by name", s.Group(g.Tenant, named(g.Name)), g)
		var live []policy.Rule
		for _, r := range s.ledger.Table(g.Tenant).Rules(g.ID) {
			if r.To == id.Forever {
				live = append(live, r.Rule)
			}
		}
		slices.SortFunc(live, policy.Rule.Compare)
		equal(t, "the ledger has the group's rules", slices.Equal(live, g.Rules) || len(s.tenants.Get(g.Tenant).Quarantines) > 0, true)
		equal(t, "a tenant in quarantine has no rule in force", len(live) == 0 || len(s.tenants.Get(g.Tenant).Quarantines) == 0, true)
		for _, r := range live {
			equal(t, "the ledger has the rule's end", s.ledger.Table(g.Tenant).Deadline(g.ID, r), policy.Time(g.Expires(r)))
		}
		due := expiringGroup{g.nextDeadline(), g.ID, g.Tenant}
		equal(t, "a group is on its tenant's agenda", slices.Contains(slices.Collect(s.groupAgenda.items.All()), dated[expiringGroup]{g.Tenant, due.at, due}) && slices.Contains(s.groupAgenda.tenantsDue(due.at), g.Tenant), due.at != 0)
		equal(t, "a group is indexed by its deadline", slices.Contains(slices.Collect(s.expiringGroups.All()), due), g.nextDeadline() != 0)
		for _, r := range g.Rules {
			if r.Peer != 0 {
				equal(t, "a rule's peer exists", s.Group(g.Tenant, GroupRef{ID: r.Peer}) != nil, true)
				if referrers[r.Peer] == nil {
					referrers[r.Peer] = map[id.Group]int{}
				}
				referrers[r.Peer][g.ID]++
			}
		}
	}
	for _, v := range byKey(&s.vms) {
		u := usage[v.Tenant]
		u.VMs, u.Size = u.VMs+1, u.plus(v.taken())
		u.TextBytes += v.textBytes()
		u.DiskMiB += v.DiskMiB + cmp.Or(v.Rescue, &Rescue{}).SizeMiB
		if to := v.Transfer.To; to != 0 {
			used[to] = used[to].plus(v.Size.withOverhead())
		}
		usage[v.Tenant], used[v.Host] = u, used[v.Host].plus(v.footprint())
		equal(t, "VM by name", s.VM(v.Tenant, VMRef{Name: v.Name}), v)
		equal(t, "VM on its host", slices.Contains(s.vmsOn(s.hosts.Get(v.Host)), v), true)
		spans := s.ledger.Table(v.Tenant).Spans(v.Addr)
		last := spans[len(spans)-1]
		equal(t, "the ledger has the VM", last.To == id.Forever && last.ID == v.ID && last.Host == v.Host && slices.Equal(last.Groups, v.GroupsInForce()), true)
		equal(t, "the ledger has its floating address", last.Floating, v.Floating)
		equal(t, "VM by address", s.Holder(v.Addr), v)
		if v.Floating != 0 {
			equal(t, "VM by floating address", s.Holder(v.Floating), v)
			equal(t, "a floating address is its tenant's", s.FindFloating(v.Floating).Tenant, v.Tenant)
		}
		for _, g := range v.Groups {
			members[g]++
			equal(t, "member listed", slices.Contains(s.Members(v.Tenant, g, "", s.vms.Len()).Items, v), true)
		}
	}
	unheld, floatingIn := s.floating.Len(), map[policy.Addr]id.Tenant{}
	for _, f := range byKey(&s.floating) {
		u := usage[f.Tenant]
		u.Floating++
		usage[f.Tenant], floatingIn[f.Addr] = u, f.Tenant
	}
	for _, p := range s.Pools() {
		if p.Floating {
			unheld -= p.Size() - p.Free()
		}
	}
	equal(t, "floating addresses unaccounted for", unheld, 0)
	for _, tenant := range s.ledger.Tenants() {
		table := s.ledger.Table(tenant)
		for a := range table.Addrs() {
			for _, span := range table.Spans(a) {
				equal(t, "one VM for an address in all windows", owners[a] == 0 || owners[a] == span.ID, true)
				equal(t, "a live binding has a VM", span.To != id.Forever || s.FindVM(span.ID) != nil, true)
				owners[a] = span.ID
				if span.Floating != 0 {
					equal(t, "one tenant for a floating address in all windows", cmp.Or(floatingIn[span.Floating], tenant), tenant)
					floatingIn[span.Floating] = tenant
				}
			}
		}
		for g := range table.Groups() {
			for _, r := range table.Rules(g) {
				equal(t, "a live rule has a group", r.To != id.Forever || s.findGroup(g) != nil, true)
			}
		}
	}
	equal(t, "addresses waiting", s.Counts().AddressesWaiting, len(owners)-s.vms.Len())
	for _, tenant := range s.tenants.All() {
		u, blocked, inLedger := usage[tenant.ID], map[policy.Block]bool{}, map[policy.Block]bool{}
		for b := range tenant.blocks.All() {
			u.countBlock(BlockChange{After: b})
			blocked[b.Flows] = true
			equal(t, "a block is indexed by its set", slices.Contains(slices.Collect(s.blocksIn(b.Tenant, b.Set)), b), true)
			for in, at := range map[*agenda[*Block]]Time{&s.blockAgenda: b.Ends, &s.datedBlocks: Time(b.Expires)} {
				equal(t, "a block is indexed by its deadline", slices.Contains(slices.Collect(in.items.All()), dated[*Block]{b.Tenant, at, b}) && slices.Contains(in.tenantsDue(at), b.Tenant), at != 0)
			}
		}
		for b, to := range s.ledger.Table(tenant.ID).Blocks {
			if to == id.Forever {
				inLedger[b] = true
			}
		}
		equal(t, "the ledger has the tenant's blocks", maps.Equal(inLedger, blocked), true)
		for _, d := range s.disks.All() {
			u.DiskMiB += d.SizeMiB * set(d.Replaced && d.Tenant == tenant.ID)
		}
		equal(t, "usage", tenant.Usage, u)
		equal(t, "names", [2]int{tenant.vmNames.Len(), tenant.groupNames.Len()}, [2]int{tenant.Usage.VMs, tenant.Usage.Groups})
		for _, a := range s.awaited.Get(tenant.ID) {
			equal(t, "a record that waits is enforced", s.Enforced(tenant.ID, a.Version), false)
		}
	}
	for g, use := range s.groupUses.All() {
		equal(t, "members", use.members.Len(), members[g])
		equal(t, "referrers", maps.Equal(maps.Collect(use.referrers.All()), referrers[g]), true)
		delete(referrers, g)
	}
	equal(t, "referrers not indexed", len(referrers), 0)
	var open []slot
	for _, h := range s.hosts.All() {
		equal(t, "host's use", h.Used, used[h.ID])
		equal(t, "host's liveness", h.Live, s.ledger.Live(h.ID))
		if slices.Contains(slices.Collect(s.openHosts.withRoom(load{})), h.slot()) && h.open() {
			open = append(open, h.slot())
		} else {
			equal(t, "open host not listed", h.open(), false)
		}
	}
	equal(t, "open hosts", s.openHosts.count, len(open))
}

// watchCapacity returns a check to run after a command. A host gets beyond its capacity, or further beyond, only by what an operator takes off that.
func watchCapacity(t *testing.T, s *State, c *Command) func() {
	type room struct{ used, capacity Size }
	before := map[id.Host]room{}
	for _, h := range s.hosts.All() {
		before[h.ID] = room{h.Used, h.Capacity}
	}
	return func() {
		t.Helper()
		for _, h := range s.hosts.All() {
			was, lowered := before[h.ID], c.UpdateHost != nil && c.UpdateHost.Host == h.ID
			fits := func(used, capacity, wasUsed, wasCapacity int) bool {
				return used <= capacity || used <= wasUsed && (lowered || capacity >= wasCapacity)
			}
			equal(t, "host within its CPUs", fits(h.Used.CPUs, h.Capacity.CPUs, was.used.CPUs, was.capacity.CPUs), true)
			equal(t, "host within its memory", fits(h.Used.MemoryMiB, h.Capacity.MemoryMiB, was.used.MemoryMiB, was.capacity.MemoryMiB), true)
		}
	}
}

// checkDebts finds any debt that has slept through the end of the rollout that it awaits.
func checkDebts(t *testing.T, s *State) {
	t.Helper()
	nearlyPaid := 0
	for owed := range s.operations.debt.Values() {
		nearlyPaid += set(owed.NearlyPaid)
		equal(t, "a debt awaits what is enforced", owed.Awaits != 0 && s.ledger.Enforced(owed.Tenant, owed.Awaits), false)
	}
	equal(t, "nearly paid debts", s.operations.nearlyPaid.Len(), nearlyPaid)
}
