package compile

import (
	"cmp"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// compileConditions says which holding of an address, or which quarantine, an edit is meant for.
func (c *Compiler) compileConditions(e *client.Edit, out *change.Edit) error {
	if e.IfMark != "" || e.IfTaken != nil {
		if e.AttachAddress == nil && e.DetachAddress == "" && e.ReleaseAddress == "" {
			return frame.Fail(client.CodeInvalid, "", "if_mark and if_taken go only with attach_address, detach_address or release_address")
		}
		taken, err := c.beginning(e.IfMark, *cmp.Or(e.IfTaken, new(time.Time)))
		if err != nil {
			return err
		}
		out.IfTaken = &taken
	}
	if seen := e.IfQuarantine; seen != nil {
		if e.LiftQuarantine == nil && !e.ResumeTenant {
			return frame.Fail(client.CodeInvalid, "", "if_quarantine goes only with lift_quarantine or resume_tenant")
		}
		since, err := c.beginning(seen.Mark, seen.Since)
		if err != nil {
			return err
		}
		out.IfQuarantine = &change.SeenQuarantine{Since: since, Reason: seen.Reason}
	}
	return nil
}

// beginning is the time that a mark stands for. Without a mark, it is the one that has this date now.
func (c *Compiler) beginning(mark client.Mark, date time.Time) (model.Time, error) {
	if mark == "" {
		return c.Calendar().When(model.DateOf(date)), nil
	}
	began, isMark := id.ParseMark(string(mark))
	if !isMark {
		return 0, frame.Fail(client.CodeInvalid, "", "that is not a mark: send the `mark` that was read, as it is")
	}
	return model.Time(began), nil
}
