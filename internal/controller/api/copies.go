package api

import (
	"context"
	"fmt"
	"sync"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// historyProblems asks each controller about its history. The roll call names those that do not answer.
func (s *Server) historyProblems(ctx context.Context) (problems []string) {
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	var controllers []*state.Controller
	s.backend.Peek(func(st *state.State) { controllers = st.Controllers() })
	standings, self := make([]history.Standing, len(controllers)), s.backend.Consensus().Status().ID
	var asking sync.WaitGroup
	for i, c := range controllers {
		if consensus.NodeID(c.Node) == self {
			standings[i] = s.opts.History.Standing()
		} else if s.opts.HistoryAt != nil {
			asking.Go(func() { standings[i], _ = s.opts.HistoryAt(c.APIAddr).Standing(ctx) })
		}
	}
	asking.Wait()
	for i, c := range controllers {
		switch {
		case standings[i] == history.Stalled:
			problems = append(problems, fmt.Sprintf("controller %s cannot write its history: check the disk of its history folder", c.Name))
		case standings[i] == history.Copying && len(controllers) > 1:
			problems = append(problems, fmt.Sprintf("controller %s has yet to copy the history that it lacks from the others", c.Name))
		}
	}
	return problems
}

// checkHistoryCopied fails while a controller has history that this one lacks. One that cannot be reached has none to give.
func (s *Server) checkHistoryCopied(ctx context.Context, member consensus.NodeID) error {
	var other *state.Controller
	s.backend.Peek(func(st *state.State) { other = controllerRecord(st, member) })
	if other == nil || s.opts.HistoryAt == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyTime)
	defer cancel()
	if lacks, _ := s.opts.History.Lacks(ctx, s.opts.HistoryAt(other.APIAddr).Fetch, s.backend.Time()); lacks {
		return fail(client.CodeUnavailable, "", "controller %s has history that this one has yet to copy: try again once `palisade status` is healthy", other.Name)
	}
	return nil
}
