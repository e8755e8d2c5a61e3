package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const (
	// answerGrace is how long an interrupt lets a write wait to learn what it did.
	answerGrace = 5 * time.Second
	// askEvery paces the questions to a cluster that is waiting for its hosts.
	askEvery = 200 * time.Millisecond
)

// unanswered begins the id of an object whose create got no answer. The rest is the idempotency key, which finds it again,
// and after an @ a version from before the create, which tells when that key may be forgotten.
const unanswered = "unanswered:"

func (c *connection) newKey() string { return string(c.token.Role) + "-" + rand.Text() }

// commit makes a change, and does not wait for hosts.
// If it gets no verdict, it returns an id that stands in for whatever it may have made.
func (c *connection) commit(ctx context.Context, edits []client.Edit) (_ *client.Change, standIn string, _ error) {
	if err := c.planLog.beginApply(); err != nil {
		return nil, "", err
	}
	patient, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(answerGrace, cancel) })()
	for giveUp := time.Now().Add(retryFor); ; {
		key := c.newKey()
		change, err := c.Change(patient, edits, client.NoWait(), client.IdempotencyKey(key))
		if inDoubt(err) || client.CodeOf(err) == client.CodeAlreadyApplied {
			return nil, unanswered + key, err
		}
		if err == nil {
			c.newObjects.noteChange(edits, change.Results)
		}
		if client.CodeOf(err) != client.CodeWindowFull || time.Now().After(giveUp) || pause(ctx) != nil {
			return change, "", err
		}
	}
}

// commitCreation is commit for a create that only its key can find again.
func (c *connection) commitCreation(ctx context.Context, edits []client.Edit) (_ *client.Change, standIn string, _ error) {
	before, err := c.Enforcement(ctx)
	if err != nil {
		return nil, "", err
	}
	change, standIn, err := c.commit(ctx, edits)
	if standIn != "" {
		standIn = fmt.Sprintf("%s@%d", standIn, before.Committed)
	}
	return change, standIn, err
}

// recall repeats an unanswered create under its key. That tells what it made, and leaves no attempt that could still take effect.
func (c *connection) recall(ctx context.Context, standIn string, edits []client.Edit) (_ []client.EditResult, made bool, _ error) {
	key, date, _ := strings.Cut(strings.TrimPrefix(standIn, unanswered), "@")
	if role, _, _ := strings.Cut(key, "-"); role != string(c.token.Role) || c.token.ReadOnly {
		return nil, false, fmt.Errorf("a change of this resource got no answer, and this token cannot learn what became of it: run this once with a token of the role %s that may write", role)
	}
	options := []client.WriteOption{client.NoWait(), client.IdempotencyKey(key)}
	if version, err := strconv.ParseUint(date, 10, 64); err == nil {
		options = append(options, client.SentAfter(client.Version(version)))
	}
	change, err := c.Change(ctx, edits, options...)
	switch code := client.CodeOf(err); {
	case err == nil:
		return change.Results, true, nil
	case code == client.CodeOutdated && date != "":
		return nil, false, errors.New("the create of this resource got no answer, and the cluster may have forgotten its key since: " +
			"remove the resource from the state, and import or delete whatever it made")
	case code == client.CodeAlreadyApplied && len(c.token.Groups) > 0:
		return nil, false, fmt.Errorf("%w\n\nRun this once with a token that is not limited to groups", err)
	case inDoubt(err), !code.Settles(), code == client.CodeKeyReused, code == client.CodeAlreadyApplied:
		return nil, false, err
	}
	return nil, false, nil
}

// sureRefusal filters the verdict of a dry run. It keeps what no other part of the apply can lift: an invalid value, or one
// of the given codes. It also keeps a failure to get any verdict.
func sureRefusal(err error, also ...client.Code) error {
	code := client.CodeOf(err)
	if code == "" || !code.Settles() || code == client.CodeInvalid || code == client.CodeTooLarge || slices.Contains(also, code) {
		return err
	}
	return nil
}

func inDoubt(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.InDoubt
}

// unansweredError is a change that may yet be made, until its stand-in is spent.
type unansweredError struct {
	error
	standIn string
}

func (e unansweredError) Unwrap() error { return e.error }

// submit makes the edits, and does not wait for hosts.
func (c *connection) submit(ctx context.Context, edits ...client.Edit) (*client.Change, error) {
	change, standIn, err := c.commit(ctx, edits)
	if standIn != "" {
		return nil, unansweredError{err, standIn}
	}
	return change, err
}

// unconfirmedError is a change that is committed, and was not seen to be enforced.
type unconfirmedError struct{ error }

func (e unconfirmedError) Unwrap() error { return e.error }

// mayBeMade reports whether a change with this outcome has taken effect, or still could.
func mayBeMade(err error) bool {
	_, isUnanswered := errors.AsType[unansweredError](err)
	_, isUnconfirmed := errors.AsType[unconfirmedError](err)
	return err == nil || isUnanswered || isUnconfirmed
}

// changed makes the edits, and waits until they are enforced. With none, it waits for the changes that made them needless.
func (c *connection) changed(ctx context.Context, edits ...client.Edit) (*client.Change, error) {
	if len(edits) == 0 {
		return nil, c.awaitEnforced(ctx)
	}
	change, err := c.submit(ctx, edits...)
	if err != nil {
		return nil, err
	}
	if _, err = c.cluster.Wait(ctx, change); err != nil {
		return change, unconfirmedError{err}
	}
	return change, nil
}

// change is changed, for edits that make nothing.
func (c *connection) change(ctx context.Context, edits ...client.Edit) error {
	_, err := c.changed(ctx, edits...)
	return err
}

// spend uses up an unanswered change's key on an edit that changes nothing. After that, no attempt of that change can take effect.
// It reports whether an attempt had arrived.
func (c *connection) spend(ctx context.Context, standIn string, group client.GroupID) (arrived bool, _ error) {
	_, _, err := c.recall(ctx, standIn, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: group}}})
	if client.CodeOf(err) == client.CodeKeyReused {
		return true, nil
	}
	return false, err
}

// awaitEnforced returns when hosts enforce all that has been read so far. A read shows what is committed, which may be ahead of them.
func (c *connection) awaitEnforced(ctx context.Context) error {
	var goal client.Version
	return await(ctx, "hosts do not yet enforce all of the tenant's committed changes", func() (bool, error) {
		now, err := c.Enforcement(ctx)
		if err != nil {
			return false, err
		}
		goal = cmp.Or(goal, now.Committed)
		return now.Enforced >= goal, nil
	})
}

// await asks until the answer is yes.
func await(ctx context.Context, otherwise string, ask func() (bool, error)) error {
	for giveUp := time.Now().Add(retryFor); ; {
		if done, err := ask(); done || err != nil {
			return err
		}
		if time.Now().After(giveUp) || pause(ctx) != nil {
			return fmt.Errorf("%s: try again, or add -refresh=false to make a change meanwhile", otherwise)
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(askEvery):
	case <-ctx.Done():
	}
	return ctx.Err()
}
