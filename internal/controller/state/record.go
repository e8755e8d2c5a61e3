package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Record is what one command did to one tenant, or under id.Fleet to the rest. The state keeps none: they go
// to package history, whose files hold them as they are tagged here. Each can be undone, to see the past.
type Record struct {
	Version id.Version `cbor:"1,keyasint"`
	At      Time       `cbor:"2,keyasint,omitempty"`
	Tenant  id.Tenant  `cbor:"3,keyasint,omitempty"`
	// Actor is zero if the controllers acted by themselves.
	Actor     TokenID `cbor:"4,keyasint,omitempty"`
	ActorName string  `cbor:"5,keyasint,omitempty"`
	ActorRole Role    `cbor:"6,keyasint,omitempty"`
	// What words all that the fields below do not show.
	What     string           `cbor:"7,keyasint,omitempty" fingerprint:"-"`
	Groups   []GroupChange    `cbor:"8,keyasint,omitempty"`
	VMs      []VMChange       `cbor:"9,keyasint,omitempty"`
	Taken    []policy.Addr    `cbor:"10,keyasint,omitempty"`
	Released []policy.Addr    `cbor:"11,keyasint,omitempty"`
	Cut      *[2][]Quarantine `cbor:"12,keyasint,omitempty"` // the tenant's quarantines, before and after
	Objects  []ObjectChange   `cbor:"33,keyasint,omitempty"`
	Blocks   []BlockChange    `cbor:"465,keyasint,omitempty"`
	// Forsaken are resting floating addresses that will no longer return to their VMs.
	Forsaken []policy.Addr `cbor:"582,keyasint,omitempty"`
	// Concerns has the VMs that only What speaks of, such as that of a snapshot.
	Concerns []id.VM `cbor:"420,keyasint,omitempty"`
	// Expired says that what it removes had run out of time.
	Expired bool `cbor:"466,keyasint,omitempty"`
	// Deleted is the tenant's name, in its last record.
	Deleted string `cbor:"13,keyasint,omitempty"`

	// Machines is alone in its record, but for the first.
	Machines *MachineChange `cbor:"90,keyasint,omitempty"`

	// Resumes is in the fleet's record of a restore, if that is known.
	Resumes *BackupPoint `cbor:"520,keyasint,omitempty"`

	// Waits says that a later record Confirms this one. That has nothing else but a version, a time and a tenant.
	Waits    bool         `cbor:"14,keyasint,omitempty"`
	Confirms []id.Version `cbor:"15,keyasint,omitempty"`
	// Lag counts the versions from the trail's oldest that still Waits to this one, plus one. So it is one if none does, and zero before release 0.5.0.
	Lag id.Version `cbor:"18,keyasint,omitempty"`
	// WaitsForVMs says that a later record Completes this one, once its VMs have done as it asks or have failed to,
	// or once the host that it shuts out has gone dark. That has nothing else but the Failure.
	WaitsForVMs bool       `cbor:"30,keyasint,omitempty"`
	Completes   id.Version `cbor:"31,keyasint,omitempty"`
	Failure     *Failure   `cbor:"32,keyasint,omitempty"`
	// Old marks a record from the trail that releases before 0.3.0 kept. Only those have Enforced.
	Old      bool `cbor:"17,keyasint,omitempty"`
	Enforced Time `cbor:"16,keyasint,omitempty"`
}

// IsEntry reports whether the trail shows the record. The others say when earlier ones took hold, or which addresses machines had.
func (r *Record) IsEntry() bool {
	return r.Confirms == nil && r.Completes == 0 && (r.Machines == nil || r.What != "")
}

// BackupPoint is where a backup stands in the history.
type BackupPoint struct {
	Version id.Version `cbor:"1,keyasint"` // of its state, all of which was committed
	Taken   Time       `cbor:"2,keyasint"` // it has all that was done before then
}

// GroupChange is how a group changed. The empty name stands for not existing.
type GroupChange struct {
	ID          id.Group    `cbor:"1,keyasint"`
	Name        string      `cbor:"2,keyasint,omitempty"`
	Renamed     *string     `cbor:"3,keyasint,omitzero"` // from this
	Description *string     `cbor:"4,keyasint,omitzero"` // if new
	Added       []NamedRule `cbor:"5,keyasint,omitempty"`
	Removed     []NamedRule `cbor:"6,keyasint,omitempty"`
	Described   []NamedRule `cbor:"7,keyasint,omitempty"`
	// Before is now and then the whole earlier list of rules, so that undoing need not start from the present.
	Before *[]NamedRule `cbor:"8,keyasint,omitzero"`
	// Sets says where rules went, if the group has sets beside its own. Added and Removed are of their union.
	Sets []RuleSetChange `cbor:"9,keyasint,omitempty"`
	// Deadlines are for the trail, and EndsBefore for undoing. That has the rules whose end changed or, with Before, all that had one.
	Deadlines  []DeadlineChange `cbor:"10,keyasint,omitempty"`
	EndsBefore []RuleEnd        `cbor:"11,keyasint,omitempty"`
}

// OldName is the name before the change.
func (g *GroupChange) OldName() string { return *cmp.Or(g.Renamed, &g.Name) }

// NamedRule is a rule with the words that went with it at the time.
type NamedRule struct {
	_           struct{} `cbor:",toarray"`
	Rule        policy.Rule
	PeerName    string
	Description string
}

// NamedGroup is a group with its name at the time.
type NamedGroup struct {
	_    struct{} `cbor:",toarray"`
	ID   id.Group
	Name string
}

// VMChange is how a VM changed. Nil stands for not existing.
type VMChange struct {
	ID     id.VM        `cbor:"1,keyasint"`
	Before *VMFacts     `cbor:"2,keyasint,omitempty"`
	After  *VMFacts     `cbor:"3,keyasint,omitempty"`
	Joined []NamedGroup `cbor:"4,keyasint,omitempty"`
	Left   []NamedGroup `cbor:"5,keyasint,omitempty"`
	// Values are those that changed, beside the facts. Releases before 0.4.0 recorded none.
	Values []Value `cbor:"7,keyasint,omitempty"`
	// Did has the verbs for all else: start, stop, reboot, rescue, unrescue, move, resize and relabel.
	Did  []string    `cbor:"6,keyasint,omitempty"`
	Disk *DiskChange `cbor:"70,keyasint,omitempty"`
}

// VMFacts are all of a VM that bears on a verdict.
type VMFacts struct {
	Name        string       `cbor:"1,keyasint"`
	Addr        policy.Addr  `cbor:"2,keyasint"`
	Floating    policy.Addr  `cbor:"3,keyasint,omitempty"`
	Groups      []id.Group   `cbor:"4,keyasint,omitempty"`
	Quarantines []Quarantine `cbor:"5,keyasint,omitempty"`
	Stopped     bool         `cbor:"6,keyasint,omitempty"`
}

// Facts returns nil for no VM.
func (v *VM) Facts() *VMFacts {
	if v == nil {
		return nil
	}
	return &VMFacts{v.Name, v.Addr, v.Floating, v.Groups, v.Quarantines, v.Stopped}
}

// awaited is a record that is not yet enforced: for its own tenant or, in the operators' trail, for each of Tenants.
type awaited struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Tenants []id.Tenant
}

func (s *State) enforced(t id.Tenant, a awaited) bool {
	waits := func(t id.Tenant) bool { return !s.Enforced(t, a.Version) }
	return (t == id.Fleet || !waits(t)) && !slices.ContainsFunc(a.Tenants, waits)
}

// Awaits reports whether a record that Waits has yet to be confirmed.
func (s *tenancy) Awaits(t id.Tenant, v id.Version) bool {
	_, found := slices.BinarySearchFunc(s.awaited.Get(t), v, func(a awaited, v id.Version) int { return cmp.Compare(a.Version, v) })
	return found
}

// record notes that the command did something, at most once for each tenant, after it is stored.
// The result is valid until the next call.
func (w *write) record(t id.Tenant, what string, awaits ...id.Tenant) *Record {
	r := Record{Version: w.version, At: w.at, Tenant: t, What: what}
	if w.actor != nil {
		r.Actor, r.ActorName, r.ActorRole = w.actor.ID, w.actor.Name, w.actor.Role
	}
	a := awaited{Version: w.version, Tenants: awaits}
	r.Waits = !w.enforced(t, a)
	if r.Waits {
		w.awaited.Set(w.gen, t, append(w.awaited.Get(t), a))
	}
	r.Lag = w.lag(t)
	w.touch(t)
	w.result.Records = append(w.result.Records, r)
	return &w.result.Records[len(w.result.Records)-1]
}

// confirmRecords notes which of a tenant's records have come to be enforced.
func (w *write) confirmRecords(t id.Tenant) {
	var done []id.Version
	for _, a := range w.awaited.Get(t) {
		if w.enforced(t, a) {
			done = append(done, a.Version)
		}
	}
	switch all := w.awaited.Get(t); len(done) {
	case 0:
		return
	case len(all):
		w.awaited.Delete(w.gen, t)
	default:
		w.awaited.Set(w.gen, t, slices.DeleteFunc(slices.Clone(all), func(a awaited) bool {
			_, isDone := slices.BinarySearch(done, a.Version)
			return isDone
		}))
	}
	w.result.Records = append(w.result.Records, Record{Version: w.version, At: w.at, Tenant: t, Confirms: done, Lag: w.lag(t)})
}

func (w *write) lag(t id.Tenant) id.Version {
	switch waiting := w.awaited.Get(t); {
	case len(waiting) == 0:
		return 1
	default:
		return w.version - waiting[0].Version + 2
	}
}

// OldestWaiting is for a record that has a Lag. It is id.Forever if none waits.
func (r *Record) OldestWaiting() id.Version {
	if r.Lag == 1 {
		return id.Forever
	}
	return r.Version + 2 - r.Lag
}

// recordChange leaves no record of a change with no effect, so that such calls cannot push history out.
func (w *write) recordChange(ed *editor, e *effect, quarantines []Quarantine) {
	floating, cut := ed.floating.net(nil), !slices.Equal(quarantines, ed.quarantines)
	forsaken := w.forsaken[ed.tenant.ID]
	if len(e.groups)+len(e.vms)+len(floating)+len(e.blocks)+len(forsaken) == 0 && !cut {
		return
	}
	r := w.record(ed.tenant.ID, "")
	r.Blocks, r.Forsaken = e.blocks, forsaken
	w.recordDiffs(r, e.groups, e.vms)
	for _, d := range floating {
		if d.After != nil {
			r.Taken = append(r.Taken, d.After.Addr)
		} else {
			r.Released = append(r.Released, d.Before.Addr)
		}
	}
	if cut {
		r.Cut = &[2][]Quarantine{quarantines, ed.quarantines}
	}
}

// recorder turns stored diffs into a record's changes.
type recorder struct {
	*write
	deleted map[id.Group]string
}

func (w *write) recordDiffs(r *Record, groups []Diff[Group], vms []Diff[VM]) {
	rec := recorder{write: w}
	for _, d := range groups {
		if d.After == nil {
			if rec.deleted == nil {
				rec.deleted = map[id.Group]string{}
			}
			rec.deleted[d.Before.ID] = d.Before.Name
		}
	}
	for _, d := range groups {
		r.Groups = append(r.Groups, rec.group(d))
	}
	for _, d := range vms {
		r.VMs = append(r.VMs, rec.vm(d))
	}
}

func (r recorder) name(g id.Group) string {
	if found := r.findGroup(g); found != nil {
		return found.Name
	}
	return r.deleted[g]
}

func (r recorder) rule(g *Group, rule policy.Rule) NamedRule {
	return NamedRule{Rule: rule, PeerName: r.name(rule.Peer), Description: g.RuleDescription(rule)}
}

var noGroup Group

func (r recorder) group(d Diff[Group]) GroupChange {
	was, now := cmp.Or(d.Before, &noGroup), cmp.Or(d.After, &noGroup)
	c := GroupChange{ID: d.either().ID, Name: now.Name, Sets: r.ruleSets(was, now)}
	if was.Name != now.Name {
		c.Renamed = new(was.Name)
	}
	if was.Description != now.Description && d.After != nil {
		c.Description = new(now.Description)
	}
	walkChanges(was.Rules, now.Rules, policy.Rule.Compare, func(rule policy.Rule, by int) {
		if by > 0 {
			c.Added = append(c.Added, r.rule(now, rule))
		} else {
			c.Removed = append(c.Removed, r.rule(was, rule))
		}
	})
	if !slices.Equal(was.RuleDescriptions, now.RuleDescriptions) {
		for _, rule := range now.Rules {
			if _, stays := slices.BinarySearchFunc(was.Rules, rule, policy.Rule.Compare); stays && was.RuleDescription(rule) != now.RuleDescription(rule) {
				c.Described = append(c.Described, r.rule(now, rule))
			}
		}
	}
	// Undoing thus reads about four lists' worth of changed rules before it meets a whole list, whether those came
	// one by one or all at once. That adds a quarter to the rules that are stored.
	changed := max(1, len(c.Added)+len(c.Removed)+len(c.Described))
	if d.Before != nil && d.After != nil && mix(uint64(r.version)^uint64(c.ID))%uint64(4*len(was.Rules)+16) < uint64(changed) {
		c.Before = new(make([]NamedRule, len(was.Rules)))
		for i, rule := range was.Rules {
			(*c.Before)[i] = NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}
		}
	}
	r.deadlines(&c, was, now)
	return c
}

func (r recorder) vm(d Diff[VM]) VMChange {
	was, now := d.Before, d.After
	c := VMChange{ID: d.either().ID, Before: was.Facts(), After: now.Facts(), Values: r.changedVMValues(was, now)}
	walkChanges(was.groups(), now.groups(), cmp.Compare, func(g id.Group, by int) {
		if named := (NamedGroup{ID: g, Name: r.name(g)}); by > 0 {
			c.Joined = append(c.Joined, named)
		} else {
			c.Left = append(c.Left, named)
		}
	})
	if was == nil || now == nil {
		return c
	}
	c.Disk = r.diskChange(was, now)
	// A transfer's step may restart a guest by itself, and the values say how far it has come.
	byTransfer := (was.halted() || now.halted()) && (was.Transfer != now.Transfer || was.NextDisk != now.NextDisk)
	moved, restarted := was.Host != now.Host, was.Boot != now.Boot && !byTransfer
	for _, did := range [...]struct {
		verb string
		so   bool
	}{
		{"rescue", was.Rescue != now.Rescue && now.Rescue != nil}, {"unrescue", was.Rescue != nil && now.Rescue == nil},
		{"stop", now.Stopped && (!was.Stopped || restarted && !moved && was.Rescue == now.Rescue)}, {"resize", was.Size != now.Size}, {"move", moved}, {"start", was.Stopped && !now.Stopped || restarted && now.Resumes},
		{"reboot", restarted && !moved && !was.Stopped && !now.Stopped && !now.Resumes && was.Rescue == now.Rescue}, {"relabel", !maps.Equal(was.Labels, now.Labels)},
	} {
		if did.so {
			c.Did = append(c.Did, did.verb)
		}
	}
	return c
}
