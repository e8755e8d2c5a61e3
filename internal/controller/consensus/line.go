package consensus

import "time"

// ApplierLine returns how long committed commands now wait for the applier, and for how long in all it has had none to apply.
func (n *Node) ApplierLine() (wait, idle time.Duration) { return n.tasks.line() }
