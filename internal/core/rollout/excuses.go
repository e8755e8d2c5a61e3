package rollout

import "github.com/palisade-cloud/palisade/internal/core/id"

// Excuse frees the barriers so far of the sessions that joined after a version, and whose views show no grant.
// Only a leader that logged those joins can know that they have had none, and only its own term may act on that.
func (t *Tracker) Excuse(after id.Version) {
	for s := range slot(len(t.contacts)) {
		if c := &t.contacts[s]; c.plain || c.joined <= after {
			continue
		}
		for i := range t.Sessions(s) {
			if v := &t.views[s][i]; v.ID.Joined() > after && v.Granted.IsZero() {
				v.excused = t.ledger.version
			}
		}
		t.summarise(s)
	}
}

// ForgetExcuses begins a term. The last one's leader may have gone on excusing a session that another had granted.
func (t *Tracker) ForgetExcuses() {
	for s := range slot(len(t.views)) {
		for i := range t.Sessions(s) {
			t.views[s][i].excused = 0
		}
		t.summarise(s)
	}
}
