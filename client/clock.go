package client

import (
	"context"
	"net/http"
	"time"
)

// Clock is the cluster's, by which everything ends and is billed. It never steps.
type Clock struct {
	Date    time.Time `json:"date" doc:"It follows the clocks of most voters."`
	Stopped bool      `json:"stopped" doc:"Every machine has rebooted, and most do not agree on how long they were off. Nothing that expires can then be made or used."`
	// Machines is empty while the clock is stopped.
	Machines []MachineClock `json:"machines" doc:"The voters and the witnesses."`
}

// MachineClock is one machine's time of day.
type MachineClock struct {
	Name         string `json:"name"`
	Voter        bool   `json:"voter" doc:"Otherwise it is a witness."`
	AheadSeconds int64  `json:"ahead_seconds" doc:"How far its clock is ahead of the cluster's date, or behind it if negative."`
}

// ClockStart is the operator's word for the date.
type ClockStart struct {
	Date time.Time `json:"date"`
}

// Clock reads the cluster's. Operators only.
func (c *Client) Clock(ctx context.Context) (*Clock, error) { return get[Clock](ctx, c, "/v1/clock") }

// StartClock has a clock that is stopped go on from a date. Whatever was to end by then ends for good. Operators only.
func (c *Client) StartClock(ctx context.Context, date time.Time) (*Clock, error) {
	return fetch[Clock](ctx, c, call{method: http.MethodPost, path: "/v1/clock/start", in: ClockStart{date}})
}
