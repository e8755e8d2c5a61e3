package rollout

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownASlowHostIsReopenedOnceNoChangeConcernsIt(t *testing.T) {
	p, late := newPaced(), map[id.Host]time.Duration{3: 400 * time.Millisecond}
	if slow := p.run(75*time.Second, time.Second, late); len(slow) != 1 {
		t.Fatalf("the slow hosts are %v", slow)
	}
	known.Issue(t, p.run(2*time.Minute, time.Hour, late) == nil)
}
