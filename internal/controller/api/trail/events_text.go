package trail

import (
	"bytes"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// selection is what a stream of events shows of the records.
type selection struct {
	filter
	// tenant may be history.AnyTenant.
	tenant             id.Tenant
	operator, narrowed bool
}

func bookmark(v id.Version) []byte { return fmt.Appendf(nil, "{\"version\":%d}\n", v) }

// lines has one event for each version above after of which there is something to show.
func (s *selection) lines(cal model.Calendar, records []*model.Record, after id.Version) []byte {
	var text bytes.Buffer
	var e client.Event
	for i, r := range records {
		if r.Version <= after {
			continue
		}
		s.add(cal, &e, r)
		if i+1 < len(records) && records[i+1].Version == r.Version {
			continue
		}
		if len(e.Changes)+len(e.Outcomes)+len(e.VMs)+len(e.Hosts) > 0 {
			e.Version, e.At = client.Version(r.Version), cal.Date(r.At).Time()
			_ = encoded.Write(&text, e) // plain data always encodes
		}
		e = client.Event{}
	}
	return text.Bytes()
}

func (s *selection) add(cal model.Calendar, e *client.Event, r *model.Record) {
	if r.IsEntry() {
		if !s.narrowed || history.Matches(r, s.keys) && s.shows(r) {
			e.Changes = append(e.Changes, s.change(cal, r))
		}
		return
	}
	if s.tenant == history.AnyTenant { // The files have no index of all tenants' sequels.
		return
	}
	for _, v := range r.Confirms {
		e.Outcomes = append(e.Outcomes, client.Outcome{Version: client.Version(v), Step: client.StepRollout})
	}
	if r.Completes != 0 {
		o := client.Outcome{Version: client.Version(r.Completes), Step: client.StepVMs}
		if r.Failure != nil {
			o.Failure = r.Failure.Why
		}
		e.Outcomes = append(e.Outcomes, o)
	}
	for _, v := range r.VMEvents {
		if vm := client.VMID(v.ID.String()); !s.narrowed || vm == s.want.VM {
			e.VMs = append(e.VMs, client.VMEvent{ID: vm, Name: v.Name, State: client.VMState(v.Status), Reason: v.Reason})
		}
	}
	for _, h := range r.HostEvents {
		shown := client.HostEvent{ID: client.HostID(h.ID.String()), Name: h.Name, State: "joined"}
		if h.Lost {
			shown.State = "lost"
		}
		e.Hosts = append(e.Hosts, shown)
	}
}

func (s *selection) change(cal model.Calendar, r *model.Record) client.EventChange {
	c := client.EventChange{AuditEntry: describeRecord(cal, r, s.operator, s.matches)}
	rolledOut, completed := r.At, r.At
	if r.Waits {
		c.Awaits, rolledOut = append(c.Awaits, client.StepRollout), StillPending
	}
	if r.WaitsForVMs {
		c.Awaits, completed = append(c.Awaits, client.StepVMs), StillPending
	}
	setTimes(cal, &c.AuditEntry, rolledOut, completed)
	return c
}
