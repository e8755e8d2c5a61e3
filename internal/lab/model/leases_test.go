package model

import (
	"fmt"
	"testing"
)

// Each flaw is tried at a size at which the sound protocol is shown to hold.

func TestLeases(t *testing.T) {
	three := Of(0, 1, 2)
	for name, size := range map[string]struct {
		Leases
		flaws []LeaseFlaw
	}{
		"three seats": {Leases{Panels: []Mask{three}, Sessions: 2, Changes: 1}, []LeaseFlaw{
			OldGrantCounts, OldVouchCounts, GrantWithoutUpdate, HeadGoesBack, AckBeforeApply,
			GrantWithoutRead, NoteAfterRead, FencedIsGranted, ProposalAsCommit, CommitCoversVouch, CommitLosesSession,
			JoinDropsOlder, OneSeatShort, VouchNotReported, VouchAfterFence, VouchAfterRelay, NewSessionErases, RejoinedUnlisted,
		}},
		"failover": {Leases{Panels: []Mask{Of(0)}, Sessions: 2, Changes: 1, Failover: true}, []LeaseFlaw{
			NoteAtAnother, ReadWithoutQuorum, ElectionNotNoted, CampaignNoted, UnseenFence,
		}},
		"lagging leaders": {Leases{Panels: []Mask{Of(0)}, Sessions: 2, Changes: 1, Failover: true, Lags: true}, []LeaseFlaw{
			BarrierFromCommit, BarrierBeforeTerm, WaiverNotNoted, GrantBeforeCatchUp, FenceSeenLate,
		}},
		"newcomers": {Leases{Panels: []Mask{Of(0)}, Sessions: 2, Changes: 1, Failover: true, Lags: true, Newcomers: true}, []LeaseFlaw{
			FirstLeaseWaived, FirstLeaseVouched, OlderSessionExcused, GrantedIsExcused, ExcuseOutlastsTerm, FirstGrantBehind,
		}},
		"witness faults": {Leases{Panels: []Mask{Of(0, 1)}, Sessions: 1, Changes: 1, WitnessFaults: 2}, []LeaseFlaw{
			OffNeverVouched, SeatStaysOff, VouchAfterRestart, VouchBeforeStore, LostTimesAreNever, LossNotStored,
			FencesLostAtStart, CloneAcksForSeat, OldRosterStands, RosterKeptTooSoon, RosterOutlastsOff, ResignedVouches, ResignationStands,
			SkippedFenceAcked, RejoinsWithSkips,
		}},
		"panel changes": {Leases{Panels: []Mask{three, Of(1, 2, 3), Of(2, 3)}, Sessions: 1}, []LeaseFlaw{
			AckBeforeMemo, PanelWithoutFence, OldPanelForgotten, OldPanelSkipped, LeftPanelCounts, LastWordTooSoon, LastWordOmitsLive,
		}},
		"return": {Leases{Panels: []Mask{Of(0)}, Sessions: 3, Changes: 1, Returns: 2}, []LeaseFlaw{
			ReturnBeforeClose, AnswerAfterReturn, ReturnedResumes, ReturnEndsLatest,
		}},
		"clone":  {Leases{Panels: []Mask{Of(0)}, Sessions: 2, Clone: true}, []LeaseFlaw{AnyTokenAcks}},
		"reboot": {Leases{Panels: []Mask{Of(0)}, Sessions: 4, Reboots: 1}, []LeaseFlaw{JoinWithoutCompare}},
	} {
		holds(t, name, size.Leases)
		for _, size.Flaw = range size.flaws {
			fails(t, size.Flaw, size.Leases)
		}
	}
	holds(t, "large: three seats, failover", Leases{Panels: []Mask{three}, Sessions: 2, Changes: 1, Failover: true})
	holds(t, "large: three seats, witness faults", Leases{Panels: []Mask{three}, Sessions: 1, Changes: 1, WitnessFaults: 2})
	holds(t, "large: clone, panel change", Leases{Panels: []Mask{Of(0), Of(1)}, Sessions: 2, Clone: true})
	holds(t, "large: lagging leaders, panel change, witness fault", Leases{Panels: []Mask{Of(0, 1), Of(1, 2)}, Sessions: 1, WitnessFaults: 1, Failover: true, Lags: true})
	holds(t, "large: lagging leaders, clone, return", Leases{Panels: []Mask{Of(0)}, Sessions: 2, Returns: 1, Clone: true, Failover: true, Lags: true})
	holds(t, "large: newcomers, clone, return", Leases{Panels: []Mask{Of(0)}, Sessions: 2, Changes: 1, Returns: 1, Clone: true, Failover: true, Newcomers: true})
	holds(t, "large: five seats", Leases{Panels: []Mask{Of(0, 1, 2, 3, 4), Of(1, 2, 3, 4, 5)}, Sessions: 1})
	holds(t, "large: growing fleet", Leases{Panels: []Mask{0, Of(0), Of(0, 1)}, Sessions: 2, Reboots: 1, WitnessFaults: 1})
	holds(t, "large: panel change, witness fault, failover", Leases{Panels: []Mask{Of(0, 1), Of(1, 2)}, Sessions: 1, WitnessFaults: 1, Failover: true})
	holds(t, "large: return, clone, failover", Leases{Panels: []Mask{Of(0)}, Sessions: 3, Returns: 1, Clone: true, Failover: true})
	holds(t, "large: return, panel change, witness fault", Leases{Panels: []Mask{Of(0, 1), Of(1, 2)}, Sessions: 2, Returns: 1, WitnessFaults: 1})
	holds(t, "large: every fault", Leases{Panels: []Mask{Of(0)}, Sessions: 2, Reboots: 1, Clone: true, WitnessFaults: 1, Failover: true})
}

func TestClocks(t *testing.T) {
	m := Clocks{Slow: 1, Fast: 2, Lease: 4}
	holds(t, "one clock twice as fast", m)
	for _, m.Flaw = range []ClockFlaw{HalfMargin, NoMarginOnAge, AgeInTransit, SuspendUncounted, ClockSteps, LeaseFromReceipt} {
		fails(t, m.Flaw, m)
	}
	holds(t, "large: one clock half as fast again", Clocks{Slow: 2, Fast: 3, Lease: 12})
}

func TestTiming(t *testing.T) {
	holds(t, "bounded wait", Waits{})
	for _, flaw := range []TimingFlaw{WaitFromFence, WaitFromGrant, FenceOnlyQuiet, NoRelay, WaiverForOverdue, SilentRefusal} {
		fails(t, flaw, Waits{flaw})
	}
	holds(t, "a healthy host keeps its lease", Health{})
	for _, flaw := range []TimingFlaw{HastyFence, FenceUnheard, NoVouches} {
		fails(t, flaw, Health{flaw})
	}
	holds(t, "patience is for hosts that show life", Patience{})
	for _, flaw := range []TimingFlaw{PatienceForAll, RequestShowsLife, OneVouchShowsLife, WitnessesNotAsked, GrantShowsNoLife, LifeFromLastGrant, OldWordCounts} {
		fails(t, flaw, Patience{flaw})
	}
}

func TestFloors(t *testing.T) {
	m := Floors{Changes: 2, Joins: 1, Allowed: Of(elsewhere)}
	holds(t, "two changes and a join", m)
	for _, m.Flaw = range []FloorFlaw{
		FloorWithoutUpdate, FloorGoesBack, HeadProvesFloor,
		ConfirmBeforeCommit, JoinAfterGrantFree, FloorWaitFromGrant, AcksOutlastReboot,
	} {
		fails(t, m.Flaw, m)
	}
	m = Floors{Changes: 3, Allowed: Of(here)}
	holds(t, "three changes", m)
	for _, m.Flaw = range []FloorFlaw{FloorOutOfOrder, OnlyGainersWoken} {
		fails(t, m.Flaw, m)
	}
	for allowed := range Of(here, elsewhere) + 1 {
		holds(t, fmt.Sprint("large: three changes and a join from ", allowed), Floors{Changes: 3, Joins: 1, Allowed: allowed})
		holds(t, fmt.Sprint("large: two changes and two joins from ", allowed), Floors{Changes: 2, Joins: 2, Allowed: allowed})
		holds(t, fmt.Sprint("large: four changes from ", allowed), Floors{Changes: 4, Allowed: allowed})
	}
}

func TestEpochs(t *testing.T) {
	m := Epochs{Changes: 2}
	holds(t, "a restore", m)
	for _, m.Flaw = range []EpochFlaw{ResumeWithoutWait, WaitFromFirstJoin, OldUpdateApplies, OldAckCounts, VouchesForOldEpoch} {
		fails(t, m.Flaw, m)
	}
}
