package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// backlog orders the calls that an outage has held back. A controller serves revocations first, but only
// among the requests that it has read, and reading the others takes the processors that those need.
type backlog struct {
	mu          sync.Mutex
	revocations int
	done        chan struct{} // closed when none of those is left

	others     chan struct{} // closed once the other controllers have had their moment
	releasedAt time.Time     // when a call last left it
}

// hold counts a revocation as held back, until its next attempt has ended and it calls the result.
func (b *backlog) hold() (release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.revocations++
	if b.revocations == 1 {
		b.done = make(chan struct{})
	}
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.revocations--
		if b.revocations == 0 {
			close(b.done)
		}
	}
}

// yield waits until no revocation is held back, for a time at most: one may be waiting for a dead host.
func (b *backlog) yield(ctx context.Context, most time.Duration) {
	b.mu.Lock()
	held, done := b.revocations > 0, b.done
	b.mu.Unlock()
	if held {
		select {
		case <-done:
		case <-time.After(most):
		case <-ctx.Done():
		}
	}
}

// largeBacklog is how many held calls are worth spreading over the controllers.
const largeBacklog = 64

// awaitOthers gives the other controllers a moment to come back, before the first call of a large backlog leaves.
// They return within that of each other, and the first would otherwise get all of it.
func (c *Client) awaitOthers() {
	b := &c.backlog
	b.mu.Lock()
	first := time.Since(b.releasedAt) > c.cfg.AttemptTimeout && c.parked.Load() >= largeBacklog
	if first {
		b.others = make(chan struct{})
	}
	others := b.others
	b.releasedAt = time.Now()
	b.mu.Unlock()
	if first {
		c.findOthers()
		close(others)
	} else if others != nil {
		<-others
	}
}

func (c *Client) findOthers() {
	ctx, cancel := context.WithTimeout(context.Background(), leftBehind)
	defer cancel()
	var all sync.WaitGroup
	for _, e := range c.endpoints {
		all.Go(func() {
			for e.standing.Load() == failed {
				if c.ready(ctx, e) {
					e.standing.Store(working)
				} else if !sleep(ctx, 2*leftBehind/5) {
					return
				}
			}
		})
	}
	all.Wait()
}

// send keeps revocations out of the connections in which other calls may queue. A program
// that makes one call at a time has no such queue, and is spared a second handshake.
func (c *Client) send(req *http.Request, urgent bool) (*http.Response, error) {
	if urgent && (c.usedApart.Load() || c.others.Load() > 0 || c.parked.Load() > 0) {
		c.usedApart.Store(true)
		return c.apart.Do(req)
	}
	c.others.Add(1)
	defer c.others.Add(-1)
	return c.http.Do(req)
}

// urgent reports whether a call is a write that may take access away.
func (r *call) urgent() bool { return !r.onlyReads && r.revokes() }

func (r *call) quarantines() bool {
	change, _ := r.in.(ChangeRequest)
	return slices.ContainsFunc(change.Edits, func(e Edit) bool { return e.Quarantine != nil })
}

// revokes reports whether a call may take access away.
func (r *call) revokes() bool {
	switch in := r.in.(type) {
	case ChangeRequest:
		return slices.ContainsFunc(in.Edits, Edit.revokes)
	case ApplyRequest:
		return r.method == http.MethodPut
	}
	return r.method == http.MethodDelete
}

func (e Edit) revokes() bool {
	return e.onlyRevokes() || e.replacesList() || e.MoveVM != nil
}

// replacesList counts the deletion of a set, which revokes nothing if other sets hold its rules.
func (e Edit) replacesList() bool {
	return e.PutRuleSet != nil || e.DeleteRuleSet != nil || e.SetBlocks != nil || e.PutAddressList != nil ||
		e.UpdateGroup != nil && e.UpdateGroup.Rules != nil || e.UpdateVM != nil && e.UpdateVM.Groups != nil
}

func (e Edit) onlyRevokes() bool {
	return e.RemoveRule != nil || e.RemoveMember != nil || e.Quarantine != nil || e.AddBlocks != nil || e.SuspendTenant != nil ||
		e.DeleteGroup != "" || e.DeleteAddressList != nil || e.AddRange != "" || e.DeleteVM != "" || e.StopVM != "" || e.DetachAddress != "" || e.ReleaseAddress != ""
}
