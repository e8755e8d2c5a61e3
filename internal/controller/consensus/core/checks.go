package core

// Check is a hash of all that a machine has done, up to a point that only the machine understands. The leader logs its own, so that
// every replica, in this run or a later one, can compare.
type Check struct {
	_       struct{} `cbor:",toarray"`
	At, Sum uint64
}

// Applied reports the machine's check after a Task. A leader logs it only once it has compared those of all earlier terms.
func (c *Core) Applied(last Position, check Check) {
	if c.Leads(last.Term) && check != c.lead.check {
		c.lead.check, c.lead.checkIsNew = check, true
	}
}

// takeCheck is zero if the leader has logged its latest.
func (l *leaderState) takeCheck() (check Check) {
	if l.checkIsNew {
		check, l.checkIsNew = l.check, false
	}
	return check
}
