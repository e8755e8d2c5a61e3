package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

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
}

type planned struct {
	claims []claim
	steps  []step
	warned [asAny + 1]bool
}

// planEntry has one field set.
type planEntry struct {
	Claim   *claim   `json:",omitempty"`
	Step    *step    `json:",omitempty"`
	Warned  *reading `json:",omitempty"`
	Applied bool     `json:",omitempty"`
}

// add logs an entry, and then reads all that is new. So of any two entries, the later one's writer sees both. The caller holds mu.
func (l *planLog) add(entry planEntry) error {
	line, err := json.Marshal(entry)
	if err = errors.Join(err, l.make()); err != nil {
		return err
	}
	f, err := os.OpenFile(l.file("log"), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.Write(line); err != nil {
		return err
	}
	end, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	entries := json.NewDecoder(io.NewSectionReader(f, l.read, end-l.read))
	for l.read = end; entries.More(); {
		var e planEntry
		switch err := entries.Decode(&e); {
		case err != nil:
			return err
		case e.Claim != nil:
			l.claims = append(l.claims, *e.Claim)
		case e.Step != nil:
			l.steps = append(l.steps, *e.Step)
		case e.Warned != nil:
			l.warned[*e.Warned] = true
		case e.Applied: // One run may go on to make another plan, as `tofu test` does.
			l.planned, l.start = planned{}, nil
		}
	}
	return nil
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
