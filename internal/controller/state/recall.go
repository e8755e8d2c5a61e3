package state

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// A snapshot of release 0.4.0 does not say which hosts were in maintenance, and so its log could mean something else at a replay.
// But the history has what each command did when it was first applied, and no replay overwrites that. So that tells which
// hosts were, and which commands a controller that had restarted then applied as if they were not.

// Trail is the records of a range of versions, as a controller first gave them.
type Trail interface {
	Covers() (after, through id.Version)
	// Records yields, in order, those after a version. It may pass over any in which some text does not occur.
	Records(after id.Version, text string) iter.Seq[*Record]
	// Earlier yields, in any order, the records that are left of the versions before those.
	Earlier() iter.Seq[*Record]
	// Damaged reports whether records up to a version were stored, and cannot be read.
	Damaged(upTo id.Version) bool
}

// recollection is what such a snapshot needs, beside its hosts' Maintenance, for its log to replay as it was first applied.
type recollection struct {
	// Overlooked are the commands that took no heed of a maintenance.
	Overlooked []id.Version `cbor:"1,keyasint,omitempty"`
	// Presumed are the hosts whose cordon is older than the trail. They count as in maintenance, but not after a restore.
	Presumed []id.Host `cbor:"2,keyasint,omitempty"`
}

// Recall replays a log that follows a snapshot, and holds it to the trail if release 0.4.0 wrote both.
type Recall struct {
	state *State
	trail Trail // nil if there is nothing to recall
	// maintained are the hosts that were in maintenance at the snapshot. exposedAt is the trail's first maintenance, or zero.
	maintained []id.Host
	exposedAt  id.Version
	told       map[id.Version][]*Record // since the snapshot
	forgetful  *forgetfulReplay         // nil if the snapshot has forgotten nothing
	// Doubts says in what the state is not known to be the one that clients were told of.
	Doubts []string
}

// MayNeedRecall reads only the start of a snapshot.
func MayNeedRecall(snapshot io.Reader) bool {
	f, _ := readFormat(snapshot) // Load reports any error.
	return f == format5
}

// NewRecall takes a state that has just been loaded. It reads the trail only if it needs it.
func NewRecall(s *State, trail func() Trail) *Recall {
	r := &Recall{state: s, told: map[id.Version][]*Record{}}
	if s.ledger.Revision() != revision.Release040 || s.recollection != nil {
		return r
	}
	r.trail = trail()
	r.findMaintained()
	r.findUnrecorded()
	r.findUnrecordedPolicy()
	r.findLacking()
	for record := range r.trail.Records(s.loaded, "") {
		r.told[record.Version] = append(r.told[record.Version], record)
	}
	r.compareAtEnd()
	return r
}

func (r *Recall) findMaintained() {
	s, found := r.state, new(recollection)
	cordonedAt, _ := r.raised("cordoned")
	var maintainedAt map[string]id.Version
	maintainedAt, r.exposedAt = r.raised("maintenance")
	_, through := r.trail.Covers()
	for _, h := range byKey(&s.hosts) {
		switch cordoned, maintained := cordonedAt[h.ID.String()], maintainedAt[h.ID.String()]; {
		case !h.Cordoned:
		case cordoned+maintained == 0 || through < s.loaded:
			r.maintained, found.Presumed = append(r.maintained, h.ID), append(found.Presumed, h.ID)
		case maintained >= cordoned:
			r.maintained = append(r.maintained, h.ID)
		}
	}
	if len(found.Presumed) > 0 && r.trail.Damaged(s.loaded) {
		r.doubt(s.loaded, "host %s may have been in maintenance, and the history that would tell is damaged", s.hosts.Get(found.Presumed[0]).Name)
	}
	if r.Amends() {
		var err error
		if r.forgetful, err = newForgetfulReplay(s); err != nil {
			r.doubt(s.loaded, "the state cannot be copied: %v", err)
		}
		s.recollection = found
		r.Amend(s)
	}
}

// raised returns when each host last got a flag before the snapshot, and when any first did.
func (r *Recall) raised(flag string) (last map[string]id.Version, first id.Version) {
	last = map[string]id.Version{}
	for record := range r.trail.Records(0, flag) {
		for _, o := range record.Objects {
			if !slices.Contains(o.Values, Value{Name: flag, To: "yes"}) {
				continue
			}
			if first == 0 {
				first = record.Version
			}
			if record.Version <= r.state.loaded {
				last[o.ID] = record.Version
			}
		}
	}
	return last, first
}

// Amends reports whether Amend would change anything.
func (r *Recall) Amends() bool { return len(r.maintained) > 0 }

// Amend gives all that the replay has found to a state that has just been loaded from the same snapshot. That then needs no trail.
func (r *Recall) Amend(s *State) {
	s.frozen, s.recollection = nil, r.state.recollection
	s.setMaintenance(r.maintained, true)
}

func (s *State) setMaintenance(hosts []id.Host, is bool) {
	for _, key := range hosts {
		if h := s.editHost(key); h != nil {
			h.Maintenance = is && h.Cordoned
		}
	}
}

// Apply is that of the state.
func (r *Recall) Apply(c *Command) Result {
	s, version := r.state, r.state.ledger.Version()+1
	if r.trail == nil || s.ledger.Revision() != revision.Release040 {
		return s.Apply(c)
	}
	if found := s.recollection; found != nil {
		if after, through := r.trail.Covers(); version <= after || version > through {
			for _, v := range s.startedInMaintenance(c) {
				r.doubt(version, "VM %s was started on a host that may have been in maintenance, and the history lacks the outcome", s.tenants.Get(v.Tenant).Name+"/"+v.Name)
			}
		} else if slices.ContainsFunc(r.told[version], s.overlooksMaintenance) {
			found.Overlooked = append(found.Overlooked, version)
		}
	}
	result := r.applyToBoth(c)
	if result.Err != nil && len(r.told[version]) > 0 {
		r.doubt(version, "a change was accepted that is now refused, since %s", result.Err.Message)
	}
	if found := s.recollection; found != nil && result.Err == nil && c.DrainHost != nil && c.DrainHost.Maintenance {
		found.Presumed = slices.DeleteFunc(found.Presumed, func(h id.Host) bool { return h == c.DrainHost.Host })
	}
	r.compareAtEnd()
	return result
}

func (r *Recall) doubt(v id.Version, format string, args ...any) {
	r.Doubts = append(r.Doubts, fmt.Sprintf("at version %d, ", v)+fmt.Sprintf(format, args...))
}

// meetsMaintenance reports whether a start of the VM would, under the rules of release 0.4.0.
func (s *State) meetsMaintenance(v *VM) bool {
	return v != nil && v.isOff() && !v.halted() && s.hosts.Get(v.Host).Maintenance
}

func (s *State) startedInMaintenance(c *Command) (vms []*VM) {
	resumed := c.PowerSweep
	if c.Change != nil {
		for _, e := range c.Change.Edits {
			switch {
			case e.StartVM != nil:
				vms = append(vms, s.VM(c.Change.Tenant, *e.StartVM))
			case e.RebootVM != nil:
				vms = append(vms, s.VM(c.Change.Tenant, *e.RebootVM))
			case e.RescueVM != nil:
				vms = append(vms, s.VM(c.Change.Tenant, e.RescueVM.VM))
			case e.ResumeTenant != nil:
				resumed = c.Change.Tenant
			}
		}
	}
	for _, key := range s.tenantOrNone(resumed).vmNames.All() {
		if v := s.FindVM(key); v.Suspended {
			vms = append(vms, v)
		}
	}
	return slices.DeleteFunc(vms, func(v *VM) bool { return !s.meetsMaintenance(v) })
}

// overlooksMaintenance reports whether a record of the next command begins a maintenance anew, or starts a VM where it is.
func (s *State) overlooksMaintenance(r *Record) bool {
	return slices.ContainsFunc(r.Objects, func(o ObjectChange) bool { return slices.Contains(o.Values, Value{Name: "maintenance", To: "yes"}) }) ||
		slices.ContainsFunc(r.VMs, func(c VMChange) bool {
			starts := slices.ContainsFunc(c.Did, func(verb string) bool { return verb == "start" || verb == "reboot" || verb == "rescue" })
			leaves := slices.ContainsFunc(c.Values, func(v Value) bool { return v.Name == "disk_transfer" && strings.HasPrefix(v.To, "stopping") })
			return starts && !leaves && s.meetsMaintenance(s.FindVM(c.ID))
		})
}

// runAsFirstApplied is run, but hides every maintenance from a command that overlooked them.
func (w *write) runAsFirstApplied(c *Command) *Error {
	if w.recollection != nil && slices.Contains(w.recollection.Overlooked, w.version) {
		hidden := w.InMaintenance()
		w.setMaintenance(hidden, false)
		defer w.setMaintenance(hidden, true)
	}
	return w.run(c)
}

// endRecollection leaves only what every replica knows, wherever its last snapshot fell.
func (w *write) endRecollection() {
	if w.recollection != nil {
		w.setMaintenance(w.recollection.Presumed, false)
	}
	w.recollection = nil
	for _, h := range w.hostNames.Values() {
		w.editHost(h).FormerKeys = nil // The hold waits for the seats of those machines.
	}
}

// InMaintenance lists those hosts.
func (s *State) InMaintenance() []id.Host {
	return slices.DeleteFunc(s.hostNames.Values(), func(h id.Host) bool { return !s.hosts.Get(h).Maintenance })
}
