package bench

import "sync"

// A crew runs each call at once, however many are under way. It uses its goroutines again, since a used one has the stack that a request needs.
type crew struct {
	idle    chan func()
	members sync.WaitGroup
}

func newCrew() *crew { return &crew{idle: make(chan func())} }

func (c *crew) start(call func()) {
	select {
	case c.idle <- call:
	default:
		c.members.Go(func() {
			call()
			for next := range c.idle {
				next()
			}
		})
	}
}

// dismiss returns once every call has.
func (c *crew) dismiss() {
	close(c.idle)
	c.members.Wait()
}
