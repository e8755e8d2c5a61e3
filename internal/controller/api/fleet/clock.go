package fleet

import (
	"context"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// The operator may give a date in these years.
const firstYear, lastYear = 2020, 2200

func (s routes) clockRoutes() {
	frame.Route(s.Server, frame.Op("get-clock", "GET /v1/clock", frame.Operators, "Read the cluster's date, and how far each machine's clock is from it"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Clock], error) {
			return frame.Show(ctx, s.Server, s.describeClock)
		})
	frame.Route(s.Server, frame.Op("start-clock", "POST /v1/clock/start", frame.Operators, "Give the date to a cluster whose clock has stopped"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			Body client.ClockStart
		}) (*frame.Reply[client.Clock], error) {
			if year := in.Body.Date.Year(); year < firstYear || year > lastYear {
				return nil, frame.Fail(client.CodeInvalid, "date", "the year is %d: give the present time, such as 2026-03-01T14:00:00Z", year)
			}
			if _, err := s.Submit(ctx, &apply.Command{StartClock: model.DateOf(in.Body.Date)}); err != nil {
				return nil, err
			}
			return frame.Show(ctx, s.Server, s.describeClock)
		})
}

func (s routes) describeClock(st *store.View, _ *frame.Caller) (client.Clock, error) {
	k := st.Clock()
	out := client.Clock{Date: s.Date(), Stopped: k.Stopped != 0, Machines: []client.MachineClock{}}
	for _, mark := range k.Walls {
		var m client.MachineClock
		if ahead := mark.Ahead - k.Calendar.Offset(); ahead.Abs() > model.DateTolerance {
			m.AheadSeconds = int64(ahead.Round(time.Second) / time.Second)
		}
		if h, isHost := st.Host(mark.Machine.Host); isHost {
			m.Name = h.Name
		} else if c := view.ControllerRecord(st, consensus.NodeID(mark.Machine.Controller)); c != nil {
			m.Name, m.Voter = c.Name, true
		}
		if m.Name != "" && !out.Stopped {
			out.Machines = append(out.Machines, m)
		}
	}
	return out, nil
}

func ClockProblems(st *store.View) []string {
	k := st.Clock()
	if k.Stopped == 0 {
		return nil
	}
	remedy := "it goes on once most voters and witnesses are up and agree on how long they were off: mend their clocks"
	if k.Restored {
		remedy = "after a restore it goes on once a second clock agrees on the time: resume the hosts, mend the clocks"
	}
	return []string{fmt.Sprintf("the cluster's clock has been stopped since %s, so nothing that expires works and no usage is recorded; %s, or run `palisade clock start now` on a machine whose clock is right",
		k.Calendar.Date(k.Reached), remedy)}
}
