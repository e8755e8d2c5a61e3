package rollout

import "github.com/palisade-cloud/palisade/internal/core/id"

// Reach says that no session of a host holds up any change up to a version. The replica that
// serves the host has worked that out, so whoever hears it need not look at sessions, tokens or loads.
//
// It names no replica, and stays true however late it comes and wherever the host has moved:
// a session that begins later holds up nothing from before its join.
type Reach struct {
	Host    id.Host
	Version id.Version
}

// Gather sorts acknowledgements that this tracker has heard into those that a Reach can stand for,
// and those that other replicas need whole. A host's renewals keep one a second whole.
func (t *Tracker) Gather(acks []Ack) (reaches []Reach, whole []Ack) {
	for i := range acks {
		if a := &acks[i]; t.isPlain(a) {
			reaches = append(reaches, Reach{a.Host, a.Head})
		} else {
			whole = append(whole, *a)
		}
	}
	return reaches, whole
}

func (t *Tracker) isPlain(a *Ack) bool {
	s, known := t.slots.get(a.Host)
	if !known || !a.Routine || len(a.Loading) > 0 || len(t.views[s]) != 1 {
		return false
	}
	// The wait for a fenced lease starts on the witnesses' own acknowledgements.
	v := &t.views[s][0]
	return v.Token == a.Token && v.FencedAt == 0 && !t.ledger.panel.Has(a.Host) && !t.ledger.previous.Has(a.Host)
}

// HearReaches records what another replica has gathered.
func (t *Tracker) HearReaches(reaches []Reach) {
	for _, r := range reaches {
		if s, known := t.slots.get(r.Host); known {
			t.told[s], t.reached[s] = max(t.told[s], r.Version), max(t.reached[s], r.Version)
		}
	}
}
