package trail

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

// TypedTime is what a text stands for.
type TypedTime struct {
	Time time.Time `json:"time"`
}

var timeReaders = map[string]func(string, time.Time) (time.Time, error){"since": when.Since, "until": when.Until, "at": when.Moment}

func (s routes) timeRoutes() {
	frame.Route(s.Server, frame.Op("read-time", "GET /v1/time", frame.Members, "Read a time as a person has typed it, just as the command line does"),
		func(ctx context.Context, in *struct {
			Text string `query:"text" required:"true" maxLength:"200" doc:"Such as 2026-03-01, 7d or yesterday."`
			As   string `query:"as" required:"true" enum:"since,until,at" doc:"The parameter that it is for. A day or a month is within a period at both ends."`
			Zone string `query:"zone" default:"UTC" maxLength:"100" doc:"That of a text with none, such as Europe/Berlin."`
		}) (*frame.Reply[TypedTime], error) {
			zone, err := when.Zone(in.Zone)
			if err != nil {
				return nil, frame.Fail(client.CodeInvalid, "zone", "%v", err)
			}
			return frame.Show(ctx, s.Server, func(*store.View, *frame.Caller) (TypedTime, error) {
				t, err := timeReaders[in.As](in.Text, s.Date().In(zone))
				if err != nil {
					return TypedTime{}, frame.Fail(client.CodeInvalid, "text", "%v", err)
				}
				return TypedTime{t.UTC()}, nil
			})
		})
}
