package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Every host is sent all the zones and the kept names.
const (
	MaxDelegatedZones = 32
	MaxKeptNames      = 256
)

// cleanZones returns the zones as a Delegation has them.
func cleanZones(given []string) (zones []string, _ *Error) {
	const field = "dns_zones"
	if len(given) > MaxDelegatedZones {
		return nil, refuse(CodeQuota, field, "at most %d zones can be delegated", MaxDelegatedZones)
	}
	for _, text := range given {
		zone, err := names.ParseZone(text)
		if err != nil {
			return nil, refuse(CodeInvalid, field, "%v", err)
		}
		zones = append(zones, zone)
	}
	return sortedSet(zones), nil
}

// delegationOf looks at every VM's name.
func (s *State) delegationOf(given []string) (d policy.Delegation, err *Error) {
	if d.Zones, err = cleanZones(given); err != nil || d.Zones == nil {
		return d, err
	}
	for v := range s.vms.Values() {
		if text := strings.ToLower(v.Name); d.ZoneOf(text) != "" {
			d.Kept = append(d.Kept, policy.KeptName{Tenant: v.Tenant, Text: text})
		}
	}
	slices.SortFunc(d.Kept, func(a, b policy.KeptName) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Text, b.Text))
	})
	if len(d.Kept) <= MaxKeptNames {
		return d, nil
	}
	var some []string
	for _, kept := range d.Kept[:listed] {
		some = append(some, s.tenants.Get(kept.Tenant).Name+"/"+kept.Text)
	}
	return d, refuse(CodeInUse, "dns_zones", "at most %d VMs can keep names in the operator's zones, so delegate narrower zones, or have some of these renamed: %s",
		MaxKeptNames, list(some, len(d.Kept)))
}

func (w *write) delegate(d policy.Delegation) (what string) {
	w.network.Delegation, w.network.ZonesUnnamed = d, false
	w.ledger.SetOutside(w.Outside())
	return "the operator's zones to " + cmp.Or(strings.Join(names.Domains(d.Zones), ", "), "none")
}

// askForZones is for a cluster from before release 0.6.0, whose hosts passed on any dotted name that no VM had.
func (w *write) askForZones() { w.network.ZonesUnnamed = len(w.network.Resolvers) > 0 }

// ZonesUnnamed reports whether the operator has yet to say which of its zones such a cluster's guests were using.
func (s *State) ZonesUnnamed() bool { return s.network.ZonesUnnamed }

// checkNotOperators refuses a VM's new name that would lead to the operator's machine.
func (ed *editor) checkNotOperators(name string) *Error {
	d, text := &ed.base.network.Delegation, strings.ToLower(name)
	if d.IsOperators(ed.tenant.ID, text) {
		return refuse(CodeInvalid, "name", "the names in %s are the operator's, so no VM can be called %s", names.Domains([]string{d.ZoneOf(text)})[0], name)
	}
	return nil
}
