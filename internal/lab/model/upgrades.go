package model

// Upgrades models the hold that follows an upgrade of the controllers. They cannot hear the hosts of the old release,
// whose witnesses go on vouching for each other and for a host that is never upgraded. It asks whether the hold can end
// while a lease of the old release runs. The end of the wait ends every lease that was armed before the wait began.
type Upgrades struct {
	// Panels are those that a host of the old release may know, the newest last.
	Panels []Mask
	Flaw   UpgradeFlaw
}

// UpgradeFlaw is a deliberate fault in the hold.
type UpgradeFlaw string

// The deliberate faults.
const (
	HoldEndsWithoutWait UpgradeFlaw = "the hold ends as soon as enough witnesses have rejoined"
	HoldOneSeatShort    UpgradeFlaw = "the hold waits for one witness too few"
	HoldSkipsOldPanel   UpgradeFlaw = "the hold waits only for the newest panel"
	HoldCountsAnyJoin   UpgradeFlaw = "a join from another address stands for a seat"
)

// UpgradeState is a state of Upgrades.
type UpgradeState struct {
	stopped Mask // seats at which no old agent runs
	left    Mask // seats that the log has as given up
	// leased says that the old host has a lease, and outlives that this was armed since the wait began.
	leased, outlives bool
	waiting, resumed bool
}

// Start is just after the controllers have logged the upgrade.
func (Upgrades) Start() UpgradeState { return UpgradeState{leased: true} }

// Broken checks that nothing is confirmed while the old host passes packets.
func (Upgrades) Broken(s UpgradeState) string {
	if s.resumed && s.leased {
		return "the hold has ended while a host of the old release has a lease"
	}
	return ""
}

// Next gives each witness, the old host and the leader their turn.
func (m Upgrades) Next(s UpgradeState, visit func(Step, UpgradeState)) {
	when := func(possible bool, step string, change func(*UpgradeState)) { try(s, visit, possible, step, change) }
	for w := range maxWitnesses {
		next := s
		next.stopped |= Of(w)
		visit(Step{"the old agent of witness %[1]d stops", w, 0}, next)
		if s.stopped.has(w) || m.Flaw == HoldCountsAnyJoin {
			next = s
			next.left |= Of(w)
			visit(Step{"witness %[1]d joins, or is declared off", w, 0}, next)
		}
	}
	vouched, blocked := false, true
	for i, seats := range m.Panels {
		needed := majority(seats.size())
		vouched = vouched || (seats&^s.stopped).size() >= needed
		if m.Flaw == HoldOneSeatShort {
			needed++
		}
		if m.Flaw != HoldSkipsOldPanel || i == len(m.Panels)-1 {
			blocked = blocked && (seats&^s.left).size() < needed
		}
	}
	when(vouched, "the old host is vouched for", func(s *UpgradeState) { s.leased, s.outlives = true, s.waiting })
	when(blocked, "the wait begins", func(s *UpgradeState) { s.waiting = true })
	when(s.waiting, "the wait ends", func(s *UpgradeState) {
		s.resumed, s.leased = true, s.leased && (s.outlives || m.Flaw == HoldEndsWithoutWait)
	})
}
