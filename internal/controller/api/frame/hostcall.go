package frame

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	// callsPerHost is shared out on each controller, so one tenant has at most 16 calls there on one host.
	callsPerHost = 32
	// callCost covers the longest answer, a console's output, on its way here.
	callCost = 256 << 10
)

func (c *Caller) MustHandle(v *model.VM) error {
	if !c.Token.Handles(v) {
		return Fail(client.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	}
	return nil
}

// CallHost carries a call to a VM's driver.
func (s *Server) CallHost(ctx context.Context, v *model.VM, call vm.Call) (vm.Answer, error) {
	c := CallerOf(ctx)
	c.EndTurn()
	if call.Trace == 0 && !call.Counters {
		if err := c.MustHandle(v); err != nil {
			return vm.Answer{}, err
		}
	}
	if err := c.Charge(callCost); err != nil {
		return vm.Answer{}, err
	}
	found, _ := s.hostCalls.LoadOrStore(v.Host, share.NewBudget(callsPerHost))
	slots := found.(*share.Budget)
	if !slots.Take(c.Payer, 1) {
		return vm.Answer{}, Overloaded()
	}
	defer slots.Return(c.Payer, 1)
	// The host goes on with a call whose client has left, so its slot stays taken.
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(vm.CallTimeout)
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	defer cancel()
	call.VM, call.Instance = v.ID, v.Instance()
	answer, err := s.Backend.CallHost(ctx, v.Host, call)
	if errors.Is(err, vm.ErrNotRunning) || errors.Is(err, vm.ErrUnsupported) {
		return answer, Fail(client.CodeConflict, "", "%s: %v", v.Name, err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return answer, Fail(client.CodeHostUnreachable, "", "the host of VM %s did not answer", v.Name)
	}
	if err != nil {
		return answer, Fail(client.CodeHostUnreachable, "", "the host of VM %s could not serve the request: %v", v.Name, err)
	}
	return answer, nil
}
