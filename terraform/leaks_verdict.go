package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// A provider is never told that a plan is whole, and a step that is yet to come may allow a flow that the steps so far leak.
// So the resource that finds a leak stays in its plan until a later one takes the question over, and fails only if none comes.

// lookEvery paces the reads of the plan's log meanwhile.
const lookEvery = 20 * time.Millisecond

// checkForLeak logs a resource's steps, and fails if the plan can let a packet through that both its ends deny.
func checkForLeak(ctx context.Context, c *call, steps []step) error {
	l := &c.planLog
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.applying || l.refused || len(steps) == 0 {
		return nil
	}
	for i := range steps {
		steps[i].By = os.Getpid()
		if err := l.add(planEntry{Step: &steps[i]}); err != nil {
			return err
		}
	}
	found, err := l.firstLeak(ctx, c)
	if found == nil {
		return err
	}
	refusal := l.describe(found)
	if followed, err := l.awaitLaterStep(ctx); followed || err != nil {
		return err
	}
	l.refused = true
	c.diagnostics.AddError("This plan can let through what both configurations deny", refusal)
	return nil
}

// firstLeak judges the steps that are not yet cleared.
func (l *planLog) firstLeak(ctx context.Context, c *call) (found *leak, err error) {
	if len(l.steps) < 2 {
		return nil, nil
	}
	if l.start == nil {
		if l.start, err = wholePictureOf(ctx, c.connection); err != nil {
			return nil, err
		}
	}
	var verdict planEntry
	for verdict.Cleared = l.cleared; verdict.Cleared < len(l.steps); verdict.Cleared++ {
		if found = findLeakAt(l.start, l.steps, verdict.Cleared); found != nil {
			break
		}
	}
	return found, l.write(verdict)
}

// awaitLaterStep gives up once Terraform has left the provider without other work for a while. It lets go of mu as it waits.
func (l *planLog) awaitLaterStep(ctx context.Context) (followed bool, _ error) {
	steps, ended := len(l.steps), l.callsEnded.Load()
	for busy := time.Now(); time.Since(busy) < planFollowsWithin; {
		l.mu.Unlock()
		time.Sleep(lookEvery)
		l.mu.Lock()
		if err := cmp.Or(ctx.Err(), l.catchUp()); err != nil || len(l.steps) != steps {
			return true, err
		}
		if now := l.callsEnded.Load(); now != ended || l.callsBegun.Load() > now+1 {
			busy, ended = time.Now(), now
		}
	}
	return false, nil
}

// noteCall counts a refresh or a plan, until the function that it returns is called.
func (l *planLog) noteCall() (end func()) {
	l.callsBegun.Add(1)
	return func() { l.callsEnded.Add(1) }
}

func wholePictureOf(ctx context.Context, c *connection) (*tenantPicture, error) {
	t, err := pictureOf(ctx, c)
	if err != nil {
		return nil, err
	}
	if t.blocks, err = client.All(c.Blocks(ctx, client.BlockFilter{})); err != nil {
		return nil, err
	}
	if err := t.readLists(ctx, c, func(*client.AddressList) bool { return true }); err != nil {
		return nil, err
	}
	tenant, err := c.Get(ctx)
	if err != nil {
		return nil, err
	}
	t.ranges = prefixesOf(tenant.Ranges)
	return t, nil
}

func (l *planLog) describe(found *leak) string {
	early, late := l.steps[found.early], l.steps[found.late]
	advice := "To need no second apply, keep the groups with their rules and members in one palisade_policy, which applies them as one change, and give their VMs groups = []."
	if len(early.Lists)+len(late.Lists) > 0 {
		advice = "To need no second apply, keep the address lists with the groups, rules and members in one palisade_policy, which applies them as one change."
	}
	if early.isBeyondPolicies() || late.isBeyondPolicies() {
		advice = "A palisade_policy applies rules and members as one change, but has no blocks, ranges or addresses."
	}
	if slices.ContainsFunc(l.steps, func(s step) bool { return s.Unpinned }) {
		advice += "\n\nThe plan has a group or a VM that is not known until the apply, and may be one that exists. Refer to a new group by its name, or first apply what gives that value, with -target."
	}
	return fmt.Sprintf("Terraform applies each resource as a change of its own. If it applies %[1]s before %[2]s, then %[3]s can pass in between, and goes on passing if the apply fails there.\n\n"+
		"Apply %[2]s first, with -target, and then the rest. If that resource also grants something, or depends on the other, first apply a configuration that only takes access away. %[4]s\n\n"+
		"The provider is not told of the order that depends_on gives, and assumes the worst of a value that is not known yet. "+
		"A destroy plans the configuration first, unless it has -refresh=false.",
		l.start.withNames(early.What), l.start.withNames(late.What), found.flow, advice)
}

// withNames puts a group's name in place of its id at the end of a text.
func (t *tenantPicture) withNames(what string) string {
	for _, g := range slices.Sorted(maps.Keys(t.nameOf)) {
		if rest, names := strings.CutSuffix(what, " "+fold.Text(g)); names {
			return fmt.Sprint(rest, " ", t.nameOf[g])
		}
	}
	return what
}
