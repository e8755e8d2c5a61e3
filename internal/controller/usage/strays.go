package usage

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Until it rejoins after a restore, a host may run strays: VMs that were created, or moved there, after the backup.

// straysOf stands for all that a host may have. It has no tenant, and its row says for which times the host has yet to list them.
func straysOf(h id.Host) model.Asset { return model.Asset{VM: id.VM(h)} }

func isStrays(a model.Asset) bool { return a.Tenant == id.Fleet }

func (s scene) mayHaveStrays(h id.Host) bool {
	return s.absent[h] == model.HostUnseen && s.Ledger().Restoring() && s.Ledger().MayHoldOldLease(s.Ledger().Host(h))
}

// strayRows records that some questions are open.
func (q questions) strayRows() (rows []row) {
	for _, open := range q {
		for _, s := range open.Unseen {
			if isStrays(s.asset()) {
				rows = append(rows, row{Asset: s.asset(), spans: []span{{Period: Period{s.From, s.To}, evidence: unseen}}})
			}
		}
	}
	return rows
}

// listStrays books all that a host saw in a stay, and records that it has told of the time before told.
func listStrays(s stay, o offer, told Second, st *store.View) []row {
	in := Period{s.From, s.To}
	rows := []row{{Asset: s.asset()}}
	var unlisted []Period
	unwatched := s.asset() != straysOf(id.Host(s.VM))
	for _, run := range o.Runs {
		r, ran := row{Asset: assetOf(run)}, spanOf(run, in)
		if run.VM == vm.Unlisted {
			unlisted = append(unlisted, ran.Period)
			continue
		}
		// A guest with no name may have moved away. Unless a restore has undone it, one that the state lacks may have been deleted long ago.
		if run.Size != (vm.Size{}) || run.Name != "" && (!unwatched || st.OwnerOfVM(run.VM) != 0) {
			tenant, _ := st.Tenant(run.Tenant)
			ran.holds[model.HeldDiskMiB], ran.holds[model.HeldAddresses] = run.DiskMiB, 1
			if r.addSpan(ran); run.Name != "" {
				rename(&r, tenant.Name+string(tenant.Labels), run.Name)
			}
			rows = append(rows, r)
		}
	}
	rest := in.within(Period{Second(o.WholeSince), told})
	for _, listed := range without([]Period{rest}, unlisted) {
		rows[0].addSpan(span{Period: listed, evidence: recounted})
	}
	return rows
}

// untoldIn returns the parts of a period whose rows may lack something, and the unwatched times that are counted.
func untoldIn(files []*file, in Period) (untold, counted []Period, _ error) {
	err := mergeRows(files, model.Asset{}, func(r *row) bool {
		if !isStrays(r.Asset) {
			return false
		}
		for s := range r.overlay {
			if s.evidence == unseen {
				untold = append(untold, s.Period)
			}
			if r.Asset == filled {
				counted = append(counted, s.Period)
			}
		}
		return true
	})
	return union(untold, in), counted, err
}
