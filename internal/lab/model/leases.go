package model

const (
	maxVersions  = 10
	maxSessions  = 4
	maxWitnesses = 6
	maxTokens    = 4 // the first boot, the clone, two reboots
)

// Leases models one host's leases: joins, grants, fences, witnesses and changes of panel, with restarts, reboots,
// shutdowns, a clone and changes of leader. It asks whether a leader can stop waiting for a lease that still runs.
//
// Any such failure involves one request and one leader, so the search picks those two and leaves the rest out.
// The request is armed at any moment, and its lease never ends. Other requests could only make noted times later.
// A time is then one bit, "since the request was armed": a wait from such a time outlasts the lease, as Clocks shows,
// and a wait from an earlier one is taken to be over at once. The leader is elected and deposed at any moment, and
// others grant before and after it. It is as hasty as it may be: it hears every acknowledgement at once, even when
// deposed, acts without the log, and takes every version for a revocation.
//
// No message is ever used up, which covers loss, delay, duplicates, replays and a witness that relays.
type Leases struct {
	// Panels are named in this order, each a set of witnesses. The first is in force at the start.
	Panels []Mask
	// Sessions counts the host's, the first included.
	Sessions int
	// Changes are versions that neither join, fence nor name a panel.
	Changes int
	// Reboots of the host; its agent may restart without limit.
	Reboots int
	// Returns is how often the host gives its lease back. Another agent may then start on the same filter.
	Returns int
	// Clone starts a second machine with the host's identity and an empty filter.
	Clone bool
	// WitnessFaults is how often witnesses restart, with or without their times and rosters, are revoked, shut down, or are switched and declared off.
	WitnessFaults int
	// Failover lets the leader take office late and be deposed. Otherwise it leads throughout.
	Failover bool
	// Lags lets every leader grant from a state that is behind the log, and waive a grant's version.
	Lags bool
	// Newcomers lets the leader excuse a session from barriers until it first grants it a lease. Otherwise every session counts as having had one.
	Newcomers bool
	Flaw      LeaseFlaw
}

// LeaseFlaw is a deliberate fault in the protocol.
type LeaseFlaw string

// Faults of the host.
const (
	OldGrantCounts     LeaseFlaw = "a grant for an earlier request counts"
	OldVouchCounts     LeaseFlaw = "a vouch for an earlier request counts"
	GrantWithoutUpdate LeaseFlaw = "a grant is used before the filter holds its version"
	HeadGoesBack       LeaseFlaw = "a replayed update takes the head back"
	AckBeforeApply     LeaseFlaw = "an agent acknowledges before the filter holds the update"
	AckBeforeMemo      LeaseFlaw = "an agent acknowledges before the filter holds the new panel"
	PanelWithoutFence  LeaseFlaw = "an update names a new panel but not an earlier fence"
	JoinWithoutCompare LeaseFlaw = "a join need not follow the latest session"
	LeftPanelCounts    LeaseFlaw = "a host uses the vouches of a panel that it has left"
	ReturnBeforeClose  LeaseFlaw = "a host gives its lease back while its filter is open"
	AnswerAfterReturn  LeaseFlaw = "a host uses an answer that comes after it has given its lease back"
	ReturnedResumes    LeaseFlaw = "an agent takes up a session that was given back"
	FirstLeaseWaived   LeaseFlaw = "a host takes a session's first lease from a waived grant"
	FirstLeaseVouched  LeaseFlaw = "a host takes a session's first lease from the witnesses"
)

// Faults of replicas and leaders.
const (
	GrantWithoutRead    LeaseFlaw = "a replica grants from its own copy"
	NoteAfterRead       LeaseFlaw = "the leader notes a grant after it has confirmed the read"
	NoteAtAnother       LeaseFlaw = "one leader notes a grant and the next confirms the read"
	ReadWithoutQuorum   LeaseFlaw = "a deposed leader confirms a read"
	ElectionNotNoted    LeaseFlaw = "a new leader takes no host as granted"
	CampaignNoted       LeaseFlaw = "a new leader counts from the start of its campaign"
	FencedIsGranted     LeaseFlaw = "a fenced session gets a grant"
	UnseenFence         LeaseFlaw = "a leader counts acknowledgements of a fence that it has not seen committed"
	ProposalAsCommit    LeaseFlaw = "a barrier counts from its proposal"
	BarrierFromCommit   LeaseFlaw = "a barrier counts from its commit, though the leader has yet to apply it"
	BarrierBeforeTerm   LeaseFlaw = "a new leader counts a barrier from when it applied that as a follower"
	WaiverNotNoted      LeaseFlaw = "a waived grant is noted like any other"
	GrantBeforeCatchUp  LeaseFlaw = "a new leader grants before it has applied what earlier ones logged"
	FenceSeenLate       LeaseFlaw = "a leader grants from an older state than that in which it has seen a fence"
	CommitCoversVouch   LeaseFlaw = "a barrier's commit also bounds the vouches"
	CommitLosesSession  LeaseFlaw = "a session is lost as soon as a barrier is clear of it"
	AnyTokenAcks        LeaseFlaw = "an acknowledgement stands for sessions of other tokens"
	JoinDropsOlder      LeaseFlaw = "a join ends older sessions without a wait"
	OneSeatShort        LeaseFlaw = "a fence waits for one seat too few"
	OldPanelForgotten   LeaseFlaw = "an old panel's vouches are forgotten once the host has acknowledged the new one"
	OldPanelSkipped     LeaseFlaw = "a fence waits only for the newest panel"
	OffNeverVouched     LeaseFlaw = "a seat that is declared off is taken never to have vouched"
	SeatStaysOff        LeaseFlaw = "a seat stays off after its host has joined again"
	ReturnEndsLatest    LeaseFlaw = "a return ends whichever session is the host's latest"
	OlderSessionExcused LeaseFlaw = "a leader excuses a session that joined under an earlier one"
	GrantedIsExcused    LeaseFlaw = "a session stays excused until it says that it has a lease"
	ExcuseOutlastsTerm  LeaseFlaw = "a deposed leader goes on excusing a session, and a later term logs the result"
	FirstGrantBehind    LeaseFlaw = "a first grant names an older version than its session is excused from"
)

// Faults of witnesses.
const (
	VouchNotReported  LeaseFlaw = "a witness acknowledges a fence without the time of its vouch"
	VouchAfterFence   LeaseFlaw = "a witness vouches for a session that it knows is fenced"
	VouchAfterRelay   LeaseFlaw = "a witness looks for a fence before it relays, and not again before it vouches"
	VouchAfterRestart LeaseFlaw = "a witness that restarted without its roster vouches before a replica has renewed it"
	VouchBeforeStore  LeaseFlaw = "a witness vouches before it has stored the time"
	LostTimesAreNever LeaseFlaw = "a witness that lost its times reports that it never vouched"
	LossNotStored     LeaseFlaw = "a witness keeps its times, but not that it once lost them"
	NewSessionErases  LeaseFlaw = "a vouch for a newer session erases the time of the older"
	RejoinedUnlisted  LeaseFlaw = "a witness reports no time for a host that has joined again"
	FencesLostAtStart LeaseFlaw = "a restarted witness resumes from its head, without the fences up to it"
	OldRosterStands   LeaseFlaw = "a witness acknowledges a fence that the roster which it has kept lacks"
	RosterKeptTooSoon LeaseFlaw = "a witness keeps a roster before a replica has renewed it"
	RosterOutlastsOff LeaseFlaw = "a witness that was switched off resumes from its roster"
	ResignedVouches   LeaseFlaw = "a witness resigns, and goes on vouching"
	ResignationStands LeaseFlaw = "a resignation is logged after its witness has joined again"
	LastWordTooSoon   LeaseFlaw = "a witness gives its last word before its panel is retired"
	LastWordOmitsLive LeaseFlaw = "a witness's last word leaves out the sessions that are not fenced"
	SkippedFenceAcked LeaseFlaw = "a witness acknowledges the fences that its updates left out"
	RejoinsWithSkips  LeaseFlaw = "a witness whose seat was off vouches again without the fences up to its join"
	CloneAcksForSeat  LeaseFlaw = "a witness's clone acknowledges for its seat"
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

// LeaseState is a state of Leases.
type LeaseState struct {
	views      [maxVersions + 1]view // by version, from 1
	version    uint8
	tokens     [maxSessions + 1]uint8 // by session
	superseded Mask                   // tokens
	cloned     bool
	off        Mask                 // seats
	joins      [maxTokens + 1]uint8 // by token: the session that a join on its way to the log follows, or 0
	returned   Mask                 // the sessions whose return is on its way to the log
	unleased   Mask                 // the sessions that have had no lease

	machines  [2]machine
	request   request
	witnesses [maxWitnesses]witness
	leader    leaderState

	changes, reboots, faults uint8
	lags                     bool
}

// Start has the host in its first session.
func (m Leases) Start() (s LeaseState) {
	s.version, s.views[1], s.tokens[1], s.leader.acked[1] = 1, view{latest: 1}, 1, 1
	s.machines[0] = machine{token: 1, head: 1, session: 1}
	s.lags = m.Lags
	if m.Clone {
		s.machines[1].token = 2
	}
	if !m.Failover {
		s.leader.role = leading
	}
	return s
}

// Broken checks that a host that passes packets is waited for, and holds all that is confirmed.
func (m Leases) Broken(s LeaseState) string {
	switch r := s.request; {
	case r.used && s.leader.lost.has(int(r.session)):
		return "a host holds the lease of a session that is called lost"
	case r.used && s.machines[r.machine].head < s.leader.cleared:
		return "a host holds a lease but lacks a confirmed revocation"
	case s.cloned && !m.Clone:
		return "a host that only rebooted was refused as a clone"
	}
	return ""
}

// Next gives the log, the leaders, each machine and each witness its turn.
func (m Leases) Next(s LeaseState, visit func(Step, LeaseState)) {
	settled := func(step Step, next LeaseState) {
		m.conclude(&next)
		m.forget(&next)
		visit(step, next)
	}
	m.logSteps(s, settled)
	m.electionSteps(s, settled)
	m.grantSteps(s, settled)
	m.firstLeaseSteps(s, settled)
	m.requestSteps(s, settled)
	for i, h := range s.machines {
		if h.token != 0 {
			m.machineSteps(s, i, settled)
		}
	}
	var seats Mask
	for _, panel := range m.Panels {
		seats |= panel
	}
	for w := range maxWitnesses {
		if seats.has(w) {
			m.vouchSteps(s, w, settled)
			m.witnessSteps(s, w, settled)
		}
	}
}

// forget clears what can no longer matter, so that states that differ only there are one.
func (m Leases) forget(s *LeaseState) {
	for token, after := range s.joins {
		if after != s.now().latest && m.Flaw != JoinWithoutCompare {
			s.joins[token] = 0
		}
	}
	if int(s.faults) == m.WitnessFaults {
		for w := range s.witnesses {
			s.witnesses[w].kept = 0
		}
	}
	if r := &s.request; r.used {
		r.read, r.granted, r.panels, r.relayed, r.vouched = 0, 0, 0, 0, 0
	}
}

func (s *LeaseState) now() view { return s.views[s.version] }

func (s *LeaseState) append(v view) {
	s.version++
	s.views[s.version] = v
	if s.lags && s.leader.role != deposed {
		s.leader.behind++
	}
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
		if after != 0 {
			next := s
			m.admit(&next, uint8(token))
			visit(Step{"the join of token %[1]d is logged", token, 0}, next)
		}
	}
	for session := uint8(1); session <= now.latest; session++ { // so does a return
		if s.returned.has(int(session)) {
			next := s
			m.takeBack(&next, session)
			visit(Step{"the return of session %[1]d is logged", int(session), 0}, next)
		}
	}
	if int(s.changes) < m.Changes {
		next := s
		next.changes++
		next.append(now)
		visit(Step{"a change is committed as version %[1]d", int(next.version), 0}, next)
	}
	if !now.fenced {
		next := s
		next.append(view{now.latest, true, now.panel})
		visit(Step{"session %[1]d is fenced at version %[2]d", int(now.latest), int(next.version)}, next)
	}
	if panel := now.panel + 1; int(panel) < len(m.Panels) && s.off&m.Panels[panel] == 0 { // only live hosts are given seats
		s.append(view{now.latest, now.fenced, panel})
		visit(Step{"panel %[1]d is named at version %[2]d", int(panel), int(s.version)}, s)
	}
}

// admit starts a session, which fences the older ones.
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
		s.leader.lost |= Of(int(now.latest))
	}
	s.tokens[now.latest+1] = token
	if m.Newcomers {
		s.unleased |= Of(int(now.latest + 1))
		if s.leader.role == leading || m.Flaw == OlderSessionExcused {
			s.leader.newcomers |= Of(int(now.latest + 1))
		}
	}
	s.append(view{now.latest + 1, false, now.panel})
}

// takeBack fences a session, and calls it lost with no wait.
func (m Leases) takeBack(s *LeaseState, session uint8) {
	now := s.now()
	if m.Flaw == ReturnEndsLatest {
		session = now.latest
	}
	if session > now.fences() {
		s.append(view{now.latest, true, now.panel})
	}
	s.leader.lost |= Of(int(session))
}
