package api_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// editDrawer draws from so few names, ports and ends that edits often meet what is there.
type editDrawer struct {
	*rand.Rand
	start time.Time
	// theme has the only kinds of edit that are drawn, or is empty for all.
	theme string
}

// Among all kinds of edit, those of a theme seldom meet in one change, or build up the state in which they differ.
var themes = []string{
	"", "", "", "",
	"CreateGroup UpdateGroup AddRule RemoveRule CreateVM AddMember RemoveMember UpdateVM",
	"CreateGroup UpdateGroup PutRuleSet CreateVM UpdateVM",
	"CreateGroup DeleteGroup Quarantine LiftQuarantine",
	"CreateGroup UpdateGroup DeleteGroup PutRuleSet",
	"CreateVM TakeAddress AttachAddress DetachAddress",
}

func (d editDrawer) of(options ...string) string { return options[d.IntN(len(options))] }
func (d editDrawer) heads() bool                 { return d.IntN(2) == 0 }
func (d editDrawer) group() client.GroupID       { return client.GroupID(d.of("default", "web", "db")) }
func (d editDrawer) vm() client.VMID             { return client.VMID(d.of("a", "b", "c")) }
func (d editDrawer) set() client.RuleSetID       { return client.RuleSetID(d.of("own", "feed")) }
func (d editDrawer) address() string             { return fmt.Sprint("203.0.113.", d.IntN(4)) }
func (d editDrawer) description() *string        { return []*string{nil, new("one"), new("two")}[d.IntN(3)] }

func (d editDrawer) end() string {
	return d.of("", " until "+d.start.Add(time.Duration(1+d.IntN(2))*time.Hour).Format(time.RFC3339))
}

func (d editDrawer) rule() client.Rule {
	r := rule(fmt.Sprintf(d.of("ingress %s from %s", "egress %s to %s"), d.of("tcp/2", "tcp/1-3"), d.of("0.0.0.0/0", "192.0.2.0/24", string(d.group()))) + d.end())
	r.Description = d.description()
	return r
}

func (d editDrawer) block() client.Block {
	b, _ := ruletext.ParseBlock(d.of("192.0.2.7", "egress tcp/25") + d.end())
	b.Description = d.description()
	return b
}

func few[T any](d editDrawer, draw func() T) []T {
	drawn := make([]T, d.IntN(3))
	for i := range drawn {
		drawn[i] = draw()
	}
	return drawn
}

func (d editDrawer) everyKind() []client.Edit {
	blocks := client.BlockList{Blocks: few(d, d.block), Set: d.set(), By: client.Role(d.of("tenant", "operator")), CoverOwnVMs: true}
	target := []client.QuarantineTarget{{VM: d.vm()}, {VM: d.vm()}, {WholeTenant: true}}[d.IntN(3)]
	patch := []client.GroupPatch{{Rules: new(few(d, d.rule))}, {Name: new(string(d.group()))}}[d.IntN(2)]
	if d.theme != "" && d.heads() {
		patch = client.GroupPatch{Name: new(string(d.group())), Rules: new(few(d, d.rule))}
	}
	member := &client.Member{Group: d.group(), VM: d.vm()}
	return []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: string(d.group()), Rules: few(d, d.rule)}},
		{UpdateGroup: &client.UpdateGroup{Group: d.group(), GroupPatch: patch}}, {DeleteGroup: d.group()},
		{AddRule: &client.AddRule{Group: d.group(), Rule: d.rule(), KeepExpiry: d.heads(), KeepDescription: d.heads()}},
		{RemoveRule: &client.RemoveRule{Group: d.group(), Rule: new(d.rule())}},
		{PutRuleSet: &client.PutRuleSet{Group: d.group(), Set: d.set(), RuleSetSpec: client.RuleSetSpec{Rules: few(d, d.rule)}}},
		{DeleteRuleSet: &client.DeleteRuleSet{Group: d.group(), Set: d.set()}},
		{AddBlocks: &client.AddBlocks{BlockList: blocks, Shorten: d.heads()}}, {RemoveBlocks: &client.RemoveBlocks{BlockList: blocks, IfPresent: true}}, {SetBlocks: &blocks},
		{AddMember: member}, {RemoveMember: member},
		{CreateVM: &client.VMSpec{Name: string(d.vm()), Groups: few(d, d.group), Image: client.ImageID(d.of("", "linux"))}}, {DeleteVM: d.vm()},
		{UpdateVM: &client.UpdateVM{VM: d.vm(), VMPatch: client.VMPatch{Groups: new(few(d, d.group))}}},
		{StartVM: d.vm()}, {StopVM: d.vm()}, {RebootVM: d.vm()}, {ResetDisk: d.vm()}, {RescueVM: &client.RescueVM{VM: d.vm(), RescueSpec: client.RescueSpec{Image: "linux"}}}, {UnrescueVM: d.vm()},
		{MoveVM: &client.MoveVM{VM: d.vm()}}, {LimitVM: &client.LimitVM{VM: d.vm(), LimitsPatch: client.LimitsPatch{BandwidthMbit: new(10)}}},
		{Quarantine: &client.AddQuarantine{QuarantineTarget: target}}, {LiftQuarantine: &client.LiftQuarantine{QuarantineTarget: target}},
		{SuspendTenant: &client.SuspendTenant{}}, {ResumeTenant: true}, {ResumeTenant: true}, {ResumeTenant: true},
		{TakeAddress: &client.FloatingSpec{VM: d.vm()}}, {AttachAddress: &client.AttachAddress{Address: d.address(), VM: d.vm()}},
		{DetachAddress: d.address()}, {ReleaseAddress: d.address()},
	}
}

func (d editDrawer) edit() client.Edit {
	all := d.everyKind()
	if d.theme != "" {
		all = slices.DeleteFunc(all, func(e client.Edit) bool {
			return !slices.Contains(strings.Fields(d.theme), kindsOf([]client.Edit{e})[0])
		})
	}
	return all[d.IntN(len(all))]
}

func (d editDrawer) file() string {
	text := "groups:\n"
	for _, name := range []string{"default", "web", "db"}[:2+d.IntN(2)] {
		text += "  " + name + ": {rules: ["
		for _, r := range few(d, d.rule) {
			text += fmt.Sprintf("{rule: %q, description: %q},", ruletext.Format(r), textOf(r.Description))
		}
		text += "]}\n"
	}
	text += "blocks: ["
	for _, b := range few(d, d.block) {
		text += fmt.Sprintf("{block: %q, description: %q},", ruletext.FormatBlock(b), textOf(b.Description))
	}
	return text + "]"
}

func textOf(description *string) string { return *cmp.Or(description, new("")) }

// picture is what a tenant's lists show.
type picture struct {
	groups []client.Group
	vms    []client.VM
	cutOff bool
	// blocks and rules are by what tells each from the others.
	blocks                 map[string]client.Block
	rules                  map[client.RuleID]string
	quarantines, addresses map[string]string
}

func takePicture(t *testing.T, tenant *client.TenantClient) picture {
	ctx := t.Context()
	p := picture{
		groups: must(client.All(tenant.Groups(ctx))), vms: must(client.All(tenant.VMs(ctx, client.VMFilter{}))),
		blocks: map[string]client.Block{}, rules: map[client.RuleID]string{}, quarantines: map[string]string{}, addresses: map[string]string{},
	}
	for _, b := range must(client.All(tenant.Blocks(ctx, client.BlockFilter{}))) {
		p.blocks[fmt.Sprint(b.CIDR, b.By, b.Set)] = b
	}
	for _, g := range p.groups {
		for _, r := range g.Rules {
			p.rules[r.ID] = fmt.Sprint(r.Expires, textOf(r.Description))
		}
	}
	for _, q := range must(tenant.Get(ctx)).Quarantines {
		p.cutOff, p.quarantines[q.String()] = true, q.String()
	}
	for _, v := range p.vms {
		for _, q := range v.Quarantines {
			if !q.WholeTenant {
				p.quarantines[string(v.ID)] = q.String() + " of VM " + v.Name
			}
		}
		if v.FloatingAddress != "" {
			p.addresses[string(v.ID)+v.FloatingAddress] = v.FloatingAddress + " to VM " + v.Name
		}
	}
	return p
}

// permit is one VM's side of a flow at some time. Its peer is a VM, or else an address outside.
type permit struct {
	vm, peer  client.VMID
	outside   netip.Addr
	direction client.Direction
	port      uint16
	at        time.Time
}

func (p picture) vm(key client.VMID) client.VM {
	return p.vms[slices.IndexFunc(p.vms, func(v client.VM) bool { return v.ID == key })]
}

func (p picture) isMember(key client.VMID, group string) bool {
	return key != "" && !p.cutOff && len(p.vm(key).Quarantines) == 0 && slices.Contains(p.vm(key).GroupNames, group)
}

func (p picture) allows(group string, r client.Rule, f permit) bool {
	return p.isMember(f.vm, group) && f.matches(r, p.isMember(f.peer, cmp.Or(r.PeerName, string(r.PeerGroup))))
}

var outsiders = []netip.Addr{netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("198.51.100.7")}

func (f permit) matches(r client.Rule, inPeerGroup bool) bool {
	compiled, _, _ := ruletext.Compile(r)
	matchesPeer := inPeerGroup || r.CIDR == "0.0.0.0/0" || r.CIDR != "" && netip.MustParsePrefix(r.CIDR).Contains(f.outside)
	return matchesPeer && r.Direction == f.direction && compiled.Lo <= f.port && f.port <= compiled.Hi && (r.Expires.IsZero() || r.Expires.After(f.at))
}

func (p picture) permits(start time.Time) map[permit]bool {
	peers := []permit{{outside: outsiders[0]}, {outside: outsiders[1]}}
	for _, v := range p.vms {
		peers = append(peers, permit{peer: v.ID})
	}
	all := map[permit]bool{}
	for _, g := range p.groups {
		for _, r := range g.Rules {
			for i := range len(p.vms) * len(peers) * 9 {
				f := peers[i/9%len(peers)]
				f.vm, f.direction, f.port, f.at = p.vms[i/9/len(peers)].ID, r.Direction, uint16(1+i%3), start.Add(time.Duration(i/3%3)*time.Hour)
				if p.allows(g.Name, r, f) {
					all[f] = true
				}
			}
		}
	}
	return all
}

// under gives the groups the names that they have in a later picture, as a preview does with peers.
// The lines of what closes name their own groups as p does, so those are renamed too.
func (p picture) under(later picture, closes []client.Effect) {
	names := map[client.GroupID]string{}
	for _, g := range slices.Concat(p.groups, later.groups) {
		names[g.ID] = g.Name
	}
	for i, e := range closes {
		if at := slices.IndexFunc(p.groups, func(g client.Group) bool { return g.Name == e.Group }); at >= 0 {
			closes[i].Group = names[p.groups[at].ID]
		}
	}
	for i, g := range p.groups {
		p.groups[i].Name = names[g.ID]
		for j, r := range g.Rules {
			g.Rules[j].PeerName = names[r.PeerGroup]
		}
	}
	for _, v := range p.vms {
		for j, g := range v.Groups {
			v.GroupNames[j] = names[g]
		}
	}
}

// opening is traffic that a rule may allow, whoever is in its group. Its peer is any member of a group, or else an address outside.
type opening struct {
	permit
	peerGroup client.GroupID
}

func (o opening) allowedBy(r client.Rule) bool {
	return o.matches(r, o.peerGroup != "" && r.PeerGroup == o.peerGroup)
}

// groupsOf returns the groups that are in force for a VM.
func (p picture) groupsOf(key client.VMID) []client.GroupID {
	for _, v := range p.vms {
		if v.ID == key && p.quarantines[string(key)] == "" {
			return v.Groups
		}
	}
	return nil
}

// onlyHas reports whether a VM of that name is in a group in p, and not in the other picture. If so, it returns its groups there.
func (p picture) onlyHas(other picture, name string, group client.GroupID) ([]client.GroupID, bool) {
	for _, v := range p.vms {
		if there := other.groupsOf(v.ID); v.Name == name && slices.Contains(p.groupsOf(v.ID), group) && !slices.Contains(there, group) {
			return there, true
		}
	}
	return nil, false
}

// bearsOut reports whether a rule of p's allows what a line says on one port, and the other picture does not allow all of that.
func (p picture) bearsOut(other picture, g client.Group, r client.Rule, e client.Effect, port uint16, start time.Time) bool {
	line, rivals, differs := rule(e.Rule), []client.GroupID{g.ID}, true
	switch {
	case other.cutOff != p.cutOff:
		rivals, differs = nil, other.cutOff
	case e.VM != "":
		rivals, differs = p.onlyHas(other, e.VM, g.ID)
	case e.Peer != "":
		_, differs = p.onlyHas(other, e.Peer, r.PeerGroup)
		rivals = nil
	}
	if !differs || g.Name != e.Group || r.CIDR != line.CIDR || r.PeerName != string(line.PeerGroup) || !r.Expires.Equal(line.Expires) {
		return false
	}
	for _, same := range other.groups { // A rule that only lasts longer here opens nothing before its end there.
		at := slices.IndexFunc(same.Rules, func(there client.Rule) bool { return there.ID == r.ID })
		if same.ID == g.ID && at >= 0 && e.VM == "" && len(rivals) > 0 && !e.From.Equal(same.Rules[at].Expires) {
			return false
		}
	}
	for i := range 6 {
		o := opening{permit{direction: line.Direction, port: port, at: start.Add(time.Duration(i%3) * time.Hour)}, r.PeerGroup}
		if r.PeerGroup == "" {
			o.outside = outsiders[i/3]
		}
		if o.allowedBy(r) && !o.at.Before(e.From) && !slices.ContainsFunc(other.groups, func(rival client.Group) bool {
			return slices.Contains(rivals, rival.ID) && slices.ContainsFunc(rival.Rules, o.allowedBy)
		}) {
			return true
		}
	}
	return false
}

// unreal returns a line with a port on which p allows no more than the other picture.
func (p picture) unreal(other picture, lines []client.Effect, start time.Time) string {
	for _, e := range lines {
		ports, _, _ := ruletext.Compile(rule(e.Rule))
		for port := ports.Lo; port <= min(ports.Hi, 3); port++ {
			if !slices.ContainsFunc(p.groups, func(g client.Group) bool {
				return slices.ContainsFunc(g.Rules, func(r client.Rule) bool { return p.bearsOut(other, g, r, e, port, start) })
			}) {
				return fmt.Sprintf("%+v", e)
			}
			if !ruletext.HasPorts(ports.Proto) { // such a line cannot be split
				break
			}
		}
	}
	return ""
}

// halfShown is what a preview says that only one side of a change has.
type halfShown struct {
	access                         []client.Effect
	blocks, quarantines, addresses []string
}

// unshown returns something that only p has, and that the preview has wrong.
func (p picture) unshown(other picture, shown halfShown, start time.Time) string {
	otherPermits := other.permits(start)
	for f := range p.permits(start) {
		anyPeer := permit{vm: f.vm, outside: outsiders[1], direction: f.direction, port: f.port, at: f.at}
		if !otherPermits[f] && !otherPermits[anyPeer] && !slices.ContainsFunc(shown.access, func(e client.Effect) bool {
			return p.allows(e.Group, rule(e.Rule), f) && !f.at.Before(e.From) && (e.VM == "" || e.VM == p.vm(f.vm).Name) && (e.Peer == "" || e.Peer == p.vm(f.peer).Name)
		}) {
			return fmt.Sprintf("%+v", f)
		}
	}
	for _, g := range p.groups { // It may have no member yet.
		onlyHere := !p.cutOff && !slices.ContainsFunc(other.groups, func(there client.Group) bool { return there.ID == g.ID })
		if onlyHere && len(g.Rules) > 0 && !slices.ContainsFunc(shown.access, func(e client.Effect) bool { return e.Group == g.Name }) {
			return "the group " + g.Name
		}
	}
	for key, b := range p.blocks {
		there, shared := other.blocks[key]
		longer := !there.Expires.IsZero() && (b.Expires.IsZero() || b.Expires.After(there.Expires))
		if line := ruletext.FormatBlock(b); (!shared || longer) && !slices.Contains(shown.blocks, line) {
			return line
		}
	}
	for _, line := range shown.blocks {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(p.blocks)), func(key string) bool {
			there, shared := other.blocks[key]
			return ruletext.FormatBlock(p.blocks[key]) == line && (!shared || !there.Expires.Equal(p.blocks[key].Expires))
		}) {
			return line
		}
	}
	only := func(here, there map[string]string, shown []string) string {
		here = maps.Clone(here)
		maps.DeleteFunc(here, func(key, _ string) bool { return there[key] != "" })
		if lines := slices.Sorted(maps.Values(here)); !slices.Equal(lines, slices.Sorted(slices.Values(shown))) {
			return fmt.Sprint(lines)
		}
		return ""
	}
	return only(p.quarantines, other.quarantines, shown.quarantines) + only(p.addresses, other.addresses, shown.addresses)
}

// restated lists the rules and blocks that a later picture has with another end or description.
func (p picture) restated(later picture) (lines []string) {
	for _, g := range p.groups {
		for _, r := range g.Rules {
			if now, stays := later.rules[r.ID]; stays && now != p.rules[r.ID] {
				lines = append(lines, strings.TrimSuffix(g.Name+": "+ruletext.Format(r)+" # "+textOf(r.Description), " # "))
			}
		}
	}
	for key, b := range p.blocks {
		if now, stays := later.blocks[key]; stays && (!now.Expires.Equal(b.Expires) || textOf(now.Description) != textOf(b.Description)) {
			lines = append(lines, strings.TrimSuffix(ruletext.FormatBlock(b)+" # "+textOf(b.Description), " # "))
		}
	}
	return lines
}

func kindsOf(edits []client.Edit) (kinds []string) {
	for field := range reflect.TypeFor[client.Edit]().Fields() {
		if slices.ContainsFunc(edits, func(e client.Edit) bool { return !reflect.ValueOf(e).FieldByIndex(field.Index).IsZero() }) {
			kinds = append(kinds, field.Name)
		}
	}
	return kinds
}

// previewAndMake draws a change or a policy file. Each error is the refusal of one of the two steps.
func previewAndMake(t *testing.T, d editDrawer, acme *client.TenantClient, kindsMade *sync.Map) (shown *client.Preview, previewErr, err error) {
	ctx := t.Context()
	if d.IntN(10) > 0 {
		edits := append(few(d, d.edit), d.edit())
		shown, previewErr = acme.Preview(ctx, edits)
		err = errOf(acme.Change(ctx, edits))
		if err == nil {
			for _, kind := range kindsOf(edits) {
				kindsMade.Store(kind, true)
			}
		}
		return shown, previewErr, err
	}
	file := d.file()
	plan, previewErr := acme.Plan(ctx, file)
	if previewErr == nil {
		effects := func(access []client.Access) (all []client.Effect) {
			for _, a := range access {
				all = append(all, client.Effect{Access: a})
			}
			return all
		}
		shown = &client.Preview{Opens: effects(plan.Opens), Closes: effects(plan.Closes), Blocks: plan.Blocks, Unblocks: plan.Unblocks, Replaces: plan.Replaces}
	}
	return shown, previewErr, errOf(acme.Apply(ctx, file))
}

func TestAChangeDoesOnlyWhatItsPreviewShowed(t *testing.T) {
	const steps = 500
	var kindsMade sync.Map
	t.Cleanup(func() {
		for field := range reflect.TypeFor[client.Edit]().Fields() {
			if _, made := kindsMade.Load(field.Name); !made && field.Name != "Force" && !strings.HasPrefix(field.Name, "If") {
				t.Errorf("no seed has made a change with %s", field.Name)
			}
		}
	})
	t.Run("address lists", func(t *testing.T) {
		t.Parallel()
		previewListChanges(t, &kindsMade)
	})
	t.Run("ranges", func(t *testing.T) {
		t.Parallel()
		previewRangeChanges(t, &kindsMade)
	})
	t.Run("a recovery", func(t *testing.T) {
		t.Parallel()
		previewRecovery(t, &kindsMade)
	})
	for seed, theme := range themes {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, d := apitest.Start(t), editDrawer{rand.New(rand.NewPCG(uint64(seed), 0)), time.Now().UTC().Truncate(time.Second), theme}
			acme := c.Operator.Tenant(c.NewTenant("acme").ID)
			must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: "203.0.113.0/30", Floating: true}))
			c.RunGuests("host-1")
			must(c.Operator.AddImage(t.Context(), client.Image{Name: "linux", URL: "https://images.example/linux", SHA256: strings.Repeat("a", 64)}))
			before, made := takePicture(t, acme), 0
			for step := range steps {
				shown, previewErr, err := previewAndMake(t, d, acme, &kindsMade)
				if client.CodeOf(previewErr) != client.CodeOf(err) {
					t.Fatalf("step %d: the preview gives %v, and the change %v", step, previewErr, err)
				}
				if err != nil {
					continue
				}
				after := takePicture(t, acme)
				before.under(after, shown.Closes)
				wrong := after.unshown(before, halfShown{shown.Opens, shown.Blocks, shown.Quarantines, shown.Attaches}, d.start) +
					before.unshown(after, halfShown{shown.Closes, shown.Unblocks, shown.Lifts, shown.Detaches}, d.start) +
					strings.Join(slices.DeleteFunc(before.restated(after), func(line string) bool { return slices.Contains(shown.Replaces, line) }), ", ")
				if wrong != "" {
					t.Fatalf("step %d: %s is not in %+v", step, wrong, shown)
				}
				if line := after.unreal(before, shown.Opens, d.start) + before.unreal(after, shown.Closes, d.start); line != "" {
					t.Fatalf("step %d: the change does not do %s, of %+v", step, line, shown)
				}
				if restated := before.restated(after); len(shown.Replaces) != len(restated) {
					t.Fatalf("step %d: %q are shown as altered, and %q are", step, shown.Replaces, restated)
				}
				before, made = after, made+1
				for _, disk := range must(client.All(acme.Disks(t.Context()))) {
					key, _ := id.ParseDisk(string(disk.ID))
					c.ReportDisk("host-1", vm.DiskStatus{ID: key, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
				}
			}
			if made < steps/8 {
				t.Errorf("only %d of %d changes were made", made, steps)
			}
		})
	}
}
