package change

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// SafeguardsPatch sets the fields that are not nil. Times are in seconds.
type SafeguardsPatch struct {
	// SnapshotEvery ends the schedule if it is zero. Its snapshots then stay.
	SnapshotEvery *int  `cbor:"1,keyasint,omitzero"`
	Keep          *int  `cbor:"2,keyasint,omitzero"`
	Protected     *bool `cbor:"3,keyasint,omitzero"`
	RecoverAfter  *int  `cbor:"4,keyasint,omitzero"`
	// Life gives the VM an end, or with zero takes that away.
	Life *int `cbor:"1380,keyasint,omitzero"`
}

// isZeroOrWithin takes seconds.
func isZeroOrWithin(given *int, least, most time.Duration) bool {
	return given == nil || *given == 0 || *given >= int(least/time.Second) && *given <= int(most/time.Second)
}

func (p *SafeguardsPatch) check() *model.Error {
	switch {
	case p == nil:
	case !isZeroOrWithin(p.SnapshotEvery, model.ShortestSnapshotInterval, model.LongestSnapshotInterval):
		return model.Refuse(model.CodeInvalid, "snapshot_every_seconds", "the time between snapshots must be from a minute to a year")
	case !isZeroOrWithin(p.RecoverAfter, model.ShortestSnapshotInterval, model.LongestSnapshotInterval):
		return model.Refuse(model.CodeInvalid, "recover_after_seconds", "the wait before a recovery must be from a minute to a year")
	case !isZeroOrWithin(p.Life, time.Second, model.MaxLife):
		return model.Refuse(model.CodeInvalid, "ttl_seconds", "a ttl is from 1 second to %d days, or zero for none", model.MaxLife/(24*time.Hour))
	case p.Keep != nil && (*p.Keep < 1 || *p.Keep > model.MaxKeep):
		return model.Refuse(model.CodeInvalid, "snapshot_keep", "a schedule keeps from 1 to %d snapshots", model.MaxKeep)
	}
	return nil
}

// safeguard applies a patch, which may be nil, to a VM of the draft.
func (ed *Editor) safeguard(v *model.VM, p *SafeguardsPatch) *model.Error {
	if err := p.check(); err != nil || p == nil {
		return err
	}
	// A schedule that ends and begins again within one change never ends, so its stored settings count.
	g, stored := v.Safeguards, cmp.Or(ed.base.FindVM(v.ID), &store.NoVM)
	if p.SnapshotEvery != nil {
		g.SnapshotEvery = model.Seconds(*p.SnapshotEvery)
	}
	if p.RecoverAfter != nil {
		g.RecoverAfter = model.Seconds(*p.RecoverAfter)
	}
	switch {
	case g.SnapshotEvery == 0 && g.RecoverAfter != 0:
		return model.Refuse(model.CodeInvalid, "recover_after_seconds", "a VM that recovers by itself needs a schedule of snapshots; give it one, or turn its recovery off")
	case g.SnapshotEvery == 0 && p.Keep != nil:
		return model.Refuse(model.CodeInvalid, "snapshot_keep", "the VM has no schedule whose snapshots it could keep; say how often to take them")
	case g.SnapshotEvery == 0:
		g.Keep = 0
	case p.Keep != nil:
		g.Keep = uint8(*p.Keep)
	default:
		g.Keep = cmp.Or(g.Keep, stored.Safeguards.Keep, model.DefaultKeep)
	}
	keepDoubted := v.KeepDoubted || stored.KeepDoubted && v.Safeguards.SnapshotEvery == 0
	prunesAgain, recoversAgain := keepDoubted && p.Keep != nil, v.RecoveryDoubted && p.RecoverAfter != nil
	if g.SnapshotEvery != 0 && (g != v.Safeguards || prunesAgain || recoversAgain) {
		if err := ed.checkMaySchedule(v, g, prunesAgain); err != nil {
			return err
		}
	}
	if p.Protected != nil {
		g.Protected = *p.Protected
	}
	if g.Protected && !v.Safeguards.Protected && v.NextDisk != 0 && v.Transfer.To == 0 { // That would replace its disk all the same.
		return store.InTransfer(v)
	}
	v.Safeguards = g
	v.KeepDoubted, v.RecoveryDoubted = keepDoubted && !prunesAgain && g.Keep != 0, v.RecoveryDoubted && !recoversAgain
	if p.Life != nil {
		if err := ed.setLife(v, *p.Life); err != nil {
			return err
		}
	}
	return checkLife(v)
}

func (ed *Editor) checkMaySchedule(v *model.VM, g model.Safeguards, prunesAgain bool) *model.Error {
	if !v.HasDisk() {
		return model.Refuse(model.CodeInvalid, "snapshot_every_seconds", "only a VM with an image has a disk to take snapshots of")
	}
	if ed.base.Repository().Version == 0 {
		return store.NoRepository()
	}
	return cmp.Or(ed.checkMayPrune(v, g, prunesAgain), ed.checkSnapshotsInScope(v))
}

// checkMayPrune keeps a token that may not delete a VM's snapshots from having a schedule delete them any sooner.
// Even a longer interval does, since it has its own times. A new schedule deletes no earlier one's.
func (ed *Editor) checkMayPrune(v *model.VM, g model.Safeguards, prunesAgain bool) *model.Error {
	was := cmp.Or(ed.base.FindVM(v.ID), &store.NoVM).Safeguards
	sooner := was.SnapshotEvery != 0 && (prunesAgain || g.SnapshotEvery != was.SnapshotEvery || g.Keep < was.Keep)
	err := ed.scope.CheckTask(model.TaskSnapshot)
	if err == nil || !sooner || !slices.ContainsFunc(ed.snapshotsOf(v), func(s *model.DiskSnapshot) bool { return s.Scheduled }) {
		return nil
	}
	return model.Refuse(err.Code, "", "that schedule would delete the snapshots of VM %s sooner; %s", v.Name, err.Message)
}

// checkSnapshotsInScope is for an edit after which the log may prune or restore any of the VM's snapshots.
func (ed *Editor) checkSnapshotsInScope(v *model.VM) *model.Error {
	if len(ed.scope.Groups) == 0 {
		return nil
	}
	for _, s := range ed.snapshotsOf(v) {
		if _, err := ed.base.SnapshotFor(ed.scope, v.Tenant, model.SnapshotRef{ID: s.ID}); err != nil {
			return err
		}
	}
	return nil
}

func (ed *Editor) snapshotsOf(v *model.VM) []*model.DiskSnapshot {
	all := ed.base.SnapshotsOfVM(v.ID)
	ed.steps += stepsPerRecord * len(all)
	return all
}

// checkMayReplaceDisk lets a protected VM be given a disk once it has no data to protect.
func checkMayReplaceDisk(v *model.VM, how string) *model.Error {
	if v.DiskLost {
		return nil
	}
	return v.CheckNotProtected("have its disk " + how)
}
