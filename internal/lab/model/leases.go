package model

const (
	maxVersions  = 10
	maxSessions  = 4
	maxWitnesses = 6
	maxTokens    = 4 // the first boot, the clone, two reboots
)

// Leases models one host's leases: joins, renewals, fences, witnesses and changes of panel, with restarts,
// reboots and a clone. It follows packages rollout, replica, agent and witness.
//
// There is no clock. A lease runs for ever, except that the end of a fence's wait ends every lease that was armed
// before the wait began; that is what the drift margin is for. The leader is as hasty as it may be: it hears each
// acknowledgement, starts each wait and moves the floor at once, and takes every version for a revocation. A slower
// or a new leader only does the same later. Likewise whoever may grant or vouch does so at once, and the answer
// takes any time. Witnesses' own leases are left out, so no barrier waits for them.
type Leases struct {
	// Panels are named in this order, each a set of witnesses. The first is in force at the start.
	Panels []Mask
	// Sessions counts the host's, the first included.
	Sessions int
	// Reboots of the host; its agent may restart without limit.
	Reboots int
	// Clone starts a second machine with the host's identity and an empty filter.
	Clone bool
	// WitnessFaults is how often witnesses restart, reboot, or are switched and declared off.
	WitnessFaults int
	Flaw          LeaseFlaw
}

// LeaseFlaw is a deliberate fault in the protocol.
type LeaseFlaw string

// The deliberate faults.
const (
	LeaseFromReceipt    LeaseFlaw = "a lease counts from its receipt"
	LeaseWithoutRead    LeaseFlaw = "a replica renews from its own copy"
	AckBeforeApply      LeaseFlaw = "an agent acknowledges before the filter holds the update"
	AckBeforeMemo       LeaseFlaw = "an agent acknowledges before the filter holds the new panel"
	AnyTokenAcks        LeaseFlaw = "an acknowledgement stands for sessions of other tokens"
	JoinDropsOlder      LeaseFlaw = "a join ends older sessions without a wait"
	JoinWithoutCompare  LeaseFlaw = "a join need not follow the latest session"
	FenceSkipsWitnesses LeaseFlaw = "a fence does not wait for the witnesses"
	FenceOneSeatShort   LeaseFlaw = "a fence waits for one seat too few"
	FenceSkipsOldPanel  LeaseFlaw = "a fence does not wait for the previous panel"
	PanelChangesOverlap LeaseFlaw = "a change of panel does not wait for the one before"
	PanelWithoutFence   LeaseFlaw = "an update names a new panel but not an earlier fence"
	MixedVouches        LeaseFlaw = "vouches for an older request count"
	VouchAfterRestart   LeaseFlaw = "a restarted witness vouches before it has had a lease"
	SeatStaysOff        LeaseFlaw = "a seat stays off after its host has joined again"
	CloneAcksForSeat    LeaseFlaw = "a witness's clone acknowledges for its seat"
)

// view is the ledger at one version, as far as a host hears of it. Sessions are numbered from 1.
type view struct {
	latest uint8
	fenced bool // the latest session; all older ones are
	panel  uint8
}

// fences is how many sessions are fenced.
func (v view) fences() uint8 {
	if v.fenced {
		return v.latest
	}
	return v.latest - 1
}

// ticket is a lease that was armed in the filter.
type ticket struct {
	running  bool
	outlives Mask // the sessions whose waits had begun when it was armed
}

type machine struct {
	token, head uint8
	lease       ticket
	// The memo, which outlasts the agent.
	session, panel uint8
	leased         bool

	renewal   ticket
	grantedAt uint8 // version
	poll      ticket
	vouched   Mask
}

type witness struct {
	knows, acked uint8 // numbers of fences
	informed     bool
}

// LeaseState is a state of Leases.
type LeaseState struct {
	views          [maxVersions + 1]view // by version, from 1
	version, floor uint8
	tokens         [maxSessions + 1]uint8 // by session
	waiting, lost  Mask                   // sessions
	superseded     Mask                   // tokens
	cloned         bool
	acked          [maxTokens + 1]uint8 // by token
	off            Mask                 // seats

	machines        [2]machine
	joins           [maxTokens + 1]uint8 // by token: the session that a join on its way to the log follows, or 0
	witnesses       [maxWitnesses]witness
	reboots, faults uint8
}

// Start has the host leased in its first session.
func (m Leases) Start() (s LeaseState) {
	s.version, s.floor, s.views[1], s.tokens[1], s.acked[1] = 1, 1, view{latest: 1}, 1, 1
	s.machines[0] = machine{token: 1, head: 1, lease: ticket{running: true}, session: 1, leased: true}
	if m.Clone {
		s.machines[1].token = 2
	}
	for w := range s.witnesses {
		s.witnesses[w].informed = true
	}
	return s
}

// Broken checks that whoever passes packets is waited for and holds all that is confirmed.
func (m Leases) Broken(s LeaseState) string {
	for _, h := range s.machines {
		awaited := false
		for session := 1; session <= int(s.now().latest); session++ {
			awaited = awaited || s.tokens[session] == h.token && !s.lost.has(session)
		}
		switch {
		case h.lease.running && !awaited:
			return "a host holds a lease that the log has written off"
		case h.lease.running && h.head < s.floor:
			return "a host holds a lease but lacks a confirmed revocation"
		}
	}
	if s.cloned && !m.Clone {
		return "a host that only rebooted was refused as a clone"
	}
	return ""
}

// Next gives the log, each machine and each witness its turn.
func (m Leases) Next(s LeaseState, visit func(Step, LeaseState)) {
	settled := func(step Step, next LeaseState) {
		m.hasten(&next)
		visit(step, next)
	}
	m.logSteps(s, settled)
	for i, h := range s.machines {
		if h.token != 0 {
			m.streamSteps(s, i, settled)
			m.leaseSteps(s, i, settled)
		}
	}
	var seats Mask
	for _, panel := range m.Panels {
		seats |= panel
	}
	for w := range maxWitnesses {
		if seats.has(w) {
			m.witnessSteps(s, w, settled)
		}
	}
}

func (s *LeaseState) now() view { return s.views[s.version] }

func (s *LeaseState) append(v view) {
	s.version++
	s.views[s.version] = v
}

// first returns the first version that passes the test, which the present one must.
func (s *LeaseState) first(test func(view) bool) (version uint8) {
	for version = 1; !test(s.views[version]); version++ {
	}
	return version
}

func (s *LeaseState) namedAt(panel uint8) uint8 {
	return s.first(func(v view) bool { return v.panel == panel })
}

func (m Leases) logSteps(s LeaseState, visit func(Step, LeaseState)) {
	now := s.now()
	for token, after := range s.joins { // a join stays on its way, since it may be doubled
		if after == now.latest || after != 0 && m.Flaw == JoinWithoutCompare {
			next := s
			m.admit(&next, uint8(token))
			visit(Step{"the join of token %[1]d is logged", token, 0}, next)
		}
	}
	if !now.fenced {
		next := s
		next.append(view{now.latest, true, now.panel})
		visit(Step{"session %[1]d is fenced", int(now.latest), 0}, next)
	}
	if int(now.panel)+1 < len(m.Panels) && (s.floor >= s.namedAt(now.panel) || m.Flaw == PanelChangesOverlap) {
		next := s
		next.append(view{now.latest, now.fenced, now.panel + 1})
		if s.off&m.Panels[now.panel+1] == 0 { // only live hosts are given seats
			visit(Step{"panel %[1]d is named", int(now.panel) + 1, 0}, next)
		}
	}
	for session := 1; session <= int(now.latest); session++ {
		if !s.waiting.has(session) || s.lost.has(session) {
			continue
		}
		next := s
		next.lost |= Of(session)
		for i := range next.machines {
			h := &next.machines[i]
			for _, t := range []*ticket{&h.lease, &h.renewal, &h.poll} {
				if !t.outlives.has(session) && (t == &h.lease || m.Flaw != LeaseFromReceipt) {
					*t = ticket{}
				}
			}
		}
		visit(Step{"the wait ends, and session %[1]d is logged as lost", session, 0}, next)
	}
}

// admit follows Ledger.join.
func (m Leases) admit(s *LeaseState, token uint8) {
	now := s.now()
	if s.superseded.has(int(token)) {
		s.cloned = true
		return
	}
	if int(now.latest) == m.Sessions {
		return
	}
	if last := s.tokens[now.latest]; last != token {
		s.superseded |= Of(int(last))
	}
	if m.Flaw == JoinDropsOlder {
		s.lost |= Of(int(now.latest))
	}
	s.tokens[now.latest+1] = token
	s.append(view{now.latest + 1, false, now.panel})
}

// hasten does all that the leader may do without waiting. It follows Tracker.Tick and Coordinator.cleared.
func (m Leases) hasten(s *LeaseState) {
	cleared := s.version
	for session := uint8(1); session <= s.now().latest; session++ {
		acked := s.acked[s.tokens[session]]
		if m.Flaw == AnyTokenAcks {
			acked = max(s.acked[1], s.acked[2])
		}
		if !s.lost.has(int(session)) {
			cleared = min(cleared, max(acked, s.first(func(v view) bool { return v.latest == session })))
		}
	}
	s.floor = max(s.floor, cleared)
	for session := uint8(1); session <= s.now().fences(); session++ {
		if m.witnessesKnow(s, session) {
			s.waiting |= Of(int(session))
		}
	}
	for token, after := range s.joins {
		if after != s.now().latest && m.Flaw != JoinWithoutCompare {
			s.joins[token] = 0 // it can never succeed
		}
	}
	for i := range s.machines {
		m.answer(s, &s.machines[i])
	}
}

func (m Leases) witnessesKnow(s *LeaseState, session uint8) bool {
	fence := s.first(func(v view) bool { return v.fences() >= session })
	knows := func(panel uint8) bool {
		seats, willing := m.Panels[panel], 0
		for w, seat := range s.witnesses {
			if seats.has(w) && !s.off.has(w) && seat.acked < session {
				willing++
			}
		}
		if m.Flaw == FenceOneSeatShort {
			willing--
		}
		return s.namedAt(panel) > fence || willing < majority(seats.size())
	}
	panel := s.now().panel
	changing := s.floor < s.namedAt(panel) && m.Flaw != FenceSkipsOldPanel
	return m.Flaw == FenceSkipsWitnesses || knows(panel) && (!changing || knows(panel-1))
}
