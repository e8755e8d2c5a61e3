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

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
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
	last apply.Command
	// guestShare is the weight of guestCommand, against 115 for all other commands.
	guestShare int
	// lists has it draw address lists, and rules that name them or DNS names.
	lists bool
}

func pick[T any](r *rand.Rand, items []T) (item T) {
	if len(items) > 0 {
		item = items[r.IntN(len(items))]
	}
	return item
}

func (r *randomCommands) name(prefix string) string { return fmt.Sprint(prefix, r.IntN(4)) }
func (r *randomCommands) host() id.Host             { return pick(r.Rand, r.HostsByName()) }

func (r *randomCommands) groupName(t id.Tenant) string {
	if r.IntN(10) == 0 || t == 0 {
		return r.name("g")
	}
	return pick(r.Rand, namesIn(r.TenantEntry(t).GroupNames()))
}

func (r *randomCommands) rule(t id.Tenant) model.RuleSpec {
	spec := tcp(uint16(r.IntN(2)), pick(r.Rand, []string{"10.0.0.0/8", r.groupName(t)}))
	if r.lists && r.IntN(3) == 0 {
		spec = tcp(spec.Rule.Lo, r.name("@l"))
		if r.IntN(2) == 0 {
			spec = toName(spec.Rule.Lo, r.name("n")+".example")
		}
	}
	spec.Term = r.term()
	return spec
}

func (r *randomCommands) term() model.Term {
	return pick(r.Rand, []model.Term{{}, {}, {}, {Life: 40 * time.Millisecond}, {Expires: model.Date(r.now) + model.Date(r.IntN(100)-5)}})
}

func (r *randomCommands) blocks() *change.BlockList {
	l := blocks(r.name("192.0.2.")+"/32", r.name("192.0.")+".0/24")
	l.Blocks, l.Shorten, l.IfPresent = l.Blocks[r.IntN(2):], r.IntN(2) == 0, r.IntN(2) == 0
	l.Blocks[0].Term, l.By, l.Set = r.term(), pick(r.Rand, []model.Role{"", model.RoleTenant}), pick(r.Rand, []model.RuleSetID{"", "x"})
	return l
}

func (r *randomCommands) edit(t id.Tenant) change.Edit {
	if r.lists && r.IntN(6) == 0 {
		put := putList(r.name("l"), r.name("192.0.2.")+"/32", r.name("192.0.")+".0/24")
		return pick(r.Rand, []change.Edit{put, put, putList(r.name("l")), deleteList(r.name("l"))})
	}
	g, v := r.groupName(t), model.VMRef{Name: r.name("v")}
	if t != 0 && r.IntN(10) > 0 {
		v.Name = pick(r.Rand, namesIn(r.TenantEntry(t).VMNames()))
	}
	var floating policy.Addr
	if t != 0 {
		floating = pick(r.Rand, r.TenantEntry(t).FloatingAddrs())
	}
	return pick(r.Rand, []change.Edit{
		createGroup(r.name("g"), r.rule(t)), renameGroup(g, r.name("g")), deleteGroup(g),
		addRule(g, r.rule(t)), addRule(g, r.rule(t)), removeRule(g, r.rule(t)),
		{SetRules: &change.SetRules{Group: named(g), Rules: []model.RuleSpec{r.rule(t), r.rule(t)}[:r.IntN(3)]}},
		{PutRuleSet: &change.PutRuleSet{Group: named(g), Set: pick(r.Rand, []model.RuleSetID{"x", "y", model.OwnRuleSet}), Rules: []model.RuleSpec{r.rule(t), r.rule(t)}[:r.IntN(3)]}},
		{DeleteRuleSet: &change.DeleteRuleSet{Group: named(g), Set: pick(r.Rand, []model.RuleSetID{"x", "y", model.OwnRuleSet})}},
		addMember(g, v.Name), removeMember(g, v.Name), createVM(r.name("v"), g), createVMs("", 2), deleteVM(v.Name), deleteVM(v.Name),
		{CreateVM: &change.CreateVM{Size: model.Size{CPUs: 20}, Image: "disk", Host: r.host(), Labels: map[string]string{"a": "b", "c": "d"}}},
		{UpdateVM: &change.UpdateVM{VM: v, Name: new(r.name("v")), Groups: new([]model.GroupRef(nil))}},
		{UpdateVM: &change.UpdateVM{VM: v, Size: &model.Size{CPUs: 1 + r.IntN(40)}}},
		{CreateVM: &change.CreateVM{Image: "disk", DiskMiB: 100 * r.IntN(4)}},
		pick(r.Rand, []change.Edit{{ResetDisk: &v}, {UpdateVM: &change.UpdateVM{VM: v, DiskMiB: 100 * r.IntN(6)}}}),
		{StartVM: &v}, {StopVM: &v}, {RebootVM: &v},
		{AddBlocks: r.blocks()}, pick(r.Rand, []change.Edit{{RemoveBlocks: r.blocks()}, {SetBlocks: r.blocks()}}),
		{MoveVM: &change.MoveVM{VM: v, Host: pick(r.Rand, []id.Host{0, r.host()}), LoseDisk: true}},
		pick(r.Rand, []change.Edit{{Cut: &change.Cut{VM: &v}}, {Lift: &change.Lift{VM: &v}}, {Cut: &change.Cut{Reason: r.name("why")}}, {Lift: &change.Lift{}}, {Lift: &change.Lift{}}}),
		{Take: &change.Take{VM: pick(r.Rand, []*model.VMRef{nil, &v})}}, {Attach: &change.Attach{Addr: floating, VM: v}},
		pick(r.Rand, []change.Edit{{Detach: &floating}, {Release: &floating}, {Release: &floating}}),
	})
}

func (r *randomCommands) next() apply.Command {
	t, h, now := pick(r.Rand, r.TenantsByName()), r.host(), r.Ledger().Version()
	var c apply.Command
	switch n := r.IntN(115 + r.guestShare); {
	case n >= 115:
		return r.guestCommand()
	case n >= 112:
		return r.expiry()
	case n >= 100:
		return r.diskCommand(h)
	case n < 58:
		c.Change = &change.Change{Tenant: t}
		for range 1 + r.IntN(2)*r.IntN(4) {
			c.Change.Edits = append(c.Change.Edits, r.edit(t))
		}
	case n < 73:
		upTo := now - id.Version(r.IntN(4))
		target := pick(r.Rand, append(r.Ledger().Tenants(), id.Fleet))
		return apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: target, Cleared: upTo, Opened: upTo}}}}
	case n < 79:
		return apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: r.Ledger().Host(h).Latest}}}
	case n < 81:
		var sessions []rollout.SessionRef
		for _, s := range r.Ledger().Host(h).Sessions {
			sessions = append(sessions, rollout.SessionRef{Host: h, Session: s.ID})
		}
		return apply.Command{Rollout: &rollout.Command{Fences: sessions, Losses: sessions}}
	case n < 85:
		if v := pick(r.Rand, slices.Collect(r.AllVMs())); v != nil {
			return apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Phase(r.IntN(6))}}}}
		}
	case n < 88:
		return r.last
	default:
		c = pick(r.Rand, []apply.Command{
			{CreateTenant: &apply.CreateTenant{Name: r.name("t")}}, {CreateTenant: &apply.CreateTenant{Name: r.name("t")}},
			{DeleteTenant: &apply.DeleteTenant{Tenant: pick(r.Rand, []id.Tenant{t, 1})}},
			{SetQuotas: &apply.SetQuotas{Tenant: t, Quotas: model.Quotas{VMs: 6, CPUs: 90, MemoryMiB: 1 << 20, Groups: 4, Rules: 8, RulesPerGroup: 2, GroupsPerVM: 2, MembersPerGroup: 3, Floating: new(2), TextMiB: nil, DiskMiB: new(500), Snapshots: nil, SnapshotMiB: nil, Blocks: new(4), Lists: new(3), ListEntries: new(5), Domains: new(2)}}},
			{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: t, Hash: model.HashToken(r.name("s")), Expires: r.now + 50}},
			{CordonHost: &apply.CordonHost{Host: h, Cordoned: false}}, {CordonHost: &apply.CordonHost{Host: h, Cordoned: false}},
			{SetAPICertificate: &apply.SetAPICertificate{Certificate: []*model.APICertificate{nil, {Chain: "chain", Key: "key", Names: []string{"api.example.com"}, NotAfter: r.Int64N(1 << 32)}}[r.IntN(2)]}},
			{DefaultBlocks: &apply.EditDefaultBlocks{Blocks: r.blocks().Blocks, Remove: r.IntN(2) == 0}},
			{DrainHost: &apply.DrainHost{Host: h, LoseDisks: r.IntN(2) == 0}}, {DeclareHostOff: &apply.HostCommand{Host: h}},
			{EnrolHost: &apply.EnrolHost{Name: r.name("h"), Capacity: model.Size{CPUs: 32, MemoryMiB: 8192}}},
			{RemoveHost: &apply.HostCommand{Host: pick(r.Rand, r.HostsByName()[1:])}},
			{AddPool: &apply.AddPool{Prefix: prefix(r.name("10.1.0.") + "/32")}},
			{AddPool: &apply.AddPool{Prefix: prefix(r.name("203.0.113.") + "/32"), Floating: true}},
			{RemovePool: &apply.RemovePool{Prefix: prefix(r.name("10.1.0.") + "/32")}}, {RemovePool: &apply.RemovePool{Prefix: prefix(r.name("203.0.113.") + "/32")}},
			{AddImage: &model.Image{Name: "disk", URL: "https://images.example/disk", SHA256: model.HashToken("disk")}}, {RemoveImage: &apply.RemoveImage{Name: "disk"}},
			{PutController: &model.Controller{Node: 1, Name: "c", APIAddr: "c:1", HostsAddr: r.name("192.0.2.") + ":2", PeerAddr: "c:3"}},
		})
	}
	c.Request = model.RequestID{After: now, Nonce: r.Uint64()}
	if r.IntN(3) == 0 {
		c.IdempotencyKey = fmt.Sprint(r.IntN(1000))
		c.Digest = r.Uint64()
	}
	r.last = c
	return c
}

func (r *randomCommands) diskCommand(h id.Host) apply.Command {
	d := cmp.Or(pick(r.Rand, r.AllDisks()), &model.Disk{ID: 1, Host: h})
	status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskCondition(1 + r.IntN(4)), Generation: vm.Generation(r.IntN(9)), SizeMiB: 200, BaseMiB: 20, Shared: vm.ImageKey(r.IntN(2))}
	return pick(r.Rand, []apply.Command{
		{DiskReports: []model.DiskReport{{Host: d.Host, Status: status}}}, {DiskReports: []model.DiskReport{{Host: d.Host, Status: status}}},
		{DiskReports: []model.DiskReport{{Host: h, Status: vm.DiskStatus{ID: id.Disk(1 + r.IntN(3)), Condition: vm.DiskPresent, Stray: true}}}},
		{Note: &model.HostNote{Host: h, Kind: pick(r.Rand, []vm.Kind{vm.Guests, vm.Namespaces}), Store: vm.StoreStatus{ID: id.Store(r.IntN(8)) & 4, HoldsMiB: 2000}}},
		{AddImage: &model.Image{Name: "disk", URL: "https://images.example/disk", SHA256: model.HashToken("disk")}},
		{DeleteDisk: &apply.DeleteDisk{Disk: d.ID}, Request: model.RequestID{After: r.Ledger().Version(), Nonce: r.Uint64()}},
	})
}

func checkDisks(t *testing.T, s *Live) {
	reserved, counted := map[id.Host]int{}, map[string]bool{}
	reserve := func(on id.Host, sizeMiB, baseMiB int, shared vm.ImageKey) {
		base := fmt.Sprint(on, shared, baseMiB)
		reserved[on] += vm.LayerRoomMiB(sizeMiB) + baseMiB*model.CountTrue(shared == 0 || !counted[base])
		counted[base] = true
	}
	staged := 0
	for _, d := range s.AllDisks() {
		if d.State != vm.DiskDeleting {
			reserve(d.Host, d.SizeMiB, d.BaseMiB, d.Shared)
		}
		v := s.FindVM(d.VM)
		if d.State == vm.DiskStaged {
			staged++
			equal(t, "a staged disk is its VM's next, and is indexed", v != nil && v.NextDisk == d.ID && private[cow.Sorted[id.Disk, *model.Disk]](s.View, "staged").Get(d.ID) == d, true)
		}
		equal(t, "a disk in use is its VM's", !d.InUse() || v != nil && v.Disk == d.ID, true)
	}
	equal(t, "staged disks", lenOf(s.View, "staged"), staged)
	for v := range s.AllVMs() {
		equal(t, "a VM has a disk if it has an image or a snapshot", v.Disk != 0, v.Image != "" || v.Snapshot != 0)
		equal(t, "a VM has a next disk if it is in a transfer", private[cow.Sorted[id.Disk, *model.Disk]](s.View, "staged").Get(v.NextDisk) != nil, v.Transfer != model.Transfer{})
		if r := v.Rescue; r != nil && r.SizeMiB != 0 {
			reserve(v.Host, r.SizeMiB, r.BaseMiB, r.Shared)
		}
		if d := s.Disk(v.Disk); v.Disk != 0 {
			equal(t, "a VM's disk", fmt.Sprint(d.InUse(), d.Host, d.Tenant, d.VM, d.SizeMiB), fmt.Sprint(true, v.Host, v.Tenant, v.ID, v.DiskMiB))
		}
	}
	for _, h := range s.AllHosts() {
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
	outcomes, reached := map[model.Code]int{}, map[string]bool{}
	for seed := range uint64(15) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRandomCommands(t, seed)
			if r.lists = seed >= 12; seed >= 8 && !r.lists {
				r.addGuests()
			}
			twin, voter := reload(t, r.Live), reload(t, r.Live)
			told := toldStatuses{}
			var held func(io.Writer) error
			var heldBytes []byte
			for step := range 1200 {
				c := r.next()
				c.Actor, c.At = r.operator, r.now+1
				_, dryErr := c.DryRun(r.Freeze())
				if r.guard.Spent() {
					r.guard = cowtest.Guard{}
				}
				checkCapacity := watchCapacity(t, r.Live, &c)
				drift := twin.Results() - r.Results()
				got := r.run(c)
				checkCapacity()
				told.check(t, r.Live, got.Records)
				if repeated := voter.Apply(&c); voter.Results() != r.Results() {
					t.Fatalf("step %d: two voters answered %+v and %+v", step, got, repeated)
				}
				if got.Err != nil {
					outcomes[got.Err.Code]++
					skipRefused(twin, c, got.Err)
					twin.txn.SetResults(r.Results() + drift) // Its stand-in may be refused for another reason.
				} else if want := twin.Apply(&c); !reflect.DeepEqual(got, want) {
					t.Fatalf("step %d: the twins answered %+v and %+v", step, got, want)
				}
				if c.Change != nil && c.IdempotencyKey == "" && (got.Err == nil || got.Err.Code != model.CodeDuplicate) && !reflect.DeepEqual(dryErr, got.Err) {
					t.Fatalf("step %d: the dry run said %v, and the change %v", step, dryErr, got.Err)
				}
				checkIndexes(t, r.Live)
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
				held, heldBytes = r.Snapshot(), snapshot(t, r.Live)
				if !bytes.Equal(heldBytes, snapshot(t, twin)) {
					t.Fatalf("step %d: the twins differ", step)
				}
				twin, voter = reload(t, r.Live), reload(t, r.Live)
				checkIndexes(t, twin)
			}
		})
	}
	for _, stage := range guestStages {
		if !reached[stage] {
			t.Errorf("no history reached the stage %q", stage)
		}
	}
	for _, code := range []model.Code{
		model.CodeNotFound, model.CodeNameTaken, model.CodeInUse, model.CodeConflict, model.CodeQuota, model.CodeKeyReused,
		model.CodeWouldLoseDisks, model.CodeNoCapacity, model.CodePoolDry, model.CodeDuplicate,
	} {
		if outcomes[code] == 0 {
			t.Errorf("no command was refused with %s", code)
		}
	}
}

// checkIndexes works every index, and the ledger's tables, out again from the records.
func checkIndexes(t *testing.T, s *Live) {
	t.Helper()
	checkDisks(t, s)
	checkDebts(t, s)
	usage, used, members := checkSnapshots(t, s), map[id.Host]model.Size{}, map[id.Group]int{}
	referrers, owners := map[id.Group]map[id.Group]int{}, map[policy.Addr]id.VM{}
	for _, g := range allGroups(s.View) {
		u := usage[g.Tenant]
		u.Groups, u.Rules = u.Groups+1, u.Rules+len(g.Rules)
		usage[g.Tenant] = u
		alike(t, "group by name", s.Group(g.Tenant, named(g.Name)), g)
		var live []policy.Rule
		for _, r := range s.Ledger().Table(g.Tenant).Rules(g.ID) {
			if r.To == id.Forever {
				live = append(live, r.Rule)
			}
		}
		slices.SortFunc(live, policy.Rule.Compare)
		equal(t, "the ledger has the group's rules", slices.Equal(live, g.Rules) || len(s.TenantEntry(g.Tenant).Quarantines) > 0, true)
		equal(t, "a tenant in quarantine has no rule in force", len(live) == 0 || len(s.TenantEntry(g.Tenant).Quarantines) == 0, true)
		for _, r := range live {
			equal(t, "the ledger has the rule's end", s.Ledger().Table(g.Tenant).Deadline(g.ID, r), policy.Time(g.Expires(r)))
		}
		due := store.ExpiringGroup{At: g.NextDeadline(), Group: g.ID, Tenant: g.Tenant}
		equal(t, "a group is on its tenant's agenda", slices.Contains(slices.Collect(private[cow.Set[store.Dated[store.ExpiringGroup]]](s.GroupAgenda(), "items").All()), store.Dated[store.ExpiringGroup]{Tenant: g.Tenant, At: due.At, Item: due}) && slices.Contains(s.GroupAgenda().TenantsDue(due.At), g.Tenant), due.At != 0)
		equal(t, "a group is indexed by its deadline", slices.Contains(slices.Collect(s.ExpiringGroups()), due), g.NextDeadline() != 0)
		for _, r := range g.Rules {
			if r.Peer != 0 {
				equal(t, "a rule's peer exists", s.PeerName(g.Tenant, r.Peer) != "", true)
				if referrers[r.Peer] == nil {
					referrers[r.Peer] = map[id.Group]int{}
				}
				referrers[r.Peer][g.ID]++
			}
		}
	}
	for v := range s.AllVMs() {
		u := usage[v.Tenant]
		u.VMs, u.Size = u.VMs+1, u.Plus(v.Taken())
		u.TextBytes += v.TextBytes()
		u.DiskMiB += v.DiskMiB + cmp.Or(v.Rescue, &model.Rescue{}).SizeMiB
		if to := v.Transfer.To; to != 0 {
			used[to] = used[to].Plus(v.Size.WithOverhead())
		}
		usage[v.Tenant], used[v.Host] = u, used[v.Host].Plus(v.Footprint())
		alike(t, "VM by name", s.VM(v.Tenant, model.VMRef{Name: v.Name}), v)
		equal(t, "VM on its host", hasVM(s.VMsOn(s.HostEntry(v.Host)), v), true)
		spans := s.Ledger().Table(v.Tenant).Spans(v.Addr)
		last := spans[len(spans)-1]
		equal(t, "the ledger has the VM", last.To == id.Forever && last.ID == v.ID && last.Host == v.Host && slices.Equal(last.Groups, v.GroupsInForce()), true)
		equal(t, "the ledger has its floating address", last.Floating, v.Floating)
		alike(t, "VM by address", s.Holder(v.Addr), v)
		if v.Floating != 0 {
			alike(t, "VM by floating address", s.Holder(v.Floating), v)
			equal(t, "a floating address is its tenant's", s.FindFloating(v.Floating).Tenant, v.Tenant)
		}
		for _, g := range v.Groups {
			members[g]++
			equal(t, "member listed", hasVM(s.Members(v.Tenant, g, "", s.VMCount()).Items, v), true)
		}
	}
	unheld, floatingIn := lenOf(s.View, "floating"), map[policy.Addr]id.Tenant{}
	for _, f := range s.AllFloating() {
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
	for _, tenant := range s.Ledger().Tenants() {
		table := s.Ledger().Table(tenant)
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
				equal(t, "a live rule has a group", r.To != id.Forever || s.FindGroup(g) != nil, true)
			}
		}
	}
	equal(t, "addresses waiting", s.Counts().AddressesWaiting, len(owners)-s.VMCount())
	for _, tenant := range s.AllTenants() {
		u, blocked, inLedger := usage[tenant.ID], map[policy.Block]bool{}, map[policy.Block]bool{}
		for b := range tenant.Blocks() {
			u.CountBlock(model.BlockChange{After: b})
			blocked[b.Flows] = true
			equal(t, "a block is indexed by its set", slices.Contains(slices.Collect(s.BlocksIn(b.Tenant, b.Set)), b), true)
			for in, at := range map[*store.Agenda[*model.Block]]model.Time{s.BlockAgendas()[0]: b.Ends, s.BlockAgendas()[1]: model.Time(b.Expires)} {
				equal(t, "a block is indexed by its deadline", slices.Contains(slices.Collect(private[cow.Set[store.Dated[*model.Block]]](in, "items").All()), store.Dated[*model.Block]{Tenant: b.Tenant, At: at, Item: b}) && slices.Contains(in.TenantsDue(at), b.Tenant), at != 0)
			}
		}
		for b, to := range s.Ledger().Table(tenant.ID).Blocks {
			if to == id.Forever {
				inLedger[b] = true
			}
		}
		equal(t, "the ledger has the tenant's blocks", maps.Equal(inLedger, blocked), true)
		for _, d := range s.AllDisks() {
			u.DiskMiB += d.SizeMiB * model.CountTrue(d.Replaced && d.Tenant == tenant.ID)
		}
		equal(t, "usage", tenant.Usage, u)
		checkShares(t, s, tenant)
		equal(t, "names", [2]int{len(tenant.VMNames().IDs()), len(tenant.GroupNames().IDs())}, [2]int{tenant.Usage.VMs, tenant.Usage.Groups})
		for _, a := range s.Awaited(tenant.ID) {
			equal(t, "a record that waits is enforced", s.Enforced(tenant.ID, a.Version), false)
		}
	}
	for _, g := range allGroups(s.View) {
		tenant := s.TenantEntry(g.Tenant)
		equal(t, "members", [2]int{tenant.MemberCount(g.ID), len(s.Members(g.Tenant, g.ID, "", s.VMCount()).Items)}, [2]int{members[g.ID], members[g.ID]})
		equal(t, "referrers", maps.Equal(maps.Collect(tenant.Referrers(g.ID)), referrers[g.ID]), true)
		equal(t, "a group's owner", s.OwnerOfGroup(g.ID), g.Tenant)
	}
	equal(t, "groups", s.Counts().Groups, len(allGroups(s.View)))
	var open []store.Slot
	for _, h := range s.AllHosts() {
		equal(t, "host's use", h.Used, used[h.ID])
		equal(t, "host's liveness", h.Live, s.Ledger().Live(h.ID))
		if slices.Contains(slices.Collect(new(s.OpenHosts()).WithRoom(store.Load{})), store.SlotOf(&h.Host)) && h.Open() {
			open = append(open, store.SlotOf(&h.Host))
		} else {
			equal(t, "open host not listed", h.Open(), false)
		}
	}
	equal(t, "open hosts", new(s.OpenHosts()).Count, len(open))
}

// watchCapacity returns a check to run after a command. A host gets beyond its capacity, or further beyond, only by what an operator takes off that.
func watchCapacity(t *testing.T, s *Live, c *apply.Command) func() {
	type room struct{ used, capacity model.Size }
	before := map[id.Host]room{}
	for _, h := range s.AllHosts() {
		before[h.ID] = room{h.Used, h.Capacity}
	}
	return func() {
		t.Helper()
		for _, h := range s.AllHosts() {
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
func checkDebts(t *testing.T, s *Live) {
	t.Helper()
	nearlyPaid := 0
	for owed := range private[cow.Map[id.VM, *model.Debt]](s.View, "operations.debts").Values() {
		nearlyPaid += model.CountTrue(owed.NearlyPaid)
		equal(t, "a debt awaits what is enforced", owed.Awaits != 0 && s.Ledger().Enforced(owed.Tenant, owed.Awaits), false)
	}
	equal(t, "nearly paid debts", lenOf(s.View, "operations.nearlyPaid"), nearlyPaid)
}
