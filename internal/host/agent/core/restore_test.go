package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func restoring() *wire.Profile {
	return &wire.Profile{UnboundAt: 7, Restoring: &wire.Restoring{Tenants: []id.Tenant{1}}}
}

func TestAnAgentThatIsUpgradedDuringAHoldServesNothing(t *testing.T) {
	m := memo{Epoch: 2} // as release 0.3.0 left it
	for range 2 {
		m.followRestore(restoring())
		if len(m.tenants(restoring())) > 0 {
			t.Fatal("it serves addresses that it knows nothing of")
		}
	}
}

func TestAHostThatHasEnteredARestoreTrustsNoOtherBackup(t *testing.T) {
	now, pulled := time.Unix(1e9, 0), &Pulled{Pulled: &wire.Pulled{Update: wire.Update{Profile: restoring()}}}
	c := &Core{memo: memo{UnboundAt: 7}, leasedUntil: now.Add(time.Second)}
	if !c.keptAddresses(now, pulled) {
		t.Fatal("it does not trust the first")
	}
	c.memo.followRestore(restoring())
	if len(c.memo.tenants(restoring())) == 0 || c.keptAddresses(now, pulled) {
		t.Errorf("it should serve through this restore, and not through the next: %+v", c.memo)
	}
}

func TestAHostVouchesOnlyForFloatingAddressesThatCannotHaveLeftIt(t *testing.T) {
	now := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		last   wire.Profile
		leased time.Duration
		kept   bool
	}{
		"nothing has left":        {wire.Profile{UnboundAt: 7, DetachedAt: 5}, time.Second, true},
		"a plain VM has left":     {wire.Profile{UnboundAt: 9, DetachedAt: 5}, time.Second, true},
		"a floating address has":  {wire.Profile{UnboundAt: 9, DetachedAt: 9}, time.Second, false},
		"it had no lease":         {wire.Profile{UnboundAt: 7, DetachedAt: 5}, -time.Second, false},
		"another restore went on": {wire.Profile{UnboundAt: 7, DetachedAt: 5, Restoring: new(wire.Restoring)}, time.Second, false},
	} {
		c, pulled := &Core{leasedUntil: now.Add(test.leased)}, &Pulled{Pulled: new(wire.Pulled)}
		c.memo.followRestore(&test.last)
		pulled.Update.Profile = &wire.Profile{UnboundAt: 7, DetachedAt: 5}
		if c.keptFloating(now, pulled) != test.kept {
			t.Errorf("%s: kept is not %v", name, test.kept)
		}
	}
}

func TestAfterARestoreAHostVouchesOnlyForTheSameFloatingAddresses(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, backup := range []wire.Profile{{FloatingAt: 6}, {FloatingAt: 7}, {}} {
		for _, leased := range []time.Duration{time.Second, -time.Second} {
			c, pulled := &Core{leasedUntil: now.Add(leased)}, &Pulled{Pulled: new(wire.Pulled)}
			c.memo.followRestore(&wire.Profile{UnboundAt: 900, DetachedAt: 900, FloatingAt: 6})
			pulled.Update.Profile = &backup
			if kept := c.keptFloating(now, pulled); kept != (backup.FloatingAt == 6 && leased > 0) {
				t.Errorf("with a backup's date of %d and a lease for %v, kept is %v", backup.FloatingAt, leased, kept)
			}
		}
	}
}

func TestARestoreDuringAHoldRestsOnlyWhatTheFirstWouldHave(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, first := range []bool{true, false} {
		for _, backup := range []id.Version{6, 7} {
			c := &Core{leasedUntil: now.Add(time.Second), memo: memo{UnboundAt: 7, KeptFloating: first}}
			c.memo.followRestore(&wire.Profile{FloatingAt: 6, Restoring: new(wire.Restoring)})
			pulled := &Pulled{Pulled: &wire.Pulled{Update: wire.Update{Profile: &wire.Profile{FloatingAt: backup}}}}
			if kept := c.keptFloating(now, pulled); kept != (first && backup == 6) {
				t.Errorf("with a backup's date of %d, kept was %v and is %v", backup, first, kept)
			}
		}
	}
}
