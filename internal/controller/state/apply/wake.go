package apply

// WakeAll looks for the next step of every move and every note, as if each had been woken. It is for checks, on a copy of the state:
// a command wakes all that it lets go on, so this must find nothing to do.
func (a *Applier) WakeAll() {
	a.txn.Begin()
	w := &write{Txn: a.txn, planner: &a.planner, version: a.txn.Ledger().Next(), at: a.txn.Clock().Reached}
	for v := range w.AllVMs() {
		w.toWake, w.toNote = append(w.toWake, v.ID), append(w.toNote, v.ID)
	}
	w.advanceNotes()
	w.advanceTransfers()
}
