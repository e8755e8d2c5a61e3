package frame

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// Followers are told of hosts' progress after progressGap, and of VMs' after vmGap. All of them
	// together get a line for each lineGap at most, so their number adds nothing to the controller's work.
	progressGap, vmGap, lineGap = 200 * time.Millisecond, 2 * time.Second, 2 * time.Millisecond
	// mostFollowed is the most memory that a follower may hold. A larger request times out, and its client follows with a small one.
	mostFollowed = 8 * openCost
)

// follows reports whether the request stays open past its timeout: see client.FollowHeader.
func (c *Caller) follows() bool {
	return c.Request.Header[client.FollowHeader] != nil && c.Charged <= mostFollowed
}

// follow goes on with a wait that has timed out, and tells the caller meanwhile how far the change has come.
func (s *Server) follow(ctx context.Context, c *Caller, g *Goal, change *client.Change) {
	ctx, leave := s.vigil.join(ctx)
	defer leave()
	end := c.Began.Add(c.Queued + client.MaxHold)
	progress := c.Request.Header.Get(client.FollowHeader) == client.FollowProgress
	for told := client.Stage(""); change != nil; change = s.pending(c, g) {
		if (progress || change.Stage != told) && !c.Answer.line(change) {
			return
		}
		told = change.Stage
		hold, gap := time.Until(end), lineGap*time.Duration(s.vigil.size())
		switch {
		case progress && !g.enforced:
			hold = min(hold, max(gap, progressGap))
		case g.enforced && (progress || len(change.PendingVMs) > 1): // one may fail while another is waited for
			hold = min(hold, max(gap, vmGap))
		}
		step, cancel := context.WithTimeout(ctx, hold)
		if !g.enforced && s.awaitEnforced(step, g) && !g.plain {
			// Most VMs start as their change is enforced, and then need no line of their own.
			cancel()
			step, cancel = context.WithTimeout(ctx, progressGap)
		}
		if g.enforced {
			s.awaitVMs(step, c, g)
		}
		cancel()
		if ctx.Err() != nil || !time.Now().Before(end) {
			return
		}
	}
}

// pending returns the change if there is more to wait for.
func (s *Server) pending(c *Caller, g *Goal) *client.Change {
	_, err := s.report(c, g, nil, true)
	return timedOut(err)
}

// timedOut returns the change of a wait_timeout, or nil.
func timedOut(err error) *client.Change {
	if client.CodeOf(err) != client.CodeWaitTimeout {
		return nil
	}
	return err.(*client.Error).Change //nolint:errorlint // report wraps none
}

// line sends a part of a followed answer at once, and reports whether the caller took it. The answer proper is the last line.
func (a *answer) line(change *client.Change) bool {
	if !a.following {
		a.Header().Set("Content-Type", client.LinesType)
		a.Header().Set("X-Accel-Buffering", "no") // for proxies
	}
	a.Allow(answerTime)
	_ = marshal(a, *change)
	if a.replaced {
		return false
	}
	a.following, a.Begun = true, false // so that each line waits for Release
	control := http.NewResponseController(a.ResponseWriter)
	return control.Flush() == nil && control.SetWriteDeadline(time.Time{}) == nil
}

// vigil ends all followers' waits if this controller loses touch with the cluster, since it would never see their changes enforced.
type vigil struct {
	read func(context.Context, func(*store.View)) error

	mu        sync.Mutex
	followers int
	watch     context.Context // nil unless it is kept
}

func (v *vigil) join(ctx context.Context) (_ context.Context, leave func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.followers++
	if v.watch == nil {
		watch, end := context.WithCancel(context.Background())
		v.watch = watch
		go v.keep(watch, end)
	}
	ctx, cancel := context.WithCancel(ctx)
	unlink := context.AfterFunc(v.watch, cancel)
	return ctx, func() {
		unlink()
		cancel()
		v.mu.Lock()
		defer v.mu.Unlock()
		v.followers--
	}
}

func (v *vigil) size() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.followers
}

// keep makes one read for each timing.Turn, however many follow.
func (v *vigil) keep(watch context.Context, end func()) {
	defer end()
	for kept := true; kept; {
		time.Sleep(timing.Turn)
		inTouch := v.size() == 0 || v.read(watch, func(*store.View) {}) == nil
		v.mu.Lock()
		if kept = inTouch && v.followers > 0; !kept {
			v.watch = nil
		}
		v.mu.Unlock()
	}
}
