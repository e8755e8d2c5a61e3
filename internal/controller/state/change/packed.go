package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

func (c *Change) Pack(p *model.Packer) {
	model.PackNumber(p, &c.Tenant)
	model.PackNumber(p, &c.IfPolicy)
	p.Flag(&c.WholePolicy)
	for i := range model.PackList(p, &c.Edits) {
		c.Edits[i].pack(p)
	}
}

func (e *Edit) pack(p *model.Packer) {
	model.PackNumber(p, &e.IfVersion)
	if model.PackOptional(p, &e.AddRule) {
		e.AddRule.Group.Pack(p)
		e.AddRule.Rule.Pack(p)
	}
	if model.PackOptional(p, &e.RemoveRule) {
		e.RemoveRule.Group.Pack(p)
		model.PackNumber(p, &e.RemoveRule.ID)
		if model.PackOptional(p, &e.RemoveRule.Rule) {
			e.RemoveRule.Rule.Pack(p)
		}
	}
	if model.PackOptional(p, &e.AddMember) {
		e.AddMember.pack(p)
	}
	if model.PackOptional(p, &e.RemoveMember) {
		e.RemoveMember.pack(p)
	}
}

func (m *Member) pack(p *model.Packer) {
	m.Group.Pack(p)
	model.PackNumber(p, &m.VM.ID)
	model.PackText(p, &m.VM.Name)
}
