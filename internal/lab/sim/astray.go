package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
)

// Halted is taken when a controller finds that its results are not the cluster's.
const Halted Path = "a controller halted"

// astray is a controller whose memory fails at one command, which it then refuses. A restart or a snapshot mends that.
type astray struct {
	*controller
	misreads func(*apply.Command) bool
	// end is nil until it has misread one.
	end func()
}

// misread has a controller misread its next change of a tenant, or its next command of any kind. It takes three voters to outvote one.
func (w *world) misread(c *controller) {
	if w.astray == nil && w.voters >= 3 && c.raft != nil {
		anyKind := w.chance(0.5)
		w.astray = &astray{controller: c, misreads: func(c *apply.Command) bool { return !w.healing && (anyKind || c.Change != nil) }}
	}
}

// asRead returns the commands as the controller's state gets them.
// A restore is never misread. The product applies it once, to a backup, and only the simulation sends it through the log.
func (c *controller) asRead(commands [][]byte) [][]byte {
	a := c.w.astray
	if a == nil || a.controller != c || a.end != nil {
		return commands
	}
	for i, encoded := range commands {
		command, err := apply.Decode(encoded)
		c.w.must(err)
		if command.Restore == nil && a.misreads(command) {
			a.end, commands = c.w.control("misread", c), slices.Clone(commands)
			commands[i] = (&apply.Command{Request: command.Request, CreateTenant: new(apply.CreateTenant)}).Encode()
			break
		}
	}
	return commands
}

// mend follows the end of the controller's process, or another's snapshot taking the place of its state.
func (c *controller) mend() {
	if a := c.w.astray; a != nil && a.controller == c {
		c.w.astray = nil
		if a.end != nil {
			a.end()
		}
	}
}

// noteHalt has the operator restart a controller that has halted. Only one that is astray may halt, or one that it has outranked as leader.
func (c *controller) noteHalt() {
	w, why := c.w, c.raft.Halted()
	if why == nil || c.halted {
		return
	}
	c.halted = true
	w.saw(Halted)
	w.tracef("%s halts: %v", c.name, why)
	if !w.outcome.Paths["misread"] {
		w.fail(TrueResults, "%s halts, though no controller has misread anything: %v", c.name, why)
	}
	end := w.control("halt", c)
	w.after(0, func() { w.lasting(w.spread(time.Millisecond, 3*time.Second), end, c.stop()) })
}

// checkShown follows whatever can change the state from which clients and hosts are served.
func (c *controller) checkShown() {
	s := c.replica.State()
	if v := s.Ledger().Version(); v > 0 && s.Results() != c.w.truth.results[v-1] {
		c.w.reportOnce(TrueResults, "%s shows version %d, and its results are not the log's", c.name, v)
	}
}
