package replica

import "sync"

// stateLock is a sync.RWMutex whose writer never waits for a crowd.
//
// A plain one, when the writer unlocks, counts every waiting reader as inside, so the next
// write waits until the scheduler has got round to them all. On a busy controller that
// is thousands, and commands crawl. Here one reader waits for the writer, and the rest for that one.
type stateLock struct {
	sync.RWMutex
	turnstile sync.Mutex
}

func (l *stateLock) RLock() {
	if l.TryRLock() {
		return
	}
	l.turnstile.Lock()
	defer l.turnstile.Unlock()
	l.RWMutex.RLock()
}

// RLockAhead passes the crowd. It is for the few goroutines that every rollout waits for.
func (l *stateLock) RLockAhead() { l.RWMutex.RLock() }
