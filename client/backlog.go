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
}

// hold counts a revocation as held back, until its next attempt has ended and it calls the result.
func (b *backlog) hold() (release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.revocations++; b.revocations == 1 {
		b.done = make(chan struct{})
	}
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.revocations--; b.revocations == 0 {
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
	return e.RemoveRule != nil || e.PutRuleSet != nil || e.DeleteRuleSet != nil || e.RemoveMember != nil || e.Quarantine != nil ||
		e.DeleteGroup != "" || e.DeleteVM != "" || e.StopVM != "" || e.DetachAddress != "" || e.ReleaseAddress != "" ||
		e.UpdateGroup != nil && e.UpdateGroup.Rules != nil || e.UpdateVM != nil && e.UpdateVM.Groups != nil
}
