package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/client"
)

// planLog has what the plan in hand does to a tenant so far. Terraform plans each resource alone, so one can be refused or warned of for another only by this.
// It is a file, since each alias of the provider is a process. Nothing that an apply writes depends on it.
type planLog struct {
	runFolder
	mu   sync.Mutex
	read int64
	planned
	// applying says that this process has begun to write, after which the cluster is no longer as the plan found it.
	applying bool
	// start is the tenant as the plan found it. It is read at its first use.
	start *tenantPicture
	// newLists counts the creates of a blocklist that this process has planned. They have no id that would tell them apart.
	newLists int
	// refused says that this process has failed the plan for a leak.
	refused                bool
	callsBegun, callsEnded atomic.Int64
}

type planned struct {
	claims []claim
	steps  []step
	// planners has the last plan of each resource that exists.
	planners map[string]planner
	// dropped counts the steps that were those of earlier plans.
	dropped int
	// cleared counts the first steps, among whose flows no leak was found.
	cleared int
}

// planEntry has one field set.
type planEntry struct {
	Claim   *claim   `json:",omitempty"`
	Step    *step    `json:",omitempty"`
	Cleared int      `json:",omitempty"`
	Planner *planner `json:",omitempty"`
	Applied bool     `json:",omitempty"`
}

// fate is what a plan does to a resource that exists.
type fate int

const (
	unchanged fate = iota
	changed
	destroyed
)

type planner struct {
	Resource string
	Process  int
	Fate     fate
}

// outdates tells the plans of one run apart: a `tofu destroy` first plans the configuration, and a `tofu test` makes any number.
// A plan has each resource once, and its apply plans only the changes again. So any other repeat belongs to a later plan.
func (p planner) outdates(earlier planner) bool {
	return p.Process != earlier.Process && (p.Fate != earlier.Fate || p.Fate == unchanged)
}

// notePlan returns an empty step if it drops an earlier plan's, so that the rest are judged again.
func (l *planLog) notePlan(resource string, f fate) (empty []step, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if resource == "" {
		return nil, nil
	}
	dropped := l.dropped
	if err = l.add(planEntry{Planner: &planner{resource, os.Getpid(), f}}); l.dropped > dropped {
		empty = []step{{}}
	}
	return empty, err
}

func (l *planLog) follow(p planner) {
	if earlier, known := l.planners[p.Resource]; known && p.outdates(earlier) {
		maps.DeleteFunc(l.planners, func(_ string, each planner) bool { return each.Process == earlier.Process })
		for i, s := range l.steps {
			if s.By == earlier.Process {
				l.steps[i], l.cleared = step{}, 0
				l.dropped++
			}
		}
	}
	if l.planners == nil {
		l.planners = map[string]planner{}
	}
	l.planners[p.Resource] = p
}

// add logs an entry, and then reads all that is new. So of any two entries, the later one's writer sees both. The caller holds mu.
func (l *planLog) add(entry planEntry) error {
	if err := l.write(entry); err != nil {
		return err
	}
	return l.catchUp()
}

func (l *planLog) write(entry planEntry) error {
	line, err := json.Marshal(entry)
	if err = errors.Join(err, l.make()); err != nil {
		return err
	}
	f, err := os.OpenFile(l.file("log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(line)
	return errors.Join(err, f.Close())
}

// catchUp stops at an entry that another process has yet to finish.
func (l *planLog) catchUp() error {
	f, err := os.Open(l.file("log"))
	if err != nil {
		return err
	}
	defer f.Close()
	from := l.read
	for entries := json.NewDecoder(io.NewSectionReader(f, from, math.MaxInt64-from)); ; l.read = from + entries.InputOffset() {
		var e planEntry
		switch err := entries.Decode(&e); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return err
		case e.Claim != nil:
			l.claims = append(l.claims, *e.Claim)
		case e.Step != nil:
			l.steps = append(l.steps, *e.Step)
		case e.Planner != nil:
			l.follow(*e.Planner)
		case e.Applied: // One run may go on to make another plan, as `tofu test` does.
			l.planned, l.start = planned{}, nil
		default:
			l.cleared = min(max(l.cleared, e.Cleared), len(l.steps))
		}
	}
}

// beginApply comes before each write.
func (l *planLog) beginApply() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.applying {
		return nil
	}
	l.applying = true
	return l.add(planEntry{Applied: true})
}

// claim says that a resource has an object which no other may have. The destroy of either would take it from both.
type claim struct {
	Object string
	// Resource is its id, which is empty for a create.
	Resource string
	// Sets are those of a blocklist that exists. Former is set instead for the destroy of a palisade_blocks.
	Sets   []client.BlockList `json:",omitempty"`
	Former *client.BlockList  `json:",omitempty"`
}

// checkClaims logs a claim, and refuses it if it cannot stand beside an earlier one.
func checkClaims(ctx context.Context, c *call, mine claim) (err error) {
	l := &c.planLog
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.applying {
		return nil
	}
	if mine.Resource == "" && mine.Former == nil {
		l.newLists++
	}
	err = l.add(planEntry{Claim: &mine})
	for _, other := range l.claims {
		switch {
		case err != nil:
			return err
		case other.Object != mine.Object, other.Former != nil && mine.Former != nil:
		case other.Former != nil:
			err = checkCovered(ctx, c, other.Former, mine.Sets)
		case mine.Former != nil:
			err = checkCovered(ctx, c, mine.Former, other.Sets)
		case mine.Object == listObject && (other.Resource != mine.Resource || l.newLists > 1):
			err = errors.New("this plan has two lists of blocks for one tenant\n\n" + oneList)
		case other.Resource != mine.Resource:
			err = fmt.Errorf("two resources have the policy %s: rename one with a moved block, or take one out of the state with `state rm`", mine.Object)
		}
	}
	return err
}
