package model

import "slices"

const (
	maxFloorVersions = 12
	maxHostSessions  = 3
)

// The two flows of Floors.
const here, elsewhere = 0, 1

// Floors models one tenant's window on one host. A change opens or shuts a flow that this host judges, or one that is
// judged elsewhere, or both, and its barriers wait only for the hosts whose flow it alters. Floors are sent before
// they are logged, and changes are confirmed from acknowledgements, with no last commit.
//
// Other hosts acknowledge at once. The leader concludes all that it may at once, and need never log it, which is also
// what a failover does. A floor that it could once send can arrive at any later time. Of leases there is only what
// Leases shows: a session that is waited out for a version has no lease without that version.
type Floors struct {
	Changes int
	// Joins are each with or without a reboot.
	Joins int
	// Allowed are the flows that are allowed at the start.
	Allowed Mask
	Flaw    FloorFlaw
}

// FloorFlaw is a deliberate fault in barriers or confirmations.
type FloorFlaw string

// The deliberate faults.
const (
	FloorOutOfOrder     FloorFlaw = "a revocation is confirmed before an earlier one has cleared"
	OnlyGainersWoken    FloorFlaw = "a change that grants and revokes waits only for the hosts that gain"
	FloorWithoutUpdate  FloorFlaw = "a host takes a floor above its head"
	FloorGoesBack       FloorFlaw = "a later update takes back a floor that was sent early"
	HeadProvesFloor     FloorFlaw = "an acknowledged head stands for a floor that was sent early"
	ConfirmBeforeCommit FloorFlaw = "a grant is confirmed before its floor is committed"
	JoinAfterGrantFree  FloorFlaw = "a grant does not wait for a session that joined between it and its floor's commit"
	FloorWaitFromGrant  FloorFlaw = "a floor's barrier counts from the grant's commit"
	AcksOutlastReboot   FloorFlaw = "a floor that one token acknowledged stands for the next"
)

// entry is the tenant at one version.
type entry struct {
	allows Mask  // flows
	floor  uint8 // as logged
}

type session struct {
	joined      uint8 // 0 if there is none
	head, floor uint8 // as its token has acknowledged
	waited      uint8 // the newest version for which it has been waited out
}

type floorHost struct {
	head, floor uint8
	leases      Mask // sessions
	sessions    [maxHostSessions]session
	// The sessions from first to latest have the present token. After a reboot, first is beyond latest.
	first, latest uint8
}

// FloorState is a state of Floors.
type FloorState struct {
	log     [maxFloorVersions + 1]entry // by version, from 1
	version uint8
	host    floorHost
	// cleared is the highest floor that a leader may send or log.
	cleared   uint8
	confirmed [maxFloorVersions + 1]bool
	changes   uint8
}

// Start has the host leased.
func (m Floors) Start() (s FloorState) {
	s.version, s.cleared, s.log[1] = 1, 1, entry{m.Allowed, 1}
	s.host = floorHost{head: 1, floor: 1, leases: Of(0), sessions: [maxHostSessions]session{{1, 1, 1, 0}}}
	return s
}

// gains and losses are the flows that a version opens and shuts.
func (s *FloorState) gains(v uint8) Mask  { return s.log[v].allows &^ s.log[v-1].allows }
func (s *FloorState) losses(v uint8) Mask { return s.log[v-1].allows &^ s.log[v].allows }

// allowed are the flows that every version from one to another allows.
func (s *FloorState) allowed(from, to uint8) Mask {
	flows := s.log[to].allows
	for v := from; v < to; v++ {
		flows &= s.log[v].allows
	}
	return flows
}

// Broken checks One firewall and No needless drop. Confirmations are kept for ever, so none can be taken back unseen.
func (Floors) Broken(s FloorState) string {
	inForce, settled := s.cleared, s.version
	for v := s.version; v > 1; v-- {
		if s.confirmed[v] {
			inForce = max(inForce, v)
		} else if s.gains(v)|s.losses(v) != 0 {
			settled = v - 1
		}
	}
	switch passes := s.allowed(s.host.floor, s.host.head).has(here); {
	case s.host.leases == 0:
	case passes && !s.log[inForce].allows.has(here):
		return "a host passes a flow that the version in force denies"
	case !passes && s.allowed(settled, s.version).has(here):
		return "a host drops a flow that is confirmed as allowed"
	}
	return ""
}

// Next gives the log and the host their turns.
func (m Floors) Next(s FloorState, visit func(Step, FloorState)) {
	settled := func(step Step, next FloorState) {
		m.conclude(&next)
		visit(step, next)
	}
	now := s.log[s.version]
	for flips := Mask(1); flips <= Of(here, elsewhere) && int(s.changes) < m.Changes; flips++ {
		next := s
		next.changes++
		next.append(now.allows^flips, now.floor)
		allowed := [...]string{"neither flow", "the flow here", "the flow elsewhere", "both flows"}[now.allows^flips]
		settled(Step{"version %[1]d allows " + allowed, int(next.version), 0}, next)
	}
	for floor := now.floor + 1; floor <= s.cleared; floor++ {
		if s.losses(floor) != 0 {
			next := s
			next.append(now.allows, floor)
			settled(Step{"version %[1]d logs floor %[2]d", int(next.version), int(next.log[next.version].floor)}, next)
		}
	}
	m.hostSteps(s, settled)
	if h := s.host; int(h.latest) < m.Joins {
		next := s
		next.host.head, next.host.floor, next.host.leases, next.host.first = 0, 0, 0, h.latest+1
		settled(Step{"the host reboots", 0, 0}, next)

		s.append(now.allows, now.floor)
		joined := session{joined: s.version, head: h.head, floor: h.floor}
		if m.Flaw == AcksOutlastReboot {
			joined.floor = h.sessions[h.latest].floor
		}
		s.host.latest++
		s.host.sessions[h.latest+1] = joined
		settled(Step{"the host joins at version %[1]d", int(s.version), 0}, s)
	}
}

// append logs a version, whose floor also passes all that follows it up to the next revocation.
func (s *FloorState) append(allows Mask, floor uint8) {
	s.version++
	s.log[s.version].allows = allows
	for floor < s.version && s.losses(floor+1) == 0 {
		floor++
	}
	s.log[s.version].floor = floor
}

func (m Floors) hostSteps(s FloorState, visit func(Step, FloorState)) {
	h := s.host
	for version := max(1, h.head); version <= s.version; version++ {
		highest := min(s.cleared, version)
		if m.Flaw == FloorWithoutUpdate {
			highest = s.cleared
		}
		for floor := s.log[version].floor; floor <= highest; floor++ {
			next := s
			m.update(&next.host, version, floor)
			visit(Step{"the host applies version %[1]d with floor %[2]d", int(version), int(floor)}, next)
		}
	}
	if h.first <= h.latest { // a replica that grants may know only the logged floor
		next := s
		m.update(&next.host, s.version, s.log[s.version].floor)
		next.host.leases |= Of(int(h.latest))
		visit(Step{"the host is granted a lease at version %[1]d", int(s.version), 0}, next)
	}
	for n := range h.latest + 1 {
		if h.sessions[n].head < s.version {
			next := s
			next.host.sessions[n].waited = s.version
			next.host.leases &^= Of(int(n))
			visit(Step{"session %[1]d is waited out", int(n) + 1, 0}, next)
		}
	}
}

func (m Floors) update(h *floorHost, version, floor uint8) {
	if m.Flaw != FloorGoesBack {
		floor = max(floor, h.floor)
	}
	h.head, h.floor = version, floor
	for n := h.first; n <= h.latest; n++ {
		h.sessions[n].head, h.sessions[n].floor = version, max(h.sessions[n].floor, floor)
	}
}

// every reports whether each session passes the test, or the host need not be waited for.
func (s *FloorState) every(altered Mask, test func(session) bool) bool {
	fails := func(n session) bool { return !test(n) }
	return !altered.has(here) || !slices.ContainsFunc(s.host.sessions[:s.host.latest+1], fails)
}

// conclude clears revocations in order, and confirms what it may.
func (m Floors) conclude(s *FloorState) {
	for v := uint8(2); v <= s.version; v++ {
		altered := s.gains(v) | s.losses(v)
		if m.Flaw == OnlyGainersWoken && s.gains(v) != 0 {
			altered = s.gains(v)
		}
		denied := s.losses(v) == 0 || s.every(altered, func(n session) bool { return max(n.joined, n.head, n.waited) >= v })
		if denied && s.cleared == v-1 {
			s.cleared = v
		}
		switch {
		case s.confirmed[v] || altered == 0:
		case s.gains(v) == 0:
			s.confirmed[v] = v <= s.cleared || denied && m.Flaw == FloorOutOfOrder
		case v <= s.cleared:
			s.confirmed[v] = m.opened(s, v, altered)
		}
	}
}

// opened reports whether a grant is open for good: its floor is committed, and every session from before that has it.
func (m Floors) opened(s *FloorState, grant uint8, altered Mask) bool {
	commit := grant
	for commit <= s.version && s.log[commit].floor < grant {
		commit++
	}
	if commit > s.version && m.Flaw != ConfirmBeforeCommit {
		return false
	}
	return s.every(altered, func(n session) bool {
		return n.floor >= grant || n.joined >= commit || n.waited >= commit ||
			m.Flaw == HeadProvesFloor && n.head >= grant ||
			m.Flaw == JoinAfterGrantFree && n.joined >= grant ||
			m.Flaw == FloorWaitFromGrant && n.waited >= grant
	})
}
