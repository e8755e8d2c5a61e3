package vm

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
)

func TestAFloodCrowdsNobodyOutOfAnAnswer(t *testing.T) {
	var found PortUsers
	flood := func(s Sender) {
		for port := range uint16(2 * MaxPortUsers) {
			found.Add(PortUse{Sender: s, Use: nat.Use{Caller: port}})
		}
	}
	listed := func(s Sender) {
		t.Helper()
		found.Add(PortUse{Sender: s})
		if !slices.Contains(found.Flows, PortUse{Sender: s}) || !found.More || len(found.Flows) > MaxPortUsers+1 {
			t.Errorf("after %v the answer has %d flows, and More is %v", s, len(found.Flows), found.More)
		}
	}
	flood(Sender{Tenant: 1, VM: 1})
	listed(Sender{Tenant: 1, VM: 2})
	for v := range id.VM(MaxPortUsers / MaxPortUsesOfVM) {
		flood(Sender{Tenant: 1, VM: 10 + v})
	}
	listed(Sender{Tenant: 2, VM: 3})
}
