package sim

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// capacity is how long a controller's goroutines take over their work. Each works beside the others, and what comes meanwhile queues.
// With the zero value, work takes no time.
type capacity struct {
	// command is the applier's time for each, and datagram a lane's for each that it sends.
	command, datagram time.Duration
	// These are the times for a step, and for a turn of the renewals.
	step, renewals time.Duration
}

// readSlowly has the agent take its next datagram, once it has had the time for that.
func (p *process) readSlowly() {
	if p.reading {
		return
	}
	p.reading = true
	p.later(p.readTime, func() {
		next, ok := p.unread.Next()
		if p.reading = false; ok {
			p.read(next.From, next.Data)
			p.readSlowly()
		}
	})
}

// work has the applier take its next task, once it has had the time for that.
func (c *controller) work() {
	commands, waiting := c.raft.Unapplied()
	if !waiting || c.applying {
		return
	}
	c.applying = true
	c.applyAfter(commands)
}

func (c *controller) applyAfter(commands int) {
	if commands > 0 && c.takes.command > 0 {
		c.later(c.takes.command, func() { c.applyAfter(commands - 1) })
		return
	}
	c.later(0, func() {
		c.applying = false
		c.raft.ApplyNext(c.clock())
		c.flush()
	})
}

// slowApplier leaves a controller, or all of them, with commands that are committed and not applied.
func (w *world) slowApplier(c *controller) {
	d, each := w.length(), w.spread(20*time.Millisecond, 2*time.Second)
	for _, c := range pick(w.schedule, []*controller{c}, w.controllers) {
		c.takes.command += each
		w.lasting(d, func() { c.takes.command -= each })
		w.lasting(d+each, w.slowControl("slow-applier", c, d+each))
	}
}

// slowControl begins a fault that can hold a controller's work up for so long.
func (w *world) slowControl(kind record.FaultKind, c *controller, delay time.Duration) (end func()) {
	end = w.control(kind, c)
	w.rec.Faults[len(w.rec.Faults)-1].Delay = delay
	return end
}
