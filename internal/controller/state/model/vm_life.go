package model

import (
	"slices"
	"time"
)

// Grace is how long owners have to extend a ttl, and hosts to rejoin, once that has become possible again.
const Grace = 30 * time.Second

func ByOperator(q Quarantine) bool { return q.ByOperator }

// Due is when the log is to end the VM, or zero. One that an operator has put in quarantine may be evidence, and waits.
func (v *VM) Due() Time {
	if v.Expires == 0 || slices.ContainsFunc(v.Quarantines, ByOperator) {
		return 0
	}
	return v.Expires
}
