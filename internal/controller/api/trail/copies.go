package trail

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

// HistoryStanding is what a controller said of its history, or why it did not.
type HistoryStanding struct {
	Of  *model.Controller
	is  history.Standing
	Err error
	// late is set if its API answered beside the roll call, and not in the time that was left after it.
	late bool
}

// SightHistories returns the question about histories, which must follow the roll call: a controller that has yet to
// catch up does not know what history it lacks. Little time may be left by then, so a first look, beside the roll call,
// opens the connections, and tells an API that is closed from one that is far away.
func SightHistories(ctx context.Context, s *frame.Server, answerBy time.Time) (ask func(rollCall []consensus.Peer) []HistoryStanding) {
	first := sync.OnceValue(func() []HistoryStanding { return historyStandings(ctx, s, nil) })
	go first()
	return func(rollCall []consensus.Peer) []HistoryStanding {
		ctx, cancel := context.WithDeadline(ctx, answerBy)
		defer cancel()
		standings := historyStandings(ctx, s, rollCall)
		for i, h := range standings {
			standings[i].late = errors.Is(h.Err, context.DeadlineExceeded) &&
				slices.ContainsFunc(first(), func(f HistoryStanding) bool { return f.Of.Node == h.Of.Node && f.Err == nil })
		}
		return standings
	}
}

// historyStandings does not ask those that a roll call has found to be down.
func historyStandings(ctx context.Context, s *frame.Server, rollCall []consensus.Peer) []HistoryStanding {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	var controllers []*model.Controller
	s.Backend.Peek(func(st *store.View) { controllers = st.Controllers() })
	standings, self := make([]HistoryStanding, len(controllers)), s.Backend.Consensus().Status().ID
	var asking sync.WaitGroup
	for i, c := range controllers {
		peer := answered(rollCall, c)
		down := peer.ID != 0 && !peer.Reachable
		standings[i].Of = c
		if consensus.NodeID(c.Node) == self {
			standings[i].is = s.Opts.History.Standing()
		} else if s.Opts.HistoryAt != nil && !down {
			asking.Go(func() { standings[i].is, standings[i].Err = s.Opts.HistoryAt(c.APIAddr).Standing(ctx) })
		}
	}
	asking.Wait()
	return standings
}

// HistoryProblems leaves those that are down to the roll call. Release 0.3.0 cannot say how its history stands.
func HistoryProblems(standings []HistoryStanding, rollCall []consensus.Peer) (problems []string) {
	for _, h := range standings {
		switch {
		case h.late:
			problems = append(problems, fmt.Sprintf("controller %s did not say in time how its history stands: ask again", h.Of.Name))
		case h.Err != nil && answered(rollCall, h.Of).Release == release.Number:
			problems = append(problems, fmt.Sprintf("controller %s runs, but its API at %s does not answer the other controllers, which copy history there", h.Of.Name, h.Of.APIAddr))
		case h.is == history.Stalled:
			problems = append(problems, fmt.Sprintf("controller %s cannot write its history: check the disk of its history folder", h.Of.Name))
		case h.is == history.Copying && len(standings) > 1:
			problems = append(problems, fmt.Sprintf("controller %s has yet to copy the history that it lacks from the others", h.Of.Name))
		}
	}
	return problems
}

// answered returns what a roll call heard of a controller.
func answered(rollCall []consensus.Peer, c *model.Controller) consensus.Peer {
	if i := slices.IndexFunc(rollCall, func(p consensus.Peer) bool { return p.ID == consensus.NodeID(c.Node) }); i >= 0 {
		return rollCall[i]
	}
	return consensus.Peer{}
}

// CheckHistoryCopied fails while a controller that runs has, or may have, history that this one lacks. One that is down has none to give.
func CheckHistoryCopied(ctx context.Context, s *frame.Server, member consensus.NodeID) error {
	var other *model.Controller
	s.Backend.Peek(func(st *store.View) { other = view.ControllerRecord(st, member) })
	if other == nil || s.Opts.HistoryAt == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyTime)
	defer cancel()
	runs := make(chan bool, 1)
	go func() { runs <- answered(s.Backend.Consensus().RollCall(ctx), other).Reachable }()
	switch lacks, err := s.Opts.History.Lacks(ctx, s.Opts.HistoryAt(other.APIAddr).Fetch, s.Now().Reading()); {
	case lacks:
		return frame.Fail(client.CodeUnavailable, "", "controller %s has history that this one has yet to copy: try again once `palisade status` is healthy", other.Name)
	case err == nil || !<-runs:
		return nil
	case errors.Is(err, history.ErrScrubbing):
		return frame.Fail(client.CodeUnavailable, "", "this controller is reading all its history, to be sure that it needs none from %s: try again in a minute", other.Name)
	case errors.Is(err, history.ErrUnwritten):
		return frame.Fail(client.CodeUnavailable, "", "this controller cannot write its history, and so may need that of %s: check the disk of its history folder", other.Name)
	default:
		return frame.Fail(client.CodeUnavailable, "", "controller %s may have history that this one lacks, and did not say (%v): mend that, or stop it to do without", other.Name, err)
	}
}
