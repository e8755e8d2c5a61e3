package model

// Clocks models the arithmetic of a lease's wait on three clocks that drift: the host's, a witness's and the leader's.
// At each step of real time each clock advances by Slow or by Fast, as it likes, or its machine is suspended.
// One barrier is committed at any moment, and the host never applies it, so a later grant is of no use to it.
type Clocks struct {
	Slow, Fast, Lease int
	Flaw              ClockFlaw
}

// ClockFlaw is a deliberate fault in the arithmetic.
type ClockFlaw string

// The deliberate faults.
const (
	HalfMargin       ClockFlaw = "the margin covers a slow host or a fast leader, but not both"
	NoMarginOnAge    ClockFlaw = "the margin covers the leader's wait, but not the witness's"
	AgeInTransit     ClockFlaw = "a leader adds a guess at the delay to a witness's age"
	SuspendUncounted ClockFlaw = "the host's clock stops while it is suspended"
	ClockSteps       ClockFlaw = "the leader waits by a clock that can step"
	LeaseFromReceipt ClockFlaw = "a lease counts from its answer"
)

// ClockState is a state of Clocks. Ages stop at the length of the wait.
type ClockState struct {
	// The host's: what is left of its lease, and of its open request.
	lease, request int8
	answered       bool

	fenced, committed bool
	// The leader's ages of the last grant, the barrier's commit and the last vouch.
	sinceGrant, sinceCommit, sinceVouch int8
	// The witness's age of its last vouch, which stands still in the acknowledgement once that has left.
	age          int8
	acked, heard bool
}

// wait is L', the lease and its margin.
func (m Clocks) wait() int8 {
	wait := (m.Lease*m.Fast + m.Slow - 1) / m.Slow
	if m.Flaw == HalfMargin {
		wait = (wait + m.Lease) / 2
	}
	return int8(wait)
}

// Start has no lease and nothing noted.
func (m Clocks) Start() ClockState { return ClockState{sinceGrant: m.wait(), age: m.wait()} }

// Broken checks that the lease has ended when max(min(G, C), W) + L' has passed.
func (m Clocks) Broken(s ClockState) string {
	if s.heard && min(max(s.sinceGrant, s.sinceCommit), s.sinceVouch) >= m.wait() && s.lease > 0 {
		return "a lease outlasts its wait"
	}
	return ""
}

// Next lets time pass, or takes one step of the protocol.
func (m Clocks) Next(s ClockState, visit func(Step, ClockState)) {
	m.timeSteps(s, visit)
	when := func(possible bool, step string, change func(*ClockState)) { try(s, visit, possible, step, change) }
	when(true, "the host arms a lease", func(s *ClockState) { s.request, s.answered = int8(m.Lease), false })
	when(!s.fenced, "the leader grants", func(s *ClockState) { s.sinceGrant, s.answered = 0, s.answered || !s.committed })
	when(!s.acked, "the witness vouches", func(s *ClockState) { s.age, s.answered = 0, true })
	when(s.answered, "the host uses the answer", func(s *ClockState) {
		s.lease = max(s.lease, s.request)
		if m.Flaw == LeaseFromReceipt {
			s.lease = int8(m.Lease)
		}
	})
	when(true, "the barrier is committed", func(s *ClockState) { s.committed = true })
	when(true, "the session is fenced", func(s *ClockState) { s.fenced = true })
	when(s.fenced, "the witness acknowledges", func(s *ClockState) { s.acked = true })
	when(s.acked, "the acknowledgement, or a copy, arrives", func(s *ClockState) {
		age := s.age
		if m.Flaw == AgeInTransit {
			age += int8(m.Fast)
		}
		if m.Flaw == NoMarginOnAge {
			age = int8(int(age) * m.Fast / m.Slow)
		}
		s.heard, s.sinceVouch = true, max(s.sinceVouch, min(age, m.wait()))
	})
}

func (m Clocks) timeSteps(s ClockState, visit func(Step, ClockState)) {
	rates := []int{m.Slow, m.Fast}
	hosts, leaders := rates, rates
	if m.Flaw == SuspendUncounted {
		hosts = []int{0, m.Slow}
	}
	if m.Flaw == ClockSteps {
		leaders = []int{m.Fast, 2 * m.Fast}
	}
	advance := func(runs bool, age *int8, by int) {
		if runs {
			*age = min(*age+int8(by), m.wait())
		}
	}
	for _, host := range hosts {
		for _, leader := range leaders {
			for _, witness := range rates {
				next := s
				next.lease, next.request = max(0, s.lease-int8(host)), max(0, s.request-int8(host))
				advance(true, &next.sinceGrant, leader)
				advance(s.committed, &next.sinceCommit, leader)
				advance(s.heard, &next.sinceVouch, leader)
				advance(!s.acked, &next.age, witness)
				visit(Step{"the host's clock advances by %[1]d, and the leader's by %[2]d", host, leader}, next)
			}
		}
	}
}
