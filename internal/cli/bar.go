package cli

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/docker/go-units"
)

const redrawEvery = 250 * time.Millisecond

func bytesOf(done, total int64) string {
	return units.BytesSize(float64(done)) + " of " + units.BytesSize(float64(total))
}

// bar draws how far a copy has come. A total of zero is one that is not known.
func bar(done, total int64) string {
	const width = 12
	if total <= 0 {
		return units.BytesSize(float64(done))
	}
	filled := int(min(done, total) * width / total)
	return fmt.Sprintf("[%s%s] %s", strings.Repeat("#", filled), strings.Repeat(".", width-filled), bytesOf(done, total))
}

// meter is a writer that only counts, and draws a bar if that takes a while.
type meter struct {
	line *progressLine
	// what is being done. then, if set, is what follows once all bytes have passed.
	what, then string

	mu          sync.Mutex
	done, total int64
	drawn       time.Time
}

func newMeter(s *Session, what, then string, total int64) *meter {
	return &meter{line: newProgressLine(s), what: what, then: then, total: total, drawn: time.Now()}
}

func (m *meter) Write(p []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += int64(len(p))
	switch {
	case m.line == nil:
	case m.done == m.total && m.then != "" && !m.line.shown.IsZero():
		m.line.print(m.then)
	case time.Since(m.drawn) >= redrawEvery:
		m.line.print(m.what + " " + bar(m.done, m.total))
		m.drawn = time.Now()
	}
	return len(p), nil
}

// end takes the bar away. An upload that was refused may still be reading its file.
func (m *meter) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.line.clear()
	m.line = nil
}
