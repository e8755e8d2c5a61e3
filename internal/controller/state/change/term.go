package change

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func (d *Draft) date() model.Date { return d.base.Calendar().Until(d.at) }

func (d *Draft) deadlineOf(t model.Term) model.Deadline {
	return model.Deadline{Expires: d.endOf(t), Counted: t.Life != 0}
}

// endOf is the end of a term that begins with the draft's command, or zero.
func (d *Draft) endOf(t model.Term) model.Time {
	if t.Life != 0 {
		return d.at.Add(t.Life)
	}
	return d.base.Calendar().End(t.Expires)
}

func (d *Draft) checkTerm(t model.Term) *model.Error {
	if t.Life < 0 || d.endOf(t) > d.at.Add(model.MaxLife) {
		return model.Refuse(model.CodeInvalid, "expires", "an expiry can be at most %d days away; leave it out to mean never", model.MaxLife/(24*time.Hour))
	}
	if t != (model.Term{}) {
		return d.base.CheckClock()
	}
	return nil
}

// checkAhead is checkTerm for an edit that adds one thing, and must not pass for having done so.
func (d *Draft) checkAhead(t model.Term) *model.Error {
	if err := d.checkTerm(t); err != nil || !t.Over(d.date()) {
		return err
	}
	return model.Refuse(model.CodeInvalid, "expires", "%s has passed: by the controllers' clocks it is %s", t.Expires, d.date())
}
