package usage

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// vmNameReach is how far before a period a VM's name is sought. One that lived for under a second is named in no sheet.
	vmNameReach = day
	// lookupWork is what a look into one sheet adds to a page's work.
	lookupWork = 200
)

// namer names the rows that have only bytes. Those were collected after their VM was deleted, when the state no longer had its names.
type namer struct {
	*View
	period Period
	// The rows come by tenant, so it remembers only the last one's name, which is empty if no sheet has it.
	tenant     id.Tenant
	tenantName string
	work       int
}

// name must be given each of a page's totals in turn.
func (n *namer) name(t *Total) (err error) {
	if t.TenantName+t.Name == "" {
		before := model.Asset{Tenant: t.Tenant, VM: t.VM - 1}
		t.TenantName, t.Name, err = n.find(Period{n.period.From - vmNameReach, n.period.From}, before, func(a model.Asset) bool { return a == t.Asset })
	}
	if n.tenant == t.Tenant {
		t.TenantName = cmp.Or(t.TenantName, n.tenantName)
	} else if t.TenantName == "" && err == nil {
		t.TenantName, _, err = n.find(Period{0, n.period.To}, model.Asset{Tenant: t.Tenant}, func(a model.Asset) bool { return a.Tenant == t.Tenant })
	}
	n.tenant, n.tenantName = t.Tenant, t.TenantName
	return err
}

// find returns the names in the newest sheet of a period that has any among the fitting rows that follow an asset.
func (n *namer) find(in Period, after model.Asset, fits func(model.Asset) bool) (tenantName, name string, err error) {
	for _, s := range slices.Backward(n.own) {
		if tenantName != "" || err != nil {
			break
		}
		if !s.overlaps(in) {
			continue
		}
		n.work += lookupWork
		err = n.store.reading([]sheet{s}, func(files []*file) error {
			return mergeRows(files, after, func(r *row) bool {
				if !fits(r.Asset) {
					return false
				}
				tenantName, name = string(r.tenantName), string(r.name)
				return tenantName == ""
			})
		})
	}
	return tenantName, name, err
}
