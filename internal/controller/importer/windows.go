package importer

import (
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// windows makes ops of the facts that hosts enforce.
var windows = conversion{
	replaces: []string{"Window.Facts"},
	convert: func(old *handover.State, to *save.Records) error {
		for i, w := range old.Rollout.Tenants {
			ops := make([]rollout.DatedOp, len(w.Facts))
			for j := range w.Facts {
				ops[j] = rollout.DatedOp{Version: id.Version(w.Facts[j].Version), Op: opOf(&w.Facts[j])}
			}
			to.Rollout.Tenants[i].Ops = ops
		}
		return nil
	},
}

func opOf(f *handover.Fact) policy.Op {
	r := f.Rule
	op := policy.Op{
		Kind: policy.OpKind(f.Kind), Group: id.Group(f.Group), Expires: policy.Time(f.Expires),
		VM: policy.VM{ID: id.VM(f.VM), Addr: policy.Addr(f.Addr), Host: id.Host(f.Host), Second: id.Host(f.Second), Floating: policy.Addr(f.Floating)},
		Rule: policy.Rule{
			Direction: policy.Direction(r.Direction), Proto: policy.Proto(r.Proto), Lo: r.Lo, Hi: r.Hi,
			Peer: id.Group(r.Peer), CIDR: policy.Prefix{Addr: policy.Addr(r.CIDR.Addr), Bits: r.CIDR.Bits},
		},
	}
	for _, g := range f.Groups {
		op.VM.Groups = append(op.VM.Groups, id.Group(g))
	}
	return op
}
