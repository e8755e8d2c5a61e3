// Package model checks protocols exhaustively at small sizes: the restarted-voter rule, leases and their timing,
// floors, and restores. Each model also has flaws that can be switched on, which it must catch.
//
//	go test ./internal/lab/model                         # seconds
//	go test ./internal/lab/model -v -large -timeout 1h   # minutes, and several GB
package model

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
)

// Model is a finite transition system.
type Model[S comparable] interface {
	Start() S
	// Next calls visit for every step that is possible in s.
	Next(s S, visit func(Step, S))
	// Broken returns the promise that s breaks, or "".
	Broken(s S) string
}

// Step describes a transition. It is formatted only if it ends up in a trace.
type Step struct {
	format string // with up to two indexed verbs
	a, b   int
}

func (s Step) String() string { return fmt.Sprintf(s.format+"%.0[3]s", s.a, s.b, "") }

// try visits the state that a step leads to, if the step is possible.
func try[S any](s S, visit func(Step, S), possible bool, step string, change func(*S)) {
	if possible {
		change(&s)
		visit(Step{format: step}, s)
	}
}

// Result is the outcome of a search.
type Result struct {
	States, Depth int
	Broken        string // "" if every reachable state keeps every promise
	Trace         []Step // a shortest way to break it
}

// Explore visits every reachable state, breadth first, until one breaks a promise. It compares whole states, not
// hashes of them.
func Explore[S comparable](m Model[S]) Result {
	seen := &set[S]{seed: maphash.MakeSeed()}
	seen.add(m.Start())
	var result Result
	var levels [][]S
	for level := []S{m.Start()}; len(level) > 0; level = expand(m, seen, level) {
		result.States, result.Depth = result.States+len(level), len(levels)
		for _, s := range level {
			result.Broken = m.Broken(s)
			if result.Broken != "" {
				result.Trace = trace(m, levels, s)
				return result
			}
		}
		levels = append(levels, level)
	}
	return result
}

func expand[S comparable](m Model[S], seen *set[S], level []S) []S {
	found := make([][]S, min(8, runtime.GOMAXPROCS(0)))
	var workers sync.WaitGroup
	for w := range found {
		workers.Go(func() {
			var from S
			var fresh []S
			visit := func(_ Step, next S) {
				if next != from && seen.add(next) {
					fresh = append(fresh, next)
				}
			}
			for _, from = range level[len(level)*w/len(found) : len(level)*(w+1)/len(found)] {
				m.Next(from, visit)
			}
			found[w] = fresh
		})
	}
	workers.Wait()
	return slices.Concat(found...)
}

// trace finds the way back by searching each level again, which spares every state a link to its parent.
func trace[S comparable](m Model[S], levels [][]S, end S) []Step {
	steps := make([]Step, len(levels))
	for depth, level := range slices.Backward(levels) {
		end = level[slices.IndexFunc(level, func(s S) (leads bool) {
			m.Next(s, func(step Step, next S) {
				if next == end {
					steps[depth], leads = step, true
				}
			})
			return leads
		})]
	}
	return steps
}

type set[S comparable] struct {
	seed   maphash.Seed
	shards [1024]struct {
		sync.Mutex
		states map[S]struct{}
	}
}

// add reports whether the state is new.
func (s *set[S]) add(state S) bool {
	shard := &s.shards[maphash.Comparable(s.seed, state)%uint64(len(s.shards))]
	shard.Lock()
	defer shard.Unlock()
	if shard.states == nil {
		shard.states = map[S]struct{}{}
	}
	before := len(shard.states)
	shard.states[state] = struct{}{}
	return len(shard.states) > before
}
