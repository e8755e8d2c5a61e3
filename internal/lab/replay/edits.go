package replay

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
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
func (r *recorder) edits(from []workload.Edit) []change.Edit {
	edits := make([]change.Edit, len(from))
	for i, e := range from {
		group := func() model.GroupRef { return model.GroupRef{ID: r.groups[e.Group]} }
		switch e.Kind {
		case workload.RuleAdd:
			edits[i].AddRule = &change.AddRule{Group: group(), Rule: r.rule(e.Rule)}
		case workload.RuleRemove:
			edits[i].RemoveRule = &change.RemoveRule{Group: group(), Rule: new(r.rule(e.Rule))}
		case workload.MemberAdd:
			edits[i].AddMember = &change.Member{Group: group(), VM: model.VMRef{ID: r.vms[e.VM]}}
		case workload.MemberRemove:
			edits[i].RemoveMember = &change.Member{Group: group(), VM: model.VMRef{ID: r.vms[e.VM]}}
		case workload.VMDelete:
			edits[i].DeleteVM = &model.VMRef{ID: r.vms[e.VM]}
		default:
			c := &change.CreateVM{Name: fmt.Sprint("load-", e.VM+1), Size: model.Size{CPUs: 1, MemoryMiB: vmMemoryMiB}, NoGroups: len(e.Groups) == 0}
			for _, g := range e.Groups {
				c.Groups = append(c.Groups, model.GroupRef{ID: r.groups[g]})
			}
			edits[i].CreateVM = c
		}
	}
	return edits
}

func (r *recorder) rule(from workload.Rule) model.RuleSpec {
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
	return model.RuleSpec{Rule: rule}
}

// learn notes the ids and addresses of the VMs that some edits have made.
func (r *recorder) learn(edits []workload.Edit, made *model.Made) {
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
