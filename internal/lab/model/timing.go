package model

// Waits, Health and Patience model the times of leases and fences, in ticks of half a second and with no drift.
const (
	leaseTicks   = 10
	renewTicks   = 2
	fenceTicks   = 8  // without a grant, or holding a barrier
	boundTicks   = 11 // the longest that a host may hold a barrier
	restartTicks = 4  // the longest restart of a healthy host's agent
)

// TimingFlaw is a deliberate fault in when things are done.
type TimingFlaw string

// Faults that Waits must catch.
const (
	WaitFromFence    TimingFlaw = "the wait starts at the fence"
	WaitFromGrant    TimingFlaw = "a barrier waits out grants that came after its commit"
	FenceOnlyQuiet   TimingFlaw = "a host that renews is never fenced"
	NoRelay          TimingFlaw = "a witness vouches before another has relayed"
	WaiverForOverdue TimingFlaw = "the leader waives the version for a host that holds a barrier"
	SilentRefusal    TimingFlaw = "a replica does not answer a fenced session's relayed request"
)

// Faults that Health must catch.
const (
	HastyFence   TimingFlaw = "a host is fenced after two seconds"
	FenceUnheard TimingFlaw = "the leader fences as soon as it hears the witnesses again"
	NoVouches    TimingFlaw = "a host does not ask the witnesses"
)

// Waits models how long a faulty host holds a barrier under one leader. The host asks whom it likes, when it likes,
// and never acknowledges. A fence takes up to a tick to reach the witnesses.
type Waits struct{ Flaw TimingFlaw }

// WaitState is a state of Waits.
type WaitState struct {
	committed, fenced, acked            bool
	sinceGrant, sinceVouch, sinceCommit uint8
	// held counts from the commit, or from the last vouch that had to be given.
	held uint8
}

// Start has the host just granted.
func (Waits) Start() WaitState { return WaitState{sinceVouch: leaseTicks} }

// Broken checks the bound.
func (Waits) Broken(s WaitState) string {
	if s.held > boundTicks {
		return "a host holds a barrier for over 5.5 s"
	}
	return ""
}

// Next has no steps once the barrier is clear.
func (m Waits) Next(s WaitState, visit func(Step, WaitState)) {
	since := max(s.sinceGrant, s.sinceCommit)
	if m.Flaw == WaitFromGrant {
		since = s.sinceGrant
	}
	if s.acked && min(since, s.sinceVouch) >= leaseTicks {
		return
	}
	when := func(possible bool, step string, change func(*WaitState)) { try(s, visit, possible, step, change) }
	when(true, "a barrier is committed", func(s *WaitState) { s.committed = true })
	when(!s.fenced, "the host is granted, directly or through a witness", func(s *WaitState) { s.sinceGrant = 0 })
	when(!s.fenced && (!s.committed || m.Flaw == WaiverForOverdue), "the leader waives a version, which counts as a vouch", func(s *WaitState) { s.sinceGrant, s.sinceVouch = 0, 0 })
	when(!s.acked, "relays are lost, and the witnesses vouch", func(s *WaitState) { s.sinceVouch, s.held = 0, 0 })
	when(!s.acked && (m.Flaw == NoRelay || m.Flaw == SilentRefusal && s.fenced), "the witnesses vouch", func(s *WaitState) { s.sinceVouch = 0 })
	when(true, "half a second passes", func(s *WaitState) {
		s.acked, s.sinceGrant, s.sinceVouch = s.fenced, min(s.sinceGrant+1, leaseTicks), min(s.sinceVouch+1, leaseTicks)
		if s.committed {
			s.sinceCommit, s.held = min(s.sinceCommit+1, leaseTicks), s.held+1
		}
		if !s.fenced && (s.sinceGrant >= fenceTicks || s.sinceCommit >= fenceTicks && m.Flaw != FenceOnlyQuiet) {
			s.fenced = true
			if m.Flaw == WaitFromFence {
				s.sinceVouch = 0
			}
		}
	})
}

// Health models a healthy host, whose agent restarts for up to 2 s at a time, while the controllers fail or are cut off
// from all hosts, at any instant and for any time. The witnesses stay up. The host acknowledges whenever it is granted.
type Health struct{ Flaw TimingFlaw }

// HealthState is a state of Health.
type HealthState struct {
	sinceAnswer uint8 // the age of the host's lease
	down        uint8 // ticks until its agent is back
	restarted   bool  // since its last answer

	outage, fenced    bool
	sinceGrant, heard uint8 // heard is how long the leader has heard the witnesses
}

// Start has the host just granted.
func (Health) Start() HealthState { return HealthState{heard: fenceTicks} }

// Broken checks that the lease runs.
func (Health) Broken(s HealthState) string {
	if s.sinceAnswer >= leaseTicks {
		return "a healthy host has lost its lease"
	}
	return ""
}

// Next lets a fault begin or end between a fence and the host's next request.
func (m Health) Next(s HealthState, visit func(Step, HealthState)) {
	when := func(possible bool, step string, change func(*HealthState)) { try(s, visit, possible, step, change) }
	when(!s.outage, "an outage begins", func(s *HealthState) { s.outage, s.heard = true, 0 })
	when(s.outage, "the outage ends", func(s *HealthState) { s.outage = false })
	when(!s.outage, "a new leader is elected", func(s *HealthState) { s.sinceGrant, s.heard = 0, 0 })
	when(!s.restarted, "the agent stops", func(s *HealthState) { s.restarted, s.down = true, restartTicks })
	when(s.down > 0, "the agent is back early", func(s *HealthState) { s.down = 0 })

	patience := uint8(fenceTicks)
	if m.Flaw == HastyFence {
		patience /= 2
	}
	trusted := s.heard >= fenceTicks || m.Flaw == FenceUnheard
	when(!s.outage && trusted && s.sinceGrant >= patience, "the host is fenced, and the witnesses hear", func(s *HealthState) { s.fenced = true })

	when(true, "the host asks if it is time, and half a second passes", func(s *HealthState) {
		switch {
		case s.down > 0:
			s.down--
		case s.sinceAnswer < renewTicks:
		case !s.outage: // it joins again if it must
			s.sinceAnswer, s.restarted, s.sinceGrant, s.fenced = 0, false, 0, false
		case !s.fenced && m.Flaw != NoVouches:
			s.sinceAnswer, s.restarted = 0, false
		}
		s.sinceAnswer, s.sinceGrant = s.sinceAnswer+1, min(s.sinceGrant+1, fenceTicks)
		if !s.outage {
			s.heard = min(s.heard+1, fenceTicks)
		}
	})
}
