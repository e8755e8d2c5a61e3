package client

import (
	"io"
	"sync"
	"time"
)

// reprieves is how often an attempt is given more time because its controller has answered another.
const reprieves = 2

// watchdog ends an attempt whose controller has fallen silent. One that answers other calls is only
// busy, and sending it, or its peers, the same request again would make it busier.
type watchdog struct {
	patience time.Duration

	mu    sync.Mutex
	timer *time.Timer // nil once stopped
}

func (c *Client) watch(to *endpoint, patience time.Duration, silent func()) *watchdog {
	w, spared := &watchdog{patience: patience}, 0
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(patience, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		left := time.Duration(to.answeredAt.Load()) + c.cfg.AttemptTimeout - time.Since(c.began)
		if spared++; w.timer != nil && left > 0 && spared <= reprieves {
			w.timer.Reset(left)
		} else {
			silent()
		}
	})
	return w
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}

// watchedReader puts the watchdog back whenever bytes arrive.
type watchedReader struct {
	io.Reader
	watchdog *watchdog
}

func (r watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err == nil {
		r.watchdog.timer.Reset(r.watchdog.patience)
	}
	return n, err
}
