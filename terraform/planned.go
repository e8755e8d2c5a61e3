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
	// planners has the process that last planned each resource which stays.
	planners map[string]int
	// cleared counts the first steps, among whose flows no leak was found.
	cleared int
	// warned says that the user knows that the plan cannot be checked in full.
	warned bool
}

// planEntry has one field set, or any of Cleared and Warned.
type planEntry struct {
	Claim   *claim   `json:",omitempty"`
	Step    *step    `json:",omitempty"`
	Cleared int      `json:",omitempty"`
	Warned  bool     `json:",omitempty"`
	Stays   *planner `json:",omitempty"`
	// Outdated is a process whose steps were those of an earlier plan.
	Outdated int  `json:",omitempty"`
	Applied  bool `json:",omitempty"`
}

type planner struct {
	Resource string
	Process  int
}

// notePlan tells the two plans of a `tofu destroy` apart. The first is that of the configuration, and none of its steps will be made.
// No plan both keeps and destroys a resource, so a process that kept one which now goes belongs to the first.
func (l *planLog) notePlan(resource string, goes bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if resource == "" {
		return nil
	}
	if !goes {
		return l.write(planEntry{Stays: &planner{resource, os.Getpid()}})
	}
	if err := l.add(planEntry{}); err != nil {
		return err
	}
	if earlier := l.planners[resource]; earlier != 0 && earlier != os.Getpid() {
		return l.add(planEntry{Outdated: earlier})
	}
	return nil
}

func (l *planLog) forget(process int) {
	maps.DeleteFunc(l.planners, func(_ string, by int) bool { return by == process })
	for i, s := range l.steps {
		if s.By == process {
			l.steps[i], l.cleared = step{}, 0
		}
	}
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
		case e.Stays != nil:
			if l.planners == nil {
				l.planners = map[string]int{}
			}
			l.planners[e.Stays.Resource] = e.Stays.Process
		case e.Outdated != 0:
			l.forget(e.Outdated)
		case e.Applied: // One run may go on to make another plan, as `tofu test` does.
			l.planned, l.start = planned{}, nil
		default:
			l.cleared, l.warned = min(max(l.cleared, e.Cleared), len(l.steps)), l.warned || e.Warned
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
