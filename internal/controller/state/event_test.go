package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// toldStatuses is what a reader of the events takes each VM's status to be.
type toldStatuses map[id.VM]model.Status

// check follows each command. Every status in which a VM can stay must have been told.
func (told toldStatuses) check(t *testing.T, s *Live, records []model.Record) {
	t.Helper()
	for _, r := range records {
		for _, e := range r.VMEvents {
			told[e.ID] = e.Status
			v := s.VM(r.Tenant, model.VMRef{ID: e.ID})
			if status, _ := s.Status(v); status != e.Status && s.Debt(v.ID) != nil && !s.DiskGrows(v) {
				t.Fatalf("version %d tells that %+v is %s, and it is %s", r.Version, v, e.Status, status)
			}
		}
	}
	for v := range s.AllVMs() {
		switch status, why := s.Status(v); status {
		case model.StatusStarting, model.StatusStopping, model.StatusMoving, model.StatusUnknown:
		case told[v.ID]:
		default:
			if told[v.ID] == model.StatusUnreachable && v.Heard.Session == 0 && v.Reported != 0 { // No real host reports without a session.
				continue
			}
			t.Fatalf("at version %d, %s is %s (%s), and was last told to be %q", s.Ledger().Version(), v.ID, status, why, told[v.ID])
		}
	}
}
