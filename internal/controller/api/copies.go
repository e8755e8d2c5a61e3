package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

// historyStanding is what a controller said of its history, or why it did not.
type historyStanding struct {
	of  *state.Controller
	is  history.Standing
	err error
	// late is set if its API answered beside the roll call, and not in the time that was left after it.
	late bool
}

// sightHistories returns the question about histories, which must follow the roll call: a controller that has yet to
// catch up does not know what history it lacks. Little time may be left by then, so a first look, beside the roll call,
// opens the connections, and tells an API that is closed from one that is far away.
func (s *Server) sightHistories(ctx context.Context, answerBy time.Time) (ask func(rollCall []consensus.Peer) []historyStanding) {
	first := sync.OnceValue(func() []historyStanding { return s.historyStandings(ctx, nil) })
	go first()
	return func(rollCall []consensus.Peer) []historyStanding {
		ctx, cancel := context.WithDeadline(ctx, answerBy)
		defer cancel()
		standings := s.historyStandings(ctx, rollCall)
		for i, h := range standings {
			standings[i].late = errors.Is(h.err, context.DeadlineExceeded) &&
				slices.ContainsFunc(first(), func(f historyStanding) bool { return f.of.Node == h.of.Node && f.err == nil })
		}
		return standings
	}
}

// historyStandings does not ask those that a roll call has found to be down.
func (s *Server) historyStandings(ctx context.Context, rollCall []consensus.Peer) []historyStanding {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	var controllers []*state.Controller
	s.backend.Peek(func(st *state.State) { controllers = st.Controllers() })
	standings, self := make([]historyStanding, len(controllers)), s.backend.Consensus().Status().ID
	var asking sync.WaitGroup
	for i, c := range controllers {
		peer := answered(rollCall, c)
		down := peer.ID != 0 && !peer.Reachable
		standings[i].of = c
		if consensus.NodeID(c.Node) == self {
			standings[i].is = s.opts.History.Standing()
		} else if s.opts.HistoryAt != nil && !down {
			asking.Go(func() { standings[i].is, standings[i].err = s.opts.HistoryAt(c.APIAddr).Standing(ctx) })
		}
	}
	asking.Wait()
	return standings
}

// historyProblems leaves those that are down to the roll call. Release 0.3.0 cannot say how its history stands.
func historyProblems(standings []historyStanding, rollCall []consensus.Peer) (problems []string) {
	for _, h := range standings {
		switch {
		case h.late:
			problems = append(problems, fmt.Sprintf("controller %s did not say in time how its history stands: ask again", h.of.Name))
		case h.err != nil && answered(rollCall, h.of).Release == release.Number:
			problems = append(problems, fmt.Sprintf("controller %s runs, but its API at %s does not answer the other controllers, which copy history there", h.of.Name, h.of.APIAddr))
		case h.is == history.Stalled:
			problems = append(problems, fmt.Sprintf("controller %s cannot write its history: check the disk of its history folder", h.of.Name))
		case h.is == history.Copying && len(standings) > 1:
			problems = append(problems, fmt.Sprintf("controller %s has yet to copy the history that it lacks from the others", h.of.Name))
		}
	}
	return problems
}

// answered returns what a roll call heard of a controller.
func answered(rollCall []consensus.Peer, c *state.Controller) consensus.Peer {
	if i := slices.IndexFunc(rollCall, func(p consensus.Peer) bool { return p.ID == consensus.NodeID(c.Node) }); i >= 0 {
		return rollCall[i]
	}
	return consensus.Peer{}
}

// checkHistoryCopied fails while a controller that runs has, or may have, history that this one lacks. One that is down has none to give.
func (s *Server) checkHistoryCopied(ctx context.Context, member consensus.NodeID) error {
	var other *state.Controller
	s.backend.Peek(func(st *state.State) { other = controllerRecord(st, member) })
	if other == nil || s.opts.HistoryAt == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyTime)
	defer cancel()
	runs := make(chan bool, 1)
	go func() { runs <- answered(s.backend.Consensus().RollCall(ctx), other).Reachable }()
	switch lacks, err := s.opts.History.Lacks(ctx, s.opts.HistoryAt(other.APIAddr).Fetch, s.now().Reading()); {
	case lacks:
		return fail(client.CodeUnavailable, "", "controller %s has history that this one has yet to copy: try again once `palisade status` is healthy", other.Name)
	case err == nil || !<-runs:
		return nil
	case errors.Is(err, history.ErrScrubbing):
		return fail(client.CodeUnavailable, "", "this controller is reading all its history, to be sure that it needs none from %s: try again in a minute", other.Name)
	case errors.Is(err, history.ErrUnwritten):
		return fail(client.CodeUnavailable, "", "this controller cannot write its history, and so may need that of %s: check the disk of its history folder", other.Name)
	default:
		return fail(client.CodeUnavailable, "", "controller %s may have history that this one lacks, and did not say (%v): mend that, or stop it to do without", other.Name, err)
	}
}
