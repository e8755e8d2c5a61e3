package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// cleanZones returns the zones as a Delegation has them.
func cleanZones(given []string) (zones []string, _ *model.Error) {
	const field = "dns_zones"
	if len(given) > model.MaxDelegatedZones {
		return nil, model.Refuse(model.CodeQuota, field, "at most %d zones can be delegated", model.MaxDelegatedZones)
	}
	for _, text := range given {
		zone, err := names.ParseZone(text)
		if err != nil {
			return nil, model.Refuse(model.CodeInvalid, field, "%v", err)
		}
		zones = append(zones, zone)
	}
	return model.SortedSet(zones), nil
}

// DelegationOf looks at every VM's name.
func (s *View) DelegationOf(given []string) (d policy.Delegation, err *model.Error) {
	if d.Zones, err = cleanZones(given); err != nil || d.Zones == nil {
		return d, err
	}
	for t := range s.tenants.Values() {
		for text := range t.VMNames().From("") {
			if d.ZoneOf(text) != "" {
				d.Kept = append(d.Kept, policy.KeptName{Tenant: t.ID, Text: text})
			}
		}
	}
	slices.SortFunc(d.Kept, func(a, b policy.KeptName) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Text, b.Text))
	})
	if len(d.Kept) <= model.MaxKeptNames {
		return d, nil
	}
	var some []string
	for _, kept := range d.Kept[:model.NamesListed] {
		some = append(some, s.tenants.Get(kept.Tenant).Name+"/"+kept.Text)
	}
	return d, model.Refuse(model.CodeInUse, "dns_zones", "at most %d VMs can keep names in the operator's zones, so delegate narrower zones, or have some of these renamed: %s",
		model.MaxKeptNames, model.ListNames(some, len(d.Kept)))
}

// ZonesUnnamed reports whether the operator has yet to say which of its zones such a cluster's guests were using.
func (s *View) ZonesUnnamed() bool { return s.settings.Network.ZonesUnnamed }

// IsTenantsOwn reports whether hosts answer for a pattern's names themselves, with the addresses of a tenant's VMs.
func (s *View) IsTenantsOwn(p domain.Pattern) bool {
	n, within := names.Parse(p.Base() + ".")
	delegation := s.Network().Delegation
	above := func(zone string) bool { return p.IsWildcard() && (n.Text == "" || strings.HasSuffix(zone, "."+n.Text)) }
	return within && (n.Group || delegation.ZoneOf(n.Text) == "" && !slices.ContainsFunc(delegation.Zones, above))
}
