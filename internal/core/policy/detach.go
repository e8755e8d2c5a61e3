package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Attachment is a floating address that a VM has.
type Attachment struct {
	Tenant        id.Tenant
	Own, Floating Addr
}

// Attached has the version since which each floating address of a tenant's VMs on a host has been its VM's.
type Attached map[Addr]id.Version

// Detached returns those of some attachments that an update would end, even if it made them again. Call it before Apply.
// It must be given every update, with all the attachments that may have flows. That a tenant is left out ends none.
func (s *Set) Detached(u *Update, attachments []Attachment) (ended []Attachment) {
	if len(attachments) == 0 || s.Check(u) != nil {
		return nil
	}
	followed := map[id.Tenant]id.Version{}
	for i, a := range attachments {
		if slices.ContainsFunc(attachments[:i], func(b Attachment) bool { return b.Tenant == a.Tenant }) {
			continue
		}
		followed[a.Tenant] = s.HeadOf(a.Tenant)
		if s.Table(a.Tenant) == nil {
			followed[a.Tenant] = s.followed[a.Tenant]
		}
		head := followed[a.Tenant]
		if u.Epoch != s.Epoch {
			head = id.Forever - 1 // Only the outcome can be compared.
		}
		watched := map[Addr][]*watch{}
		for _, b := range attachments[i:] {
			if b.Tenant == a.Tenant {
				watched[b.Own] = append(watched[b.Own], &watch{Attachment: b, after: head})
			}
		}
		attached := u.replay(a.Tenant, watched)
		for _, watches := range watched {
			for _, w := range watches {
				if missed := attached[w.Floating] > followed[a.Tenant]; missed || w.lapsed || w.lacking {
					ended = append(ended, w.Attachment)
				}
			}
		}
	}
	s.followed = followed
	return ended
}

// A watch follows one attachment through the versions of an update.
type watch struct {
	Attachment
	after id.Version
	// lacking says that the VM lacks it from since on, and lapsed that it did so at an earlier version that is later than after.
	lacking, lapsed bool
	since           id.Version
}

func (w *watch) see(v id.Version, floating Addr) {
	w.lapsed = w.lapsed || w.lacking && v > max(w.since, w.after)
	w.lacking, w.since = floating != w.Floating, v
}

// replay returns what comes with the tenant's load, if the update has one.
func (u *Update) replay(tenant id.Tenant, watched map[Addr][]*watch) (attached Attached) {
	see := func(own Addr, v id.Version, floating Addr) {
		for _, w := range watched[own] {
			w.see(v, floating)
		}
	}
	var d Decoder
	follow := func(ops []byte) {
		for d.Reset(ops); d.Next(); {
			if vm := &d.Op.VM; d.Op.Kind == PutVM {
				see(vm.Addr, d.Version, vm.Floating)
			} else if d.Op.Kind == DeleteVM {
				see(vm.Addr, d.Version, 0)
			}
		}
	}
	for _, e := range u.Edits {
		if e.Tenant == tenant {
			follow(e.Ops)
		}
	}
	for _, l := range u.Loads {
		if l.Tenant != tenant {
			continue
		}
		for own := range watched {
			spans := l.Table.Spans(own)
			if len(spans) == 0 {
				see(own, 0, 0)
			}
			for _, span := range spans {
				see(own, span.From, span.Floating)
				if span.To != id.Forever {
					see(own, span.To, 0)
				}
			}
		}
		follow(l.Ops)
		attached = l.Attached
	}
	return attached
}
