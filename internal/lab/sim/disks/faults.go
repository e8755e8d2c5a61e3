package disks

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *world) fault(h *host) {
	switch n := w.IntN(40); {
	case n < 4:
		w.saw("an agent is killed", h.name)
		h.agent = agent{}
	case n < 7:
		h.powerOff()
	case n < 11:
		w.saw("a host is cut off", h.name)
		h.cut = true
	case n < 12:
		w.declareOff(h)
	case n < 17:
		w.fence(pick(w, w.hosts))
	case n < 27:
		h.mend()
	case n < 29:
		h.moveStore()
	case n < 32:
		h.loseMount()
	case n < 34:
		h.putOldFoldersBack()
	case n < 37:
		w.backups = append(w.backups, w.snapshot())
	case n < 39:
		w.restore()
	default:
		w.rollBack(h)
	}
}

func (h *host) powerOff() {
	h.w.saw("a host loses power", h.name)
	h.off, h.shuttingDown, h.agent = true, false, agent{}
	for _, g := range h.guests {
		g.life.struck, g.disk = g.life.struck || g.disk != nil, nil
	}
	clear(h.guests)
}

// fence ends a host's session, whether or not it is in fact away.
func (w *world) fence(h *host) {
	var sessions []rollout.SessionRef
	for _, s := range w.log.Ledger().Host(h.id).Sessions {
		sessions = append(sessions, rollout.SessionRef{Host: h.id, Session: s.ID})
	}
	had, _ := w.log.Host(h.id)
	w.apply(apply.Command{Rollout: &rollout.Command{Fences: sessions}})
	w.apply(apply.Command{Rollout: &rollout.Command{Losses: sessions}})
	w.saw("a host is fenced", h.name)
	if has, _ := w.log.Host(h.id); has.VMs < had.VMs {
		w.saw("a VM is moved unasked")
	}
}

// mend ends the host's faults. Mending its files takes a reboot.
func (h *host) mend() {
	if h.unmounted || h.displaced != nil {
		h.powerOff()
	}
	for _, genuine := range h.displaced {
		if old := h.store.folders[genuine.Disk]; old != nil {
			genuine.Attached = old.Attached
			h.store.folders[genuine.Disk] = genuine
		}
	}
	h.off, h.cut, h.unmounted, h.displaced = false, false, false, nil
	h.full, h.readOnly, h.shuttingDown, h.notesStuck = false, false, false, false
	for _, g := range h.guests {
		g.life.deaf = false
	}
}

// moveStore copies the store to a new file system, and mounts that over the old one, which stays beneath.
func (h *host) moveStore() {
	h.mend()
	h.powerOff()
	h.beneath, h.off = h.store.copied(), false
}

// loseMount reboots the host without its store. A copy can be told from the store only once the log has heard of a later use.
func (h *host) loseMount() {
	if record, _ := h.w.log.Host(h.id); h.beneath.id != 0 && record.Store.Generation <= h.beneath.generation {
		return
	}
	h.mend()
	h.powerOff()
	h.w.saw(map[bool]string{true: "a mount is missing", false: "an old store shows"}[h.beneath.id == 0], h.name)
	h.unmounted, h.off = true, false
}

// putOldFoldersBack has root replace folders with the copies beneath the mount, of those that the log knows to have been used since.
func (h *host) putOldFoldersBack() {
	h.mend()
	h.powerOff()
	for _, old := range h.beneath.sorted() {
		genuine, d := h.store.folders[old.Disk], h.w.log.Disk(old.Disk)
		if genuine == nil || d == nil || d.State != vm.DiskReady || d.Generation <= old.Generation || old.Blank {
			continue
		}
		h.w.saw("an old folder is put back", h.name, old.Disk)
		copied := *old
		copied.Attached = genuine.Attached
		h.store.folders[old.Disk], h.displaced = &copied, append(h.displaced, genuine)
	}
	h.off = false
}

// restore takes any backup. That has forgotten the later generations, so the operator has first cleared old copies out of the way.
func (w *world) restore() {
	if len(w.backups) == 0 {
		return
	}
	for _, h := range w.hosts {
		if h.unmounted || h.displaced != nil {
			h.mend()
		}
	}
	w.saw("a backup is restored")
	newest := w.log.Ledger().Version()
	w.load(pick(w, w.backups))
	w.epoch, w.restoredAt = w.epoch+1, w.now.UnixNano()
	w.apply(apply.Command{Restore: &apply.Restore{Epoch: w.epoch, AtLeast: newest, Revision: revision.Current}})
}

// rollBack has the log forget a VM that has run, and issue its id again, to the other tenant and on the same host.
func (w *world) rollBack(h *host) {
	w.settle()
	before := w.snapshot()
	w.create(w.tenants[0], h.id)
	w.settle()
	w.saw("the log is rolled back")
	w.load(before)
	for _, g := range h.guests {
		g.life.rolledBack = g.life.rolledBack || g.disk != nil && w.log.Disk(g.disk.Disk) == nil
	}
	w.create(w.tenants[1], h.id)
}
