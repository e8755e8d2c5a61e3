package usage

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

// troubleAfter outlasts one failed sheet of a large cluster. It is half of a meter's memory, so it warns while all can still be recorded.
const troubleAfter = 90 * time.Second

// setback is a run of attempts at one kind of work, of which none has succeeded.
type setback struct {
	mu    sync.Mutex
	since time.Time
	cause error
}

// note takes the outcome of an attempt.
func (s *setback) note(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause == nil {
		s.since = time.Now()
	}
	s.cause = err
}

// lasted returns zero if the last attempt has succeeded.
func (s *setback) lasted() (time.Duration, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause == nil {
		return 0, nil
	}
	return time.Since(s.since), s.cause
}

// Trouble says what this controller has long failed to do, and why. It is empty if all is well.
func (k *Keeper) Trouble() string {
	oneLine := strings.NewReplacer("\n", "; ").Replace
	_, leads := k.Term()
	if lasted, cause := k.recording.lasted(); leads && lasted >= troubleAfter {
		return oneLine(fmt.Sprintf("has recorded no usage for %v, which holds up the bills: %v", lasted.Round(time.Second), cause))
	}
	if lasted, cause := k.copying.lasted(); lasted >= troubleAfter {
		return oneLine(fmt.Sprintf("has failed to keep its copy of the usage for %v: %v", lasted.Round(time.Second), cause))
	}
	return ""
}

// Problem is Trouble, or else says that old usage is still being copied. Until that is done, no other controller's should be erased.
func (k *Keeper) Problem() string {
	trouble := k.Trouble()
	if trouble == "" && k.catchingUp.Load() {
		return "is still copying the usage from the others"
	}
	return trouble
}

// OthersTroubles has the Problem of each other controller that answers with one, by the address of its API.
func (k *Keeper) OthersTroubles(ctx context.Context) map[string]string {
	answers, _ := k.askAll(ctx, pollPatience, "do=trouble") // The roll call names those that do not answer.
	troubles := map[string]string{}
	for p, trouble := range answers {
		if trouble != "" {
			troubles[p.Addr] = trouble
		}
	}
	return troubles
}
