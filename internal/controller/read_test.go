package controller

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestAChangeIsNotAgedWhileTheLogIsReplayed(t *testing.T) {
	now := time.Unix(1e9, 0)
	clock, then := func() time.Time { return now }, state.TimeOf(now.Add(-time.Hour))
	c := &controller{Config: Config{Now: clock, Wall: clock, Node: new(home.Controller)}, replica: replica.New(now, replica.Config{WantStep: func() {}, WantSend: func() {}})}
	c.leadership.Store(new(leadership))
	apply := func(command state.Command) replica.Applied {
		command.At = then
		results, err := c.replica.Apply(now, [][]byte{command.Encode()})
		if err != nil || results[0].Err != nil {
			t.Fatal(results, err)
		}
		return results[0]
	}
	operator := apply(state.Command{Genesis: &state.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	apply(state.Command{Actor: operator, AddPool: &state.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	if age := c.Fleet().Rollouts[0].Age; age != 0 {
		t.Errorf("during the replay its age is %v", age)
	}
	c.submissions.current.Store(true)
	if age := c.Fleet().Rollouts[0].Age; age != time.Hour {
		t.Errorf("after the replay its age is %v", age)
	}
}
