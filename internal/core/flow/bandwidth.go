package flow

import "time"

// Bandwidth is how many Mbit/s a VM may send, and how many it may receive. Zero is no limit.
type Bandwidth uint32

const (
	// Burst is how far ahead of its rate a VM may get. It is over TCP's shortest timeout,
	// so a connection that has lost a whole window makes up for its silence.
	Burst = 250 * time.Millisecond
	// LeastCharge is the number of bytes that a smaller packet counts for, which makes a bandwidth a limit on packets too.
	LeastCharge = 512
	// PriceShift is the number of a price's bits that are its fraction.
	PriceShift = 20
)

// Price is the time that one byte takes, in nanoseconds.
func (b Bandwidth) Price() uint64 {
	if b == 0 {
		return 0
	}
	return 8000 << PriceShift / uint64(b)
}

// Packets is the most packets that pass in a second.
func (b Bandwidth) Packets() int { return int(b) * 1e6 / 8 / LeastCharge }

// Allowance holds one direction of a VM's traffic to its bandwidth. Only packets that have passed their verdict are offered to it.
type Allowance struct {
	paidUntil time.Duration
}

// Spend reports whether an IP packet of this length may pass, and if so charges for it.
func (a *Allowance) Spend(limit Bandwidth, length int, now time.Duration) bool {
	if a.paidUntil >= now+Burst {
		return false
	}
	a.paidUntil = max(a.paidUntil, now) + time.Duration(uint64(max(length, LeastCharge))*limit.Price()>>PriceShift)
	return true
}

// Forgive ends any debt, which a new bandwidth must not inherit.
func (a *Allowance) Forgive() { a.paidUntil = 0 }
