package rollout

import (
	"iter"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestCopiesOfOldRequestsDoNotMakeAHostDark(t *testing.T) {
	l, now := NewLedger(), time.Unix(1e9, 0)
	l.Next()
	l.AddHost(1, "")
	l.Apply(&Command{Join: &Join{Host: 1, Token: 1, Lease: timing.Lease}})
	tracker := NewTracker(now, l.Freeze())
	hear := func(asked time.Duration, dark bool) {
		tracker.HearDark(now, 0, &wire.Request{ID: wire.RequestID{At: int64(asked)}, Session: l.Host(1).Latest, Dark: dark})
	}
	for asked := time.Second; asked < 10*time.Second; asked, now = asked+time.Second, now.Add(time.Second) {
		hear(time.Minute+asked, false)
		hear(asked, true)
	}
	if dark := tracker.Latest(0).Dark(now); dark != 0 {
		t.Errorf("it renews every second, and has been dark for %v", dark)
	}
}

func TestAHostWhoseJoinWasOnlyReplayedIsNotSaidToHaveNoLease(t *testing.T) {
	l, now := NewLedger(), time.Unix(1e9, 0)
	tracker := NewTracker(now, l.Freeze())
	l.Next()
	l.AddHost(1, "")
	l.Apply(&Command{Join: &Join{Host: 1, Token: 1, Lease: timing.Lease}})
	tracker.Applied(now, l.Freeze(), l.Events())
	if state := tracker.AppendHosts(nil, now.Add(timing.Renew), 0, 1)[0].State; state != HostQuiet {
		t.Errorf("it is %s", state)
	}
}

func TestARolloutsAgeOutlastsASnapshotButNotARestore(t *testing.T) {
	now := time.Unix(1e9, 0)
	l := NewLedger()
	age := func() time.Duration {
		return NewTracker(now, must(LoadLedger(joined(l.Snapshot()), revision.Current)).Freeze()).Rollouts(now).AgedAt(now).Rollouts[0].Age
	}
	l.Begin(1, [32]byte{}, revision.Current)
	l.Next()
	l.Date(now.Add(-time.Hour).UnixMilli())
	l.SetPools(nil)
	if age() != time.Hour {
		t.Errorf("its age is %v", age())
	}
	l.Next()
	l.Date(now.UnixMilli())
	l.Restore(2, 0)
	if age() != 0 {
		t.Errorf("after a restore its age is %v", age())
	}
}

func joined(pieces iter.Seq[[]byte]) (all []byte) {
	for piece := range pieces {
		all = append(all, piece...)
	}
	return all
}
