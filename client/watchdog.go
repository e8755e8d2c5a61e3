package client

import (
	"context"
	"io"
	"sync"
	"time"
)

// reprieves is how often an attempt is given more time because its controller has answered another.
const reprieves = 2

const longestUpload = 30 * time.Second

// uploadTime is how long a body may take to arrive. That is at 128 kbit/s, up to the 30 s that the API gives any. Buffers
// on the way take in megabytes at once, so how fast the body is read tells nothing of its progress.
func uploadTime(body []byte) time.Duration {
	const bytesPerSecond = 16_000
	return min(longestUpload, time.Duration(len(body))*(time.Second/bytesPerSecond))
}

// watchdog ends an attempt whose controller has fallen silent. One that answers other calls is only
// busy, and sending it, or its peers, the same request again would make it busier. One that is ready may only have slow disks.
type watchdog struct {
	client   *Client
	to       *endpoint
	patience time.Duration
	first    bool // the call's first attempt
	end      func()
	// dropped ends if the endpoint is found silent after the attempt began.
	dropped context.Context

	mu       sync.Mutex
	timer    *time.Timer // nil once stopped
	deadline time.Time
	gap      time.Duration // until the next comparison
	spared   int
	// followsUntil is set once the attempt waits for lines. Until then, any sign of life from the endpoint keeps it.
	followsUntil time.Time
	silent       bool
	unfollow     func() bool // set while the endpoint may drop the attempt
}

func (c *Client) watch(to *endpoint, patience time.Duration, first bool, end func()) *watchdog {
	w := &watchdog{client: c, to: to, patience: patience, first: first, end: end, gap: suspectAfter, deadline: time.Now().Add(patience)}
	w.dropped = to.calls.Load().ctx
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(min(suspectAfter, patience), w.wake)
	return w
}

func (w *watchdog) wake() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	c, left := w.client, time.Until(w.deadline)
	if left <= 0 && w.spared < reprieves {
		if time.Now().After(w.followsUntil) {
			w.spared++
		}
		w.deadline = c.began.Add(time.Duration(w.to.answeredAt.Load()) + c.cfg.AttemptTimeout)
		left = time.Until(w.deadline)
	}
	if left <= 0 {
		w.silent = true
		w.end()
		return
	}
	if notice := c.cfg.AttemptTimeout / 4; left > notice {
		left -= notice
	} else if w.spared < reprieves {
		c.sound(w.to, notice)
	}
	if w.spared == 0 && w.followsUntil.IsZero() {
		// Only a first attempt is dropped early, so that one which is slow to upload still gets through.
		if w.first {
			w.first, w.unfollow = false, context.AfterFunc(w.dropped, w.fire)
		}
		c.suspect(w.to)
		w.gap = min(2*w.gap, w.patience)
		left = min(left, w.gap)
	}
	w.timer.Reset(left)
}

// follow lets the attempt wait for as long as its controller lives. Only that one is asked for signs of life, and for all such attempts together.
func (w *watchdog) follow() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, patience := time.Now(), w.client.cfg.AttemptTimeout
	w.followsUntil, w.deadline, w.spared, w.first = now.Add(MaxHold), now.Add(patience), 0, false
	if w.unfollow == nil {
		w.unfollow = context.AfterFunc(w.dropped, w.fire)
	}
	w.timer.Reset(patience / 2)
}

// watchUpload lets a file take as long as it makes progress, or its controller shows signs of life.
func (c *Client) watchUpload(to *endpoint, end func()) *watchdog {
	const forever = 100 * 365 * 24 * time.Hour
	w := c.watch(to, c.cfg.AttemptTimeout+longestUpload, false, end)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.followsUntil = time.Now().Add(forever)
	return w
}

func (w *watchdog) fire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silent = true
	w.end()
}

// heard notes that some of the answer has come.
func (w *watchdog) heard() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deadline, w.first = time.Now().Add(w.patience), false
	if w.unfollow != nil {
		w.unfollow()
	}
}

// stop reports whether the watchdog ended the attempt.
func (w *watchdog) stop() (silent bool) {
	w.heard()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
	return w.silent
}

// watchedReader puts the watchdog back whenever bytes arrive.
type watchedReader struct {
	io.Reader
	watchdog *watchdog
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.heard()
	return r.Reader.Read(p)
}
