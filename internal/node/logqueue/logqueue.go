// Package logqueue keeps a daemon from ever waiting for the reader of its log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// queueBytes is thousands of lines. Past it new ones are lost, and the log then says how many.
	queueBytes = 1 << 20
	// patience is how long a daemon that ends waits for its last lines to be read. An agent must be back within two seconds.
	patience = 250 * time.Millisecond
)

// Queue takes one line with each Write, and passes them on in order.
type Queue struct {
	out io.Writer

	mu    sync.Mutex
	lines [][]byte
	size  int
	lost  int
	// drained is nil unless drain is running.
	drained chan struct{}
}

// New returns a queue for lines of JSON.
func New(out io.Writer) *Queue { return &Queue{out: out} }

// Write never waits, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size >= queueBytes {
		q.lost++
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines, lost := q.take(); len(lines) > 0; lines, lost = q.take() {
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere else to say so
		}
		if lost > 0 {
			slog.New(slog.NewJSONHandler(q.out, nil)).Warn("lines of this log were lost, since its reader did not keep up", "lines", lost)
		}
	}
}

func (q *Queue) take() (lines [][]byte, lost int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, lost, q.lines, q.size, q.lost = q.lines, q.lost, nil, 0, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, lost
}

// Flush waits a little for the lines so far to be read.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(patience):
		}
	}
}
