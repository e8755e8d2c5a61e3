package controller

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAnElectionChangesNoHostsStanding(t *testing.T) {
	var u unheard
	now, session := time.Unix(100, 0), rollout.SessionRef{Host: 1, Session: 2}
	for _, step := range []struct {
		what               string
		sure, silent, want bool
	}{
		{"silent while there was no leader", false, true, false},
		{"silent under one leader", true, true, true},
		{"still silent at the next election", false, true, true},
		{"heard again", false, false, false},
	} {
		now = now.Add(timing.Renew)
		u.review(now, step.sure, func(time.Time) []rollout.SessionRef {
			if step.silent {
				return []rollout.SessionRef{session}
			}
			return nil
		})
		if got := u.has(session); got != step.want {
			t.Errorf("%s: unheard is %v", step.what, got)
		}
	}
}
