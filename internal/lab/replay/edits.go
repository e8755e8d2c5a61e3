package replay

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func kindOf(c *workload.Change) Kind {
	switch c.Kind {
	case workload.RuleAdd, workload.RuleRemove, workload.RuleReplace:
		return RuleEdit
	case workload.VMCreate:
		return Create
	case workload.VMDelete:
		return Delete
	default:
		return MemberEdit
	}
}

// edits compiles the workload's edits as the API would.
func (r *recorder) edits(from []workload.Edit) []state.Edit {
	edits := make([]state.Edit, len(from))
	for i, e := range from {
		group := func() state.GroupRef { return state.GroupRef{ID: r.groups[e.Group]} }
		switch e.Kind {
		case workload.RuleAdd:
			edits[i].AddRule = &state.AddRule{Group: group(), Rule: r.rule(e.Rule)}
		case workload.RuleRemove:
			edits[i].RemoveRule = &state.RemoveRule{Group: group(), Rule: new(r.rule(e.Rule))}
		case workload.MemberAdd:
			edits[i].AddMember = &state.Member{Group: group(), VM: state.VMRef{ID: r.vms[e.VM]}}
		case workload.MemberRemove:
			edits[i].RemoveMember = &state.Member{Group: group(), VM: state.VMRef{ID: r.vms[e.VM]}}
		case workload.VMDelete:
			edits[i].DeleteVM = &state.VMRef{ID: r.vms[e.VM]}
		default:
			c := &state.CreateVM{Name: fmt.Sprint("load-", e.VM+1), Size: state.Size{CPUs: 1, MemoryMiB: vmMemoryMiB}, NoGroups: len(e.Groups) == 0}
			for _, g := range e.Groups {
				c.Groups = append(c.Groups, state.GroupRef{ID: r.groups[g]})
			}
			edits[i].CreateVM = c
		}
	}
	return edits
}

func (r *recorder) rule(from workload.Rule) state.RuleSpec {
	rule := policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 1<<16 - 1}
	if from.Egress {
		rule.Direction = policy.Egress
	}
	if from.Proto != workload.Any {
		rule.Proto, rule.Lo, rule.Hi = policy.Proto(from.Proto), from.Lo, from.Hi
	}
	if from.Peer != workload.None {
		rule.Peer = r.groups[from.Peer]
	} else {
		rule.CIDR = policy.Prefix{Addr: policy.Addr(from.Net), Bits: from.Bits}
	}
	return state.RuleSpec{Rule: rule}
}

// learn notes the ids and addresses of the VMs that some edits have made.
func (r *recorder) learn(edits []workload.Edit, made *state.Made) {
	n := 0
	for _, e := range edits {
		if e.Kind != workload.VMCreate || n == len(made.VMs) {
			continue
		}
		for len(r.vms) <= int(e.VM) {
			r.vms = append(r.vms, 0)
		}
		r.vms[e.VM], r.world.VMs[e.VM].Addr = made.VMs[n], uint32(made.Addrs[n])
		n++
	}
}
