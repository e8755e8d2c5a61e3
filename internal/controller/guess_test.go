package controller

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestAGuessKeepsPaceThoughTheWallClockIsBehindTheLog(t *testing.T) {
	logged := time.Unix(1e9, 0)
	now := logged
	c := &controller{
		Config:  Config{Now: func() time.Time { return now }, Wall: func() time.Time { return now.AddDate(-10, 0, 0) }},
		replica: replica.New(now, replica.Config{Salt: 1}),
	}
	genesis := apply.Command{At: model.TimeOf(logged), Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}
	apitest.Must(c.replica.Apply(now, [][]byte{genesis.Encode()}))
	for ; now.Sub(logged) < 3*time.Hour; now = now.Add(time.Hour) {
		if got := c.Present(); !got.Guessed || got.Time != model.TimeOf(now) {
			t.Fatalf("%v after the last command, the present is %+v, want a guess of %d", now.Sub(logged), got, model.TimeOf(now))
		}
	}
}
