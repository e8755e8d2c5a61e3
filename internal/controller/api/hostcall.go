package api

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	// callsPerHost is shared out on each controller, so one tenant has at most 16 calls there on one host.
	callsPerHost = 32
	// callCost covers the longest answer, a console's output, on its way here.
	callCost = 256 << 10
)

func (c *caller) mustHandle(v *state.VM) error {
	if !c.token.Handles(v) {
		return fail(client.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	}
	return nil
}

// callHost carries a call to a VM's driver.
func (s *Server) callHost(ctx context.Context, v *state.VM, call vm.Call) (vm.Answer, error) {
	c := callerOf(ctx)
	c.endTurn()
	if call.Trace == 0 && !call.Counters {
		if err := c.mustHandle(v); err != nil {
			return vm.Answer{}, err
		}
	}
	if err := c.charge(callCost); err != nil {
		return vm.Answer{}, err
	}
	found, _ := s.hostCalls.LoadOrStore(v.Host, share.NewBudget(callsPerHost))
	slots := found.(*share.Budget)
	if !slots.Take(c.payer, 1) {
		return vm.Answer{}, overloaded()
	}
	defer slots.Return(c.payer, 1)
	// The host goes on with a call whose client has left, so its slot stays taken.
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(vm.CallTimeout)
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	defer cancel()
	call.VM, call.Instance = v.ID, v.Instance()
	answer, err := s.backend.CallHost(ctx, v.Host, call)
	if errors.Is(err, vm.ErrNotRunning) || errors.Is(err, vm.ErrUnsupported) {
		return answer, fail(client.CodeConflict, "", "%s: %v", v.Name, err)
	}
	if err != nil {
		return answer, fail(client.CodeHostUnreachable, "", "the host of VM %s could not serve the request: %v", v.Name, err)
	}
	return answer, nil
}
