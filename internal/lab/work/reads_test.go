package work_test

import (
	"fmt"
	"testing"
)

// A read pays with a turn, and with memory from its tenant's share.
const (
	// A common turn stands for a few times the statements of the longest page of VMs, and for about its memory.
	statementsPerTurn, bytesPerTurn = 5_000_000, 16 << 20
	// Any other kind of turn may take a core for about a second.
	statementsPerLongTurn = 100_000_000
	// With no turn, a request may do little more than read its body, or look at each host.
	turnlessStatements, statementsPerBodyByte, turnlessBytes = 500_000, 20, 4 << 20
	// Not all that is allocated is held at once.
	garbagePerChargedByte = 4
)

type readCost struct {
	name string
	body int
	// needsCommonTurn says that other tenants' plain reads may have to wait for it.
	needsCommonTurn                    bool
	charged, allocated                 int
	turnlessCharged, turnlessAllocated int
	// poorAllocated is what it takes when its share of memory is nearly gone.
	poorAllocated int
}

func TestNoReadDoesFarMoreWorkThanItIsCharged(t *testing.T) {
	t.Parallel()
	lines, statements := runRig(t, "reads", counted+",../../controller/api/...,../../controller/history")
	for _, line := range lines {
		var c readCost
		if _, err := fmt.Sscan(line, &c.name, &c.body, &c.needsCommonTurn, &c.charged, &c.allocated, &c.turnlessCharged, &c.turnlessAllocated, &c.poorAllocated); err != nil {
			t.Fatal(line, err)
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			within := func(what string, got, most int) {
				if got > most {
					t.Errorf("%s: %d, and at most %d are paid for", what, got, most)
				}
			}
			done, busiest := statements(t, c.name)
			t.Logf("%d statements; %+v", done, c)
			if done == 0 {
				t.Error("nothing was counted")
			}
			if c.needsCommonTurn {
				within("statements with a common turn, most often "+busiest, done, statementsPerTurn)
			}
			within("statements, most often "+busiest, done, statementsPerLongTurn)
			done, busiest = statements(t, c.name+"-turnless")
			within("statements with no turn, most often "+busiest, done, turnlessStatements+statementsPerBodyByte*c.body)
			within("bytes", c.allocated, bytesPerTurn+garbagePerChargedByte*c.charged)
			within("bytes with no turn", c.turnlessAllocated, turnlessBytes+garbagePerChargedByte*c.turnlessCharged)
			within("bytes before they are charged", c.poorAllocated, bytesPerTurn)
		})
	}
}
