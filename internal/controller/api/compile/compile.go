// Package compile turns the API's edits into the state machine's.
package compile

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Compiler turns the API's edits into the state machine's. It settles spelling
// only: whatever depends on the state is judged when the change applies.
type Compiler struct {
	Host     func(client.HostID) (id.Host, error)
	Calendar func() model.Calendar
	seeds    seedChecker
}

// kindOf returns the JSON name of the field that an edit sets.
func kindOf(e *client.Edit) (string, error) {
	kind := ""
	for _, k := range [...]struct {
		name string
		set  bool
	}{
		{"create_group", e.CreateGroup != nil}, {"update_group", e.UpdateGroup != nil}, {"delete_group", e.DeleteGroup != ""},
		{"add_rule", e.AddRule != nil}, {"remove_rule", e.RemoveRule != nil},
		{"put_rule_set", e.PutRuleSet != nil}, {"delete_rule_set", e.DeleteRuleSet != nil},
		{"add_blocks", e.AddBlocks != nil}, {"remove_blocks", e.RemoveBlocks != nil}, {"set_blocks", e.SetBlocks != nil},
		{"put_address_list", e.PutAddressList != nil}, {"delete_address_list", e.DeleteAddressList != nil},
		{"add_range", e.AddRange != ""}, {"remove_range", e.RemoveRange != ""},
		{"add_member", e.AddMember != nil}, {"remove_member", e.RemoveMember != nil},
		{"create_vm", e.CreateVM != nil}, {"update_vm", e.UpdateVM != nil}, {"move_vm", e.MoveVM != nil},
		{"start_vm", e.StartVM != ""}, {"stop_vm", e.StopVM != ""}, {"reboot_vm", e.RebootVM != ""}, {"delete_vm", e.DeleteVM != ""},
		{"reset_disk", e.ResetDisk != ""}, {"recover_vm", e.RecoverVM != ""}, {"limit_vm", e.LimitVM != nil},
		{"rescue_vm", e.RescueVM != nil}, {"unrescue_vm", e.UnrescueVM != ""},
		{"quarantine", e.Quarantine != nil}, {"lift_quarantine", e.LiftQuarantine != nil},
		{"suspend_tenant", e.SuspendTenant != nil}, {"resume_tenant", e.ResumeTenant},
		{"take_address", e.TakeAddress != nil}, {"attach_address", e.AttachAddress != nil},
		{"detach_address", e.DetachAddress != ""}, {"release_address", e.ReleaseAddress != ""},
	} {
		if k.set && kind != "" {
			return "", frame.Fail(client.CodeInvalid, "", "the edit sets both %s and %s: make them two edits", kind, k.name)
		}
		if k.set {
			kind = k.name
		}
	}
	if kind == "" {
		return "", frame.Fail(client.CodeInvalid, "", "the edit is empty: set one field, such as add_rule or create_vm")
	}
	return kind, nil
}

// Compile appends the edits that e stands for.
func (c *Compiler) Compile(e *client.Edit, edits *[]change.Edit) (kind string, err error) {
	if kind, err = kindOf(e); err != nil {
		return "", err
	}
	if e.Force && e.SuspendTenant == nil && e.StopVM == "" && e.RebootVM == "" && e.RescueVM == nil && e.UnrescueVM == "" {
		return kind, frame.Fail(client.CodeInvalid, "", "force goes only with stop_vm, reboot_vm, suspend_tenant, rescue_vm or unrescue_vm")
	}
	out := change.Edit{Force: e.Force}
	if err := c.compileConditions(e, &out); err != nil {
		return kind, err
	}
	switch {
	case e.CreateGroup != nil:
		out.CreateGroup = &change.CreateGroup{Name: e.CreateGroup.Name, Description: e.CreateGroup.Description}
		out.CreateGroup.Rules, err = compileRules(e.CreateGroup.Rules)
	case e.UpdateGroup != nil:
		return kind, compileGroupUpdate(e.UpdateGroup, edits)
	case e.DeleteGroup != "":
		out.DeleteGroup = new(view.GroupRef(e.DeleteGroup))
	case e.AddRule != nil:
		out.AddRule = &change.AddRule{Group: view.GroupRef(e.AddRule.Group), KeepDescription: e.AddRule.KeepDescription, KeepExpiry: e.AddRule.KeepExpiry}
		out.AddRule.Rule, err = Rule("rule", e.AddRule.Rule)
	case e.RemoveRule != nil:
		out.RemoveRule, err = compileRemoval(e.RemoveRule)
	case e.PutRuleSet != nil:
		err = compilePutRuleSet(e.PutRuleSet, &out)
	case e.DeleteRuleSet != nil:
		err = compileDeleteRuleSet(e.DeleteRuleSet, &out)
	case e.AddBlocks != nil:
		out.AddBlocks, err = Blocks(&e.AddBlocks.BlockList, false)
		out.AddBlocks.Shorten = e.AddBlocks.Shorten
	case e.RemoveBlocks != nil:
		out.RemoveBlocks, err = Blocks(&e.RemoveBlocks.BlockList, false)
		out.RemoveBlocks.IfPresent, out.RemoveBlocks.SpareVMs = e.RemoveBlocks.IfPresent, false
	case e.SetBlocks != nil:
		out.SetBlocks, err = Blocks(e.SetBlocks, true)
	case e.PutAddressList != nil:
		err = compilePutList(e.PutAddressList, &out)
	case e.DeleteAddressList != nil:
		err = compileDeleteList(e.DeleteAddressList, &out)
	case e.AddRange != "":
		out.AddRange = new(policy.Prefix)
		*out.AddRange, err = Range("cidr", e.AddRange)
	case e.RemoveRange != "":
		out.RemoveRange = new(policy.Prefix)
		*out.RemoveRange, err = Range("cidr", e.RemoveRange)
	case e.AddMember != nil:
		out.AddMember = &change.Member{Group: view.GroupRef(e.AddMember.Group), VM: view.VMRef(e.AddMember.VM)}
	case e.RemoveMember != nil:
		out.RemoveMember = &change.Member{Group: view.GroupRef(e.RemoveMember.Group), VM: view.VMRef(e.RemoveMember.VM)}
	case e.Quarantine != nil:
		out.Cut = &change.Cut{Reason: e.Quarantine.Reason}
		out.Cut.VM, err = compileTarget(e.Quarantine.QuarantineTarget)
	case e.LiftQuarantine != nil:
		out.Lift = &change.Lift{All: e.LiftQuarantine.All}
		out.Lift.VM, err = compileTarget(e.LiftQuarantine.QuarantineTarget)
	case e.SuspendTenant != nil:
		out.SuspendTenant = &change.SuspendTenant{Reason: e.SuspendTenant.Reason}
	case e.ResumeTenant:
		out.ResumeTenant = new(change.ResumeTenant)
	default: // At most one of these has the edit's kind.
		err = cmp.Or(c.compileVMEdit(e, &out), compileAddressEdit(e, &out))
	}
	*edits = append(*edits, out)
	return kind, err
}

func (c *Compiler) compileVMEdit(e *client.Edit, out *change.Edit) (err error) {
	switch {
	case e.CreateVM != nil:
		out.CreateVM = compileVM(e.CreateVM)
		out.CreateVM.Spread, err = compileSpread("spread_over", client.Spread{Group: e.CreateVM.SpreadGroup, Over: e.CreateVM.SpreadOver})
		if err == nil && e.CreateVM.Address != "" {
			out.CreateVM.Addr, err = ownAddress(e.CreateVM.Address)
		}
		if err == nil {
			err = c.seeds.clean(out.CreateVM)
		}
		if err == nil {
			out.CreateVM.Host, err = c.Host(e.CreateVM.Host)
		}
	case e.UpdateVM != nil:
		out.UpdateVM = compileVMUpdate(e.UpdateVM)
		out.IfVersion, err = view.ParseETag(view.WithoutVMMark(e.UpdateVM.IfMatch))
		if err == nil && e.UpdateVM.Spread != nil {
			out.UpdateVM.Spread = new(model.Spread)
			*out.UpdateVM.Spread, err = compileSpread("spread.over", *e.UpdateVM.Spread)
		}
	case e.MoveVM != nil:
		out.MoveVM = &change.MoveVM{VM: view.VMRef(e.MoveVM.VM), LoseDisk: e.MoveVM.DiscardDisk, Force: e.MoveVM.Force, Live: !e.MoveVM.Cold && !e.MoveVM.Force}
		out.MoveVM.Host, err = c.Host(e.MoveVM.Host)
	case e.LimitVM != nil:
		out.LimitVM = &change.LimitVM{VM: view.VMRef(e.LimitVM.VM), Limits: Limits(e.LimitVM.LimitsPatch), Mark: e.LimitVM.Mark}
		out.IfVersion, err = view.ParseETag(view.WithoutVMMark(e.LimitVM.IfMatch))
	case e.StartVM != "":
		out.StartVM = new(view.VMRef(e.StartVM))
	case e.StopVM != "":
		out.StopVM = new(view.VMRef(e.StopVM))
	case e.RebootVM != "":
		out.RebootVM = new(view.VMRef(e.RebootVM))
	case e.ResetDisk != "":
		out.ResetDisk = new(view.VMRef(e.ResetDisk))
	case e.RecoverVM != "":
		out.RecoverVM = new(view.VMRef(e.RecoverVM))
	case e.RescueVM != nil:
		out.RescueVM, err = c.compileRescue(e.RescueVM)
	case e.UnrescueVM != "":
		out.UnrescueVM = new(view.VMRef(e.UnrescueVM))
	case e.DeleteVM != "":
		out.DeleteVM = new(view.VMRef(e.DeleteVM))
	}
	return err
}

func compileAddressEdit(e *client.Edit, out *change.Edit) (err error) {
	switch {
	case e.TakeAddress != nil:
		out.Take, err = compileTake(e.TakeAddress)
	case e.AttachAddress != nil:
		out.Attach = &change.Attach{VM: view.VMRef(e.AttachAddress.VM)}
		out.Attach.Addr, err = view.ParseAddr(e.AttachAddress.Address)
	case e.DetachAddress != "":
		out.Detach = new(policy.Addr)
		*out.Detach, err = view.ParseAddr(e.DetachAddress)
	case e.ReleaseAddress != "":
		out.Release = new(policy.Addr)
		*out.Release, err = view.ParseAddr(e.ReleaseAddress)
	}
	return err
}

// compileGroupUpdate sets the rules first, while the group still has the name that the request knows it by.
func compileGroupUpdate(u *client.UpdateGroup, edits *[]change.Edit) error {
	group := view.GroupRef(u.Group)
	version, err := view.ParseETag(u.IfMatch)
	if err != nil {
		return err
	}
	if u.Rules != nil {
		rules, err := compileRules(*u.Rules)
		if err != nil {
			return err
		}
		*edits = append(*edits, change.Edit{IfVersion: version, SetRules: &change.SetRules{Group: group, Rules: rules}})
	}
	if u.Rules == nil || u.Name != nil || u.Description != nil {
		*edits = append(*edits, change.Edit{IfVersion: version, UpdateGroup: &change.UpdateGroup{Group: group, Name: u.Name, Description: u.Description}})
	}
	return nil
}

func Rule(field string, r client.Rule) (model.RuleSpec, error) {
	rule, peerName, err := ruletext.Compile(r)
	if err != nil {
		return model.RuleSpec{}, frame.Under(field, frame.Fail(client.CodeInvalid, err.Field, "%s", err.Message))
	}
	term, bad := compileTerm(r.Term)
	if bad != nil {
		return model.RuleSpec{}, frame.Under(field, bad)
	}
	return model.RuleSpec{Rule: rule, PeerName: peerName, Description: r.Description, Term: term}, nil
}

func compileRules(rules []client.Rule) ([]model.RuleSpec, error) {
	specs := make([]model.RuleSpec, len(rules))
	for i, r := range rules {
		var err error
		if specs[i], err = Rule(fmt.Sprintf("rules[%d]", i), r); err != nil {
			return nil, err
		}
	}
	return specs, nil
}

func compileRemoval(r *client.RemoveRule) (*change.RemoveRule, error) {
	out := &change.RemoveRule{Group: view.GroupRef(r.Group)}
	if (r.Rule == nil) == (r.ID == "") {
		return nil, frame.Fail(client.CodeInvalid, "id", "name the rule by its id or by its content (rule), and not by both")
	}
	if r.Rule != nil {
		spec, err := Rule("rule", *r.Rule)
		out.Rule = &spec
		return out, err
	}
	var ok bool
	if out.ID, ok = id.ParseRule(string(r.ID)); !ok {
		return nil, frame.Fail(client.CodeNotFound, "id", "%.40q is not a rule's id: read the group to see its rules' ids", r.ID)
	}
	return out, nil
}

func compileVM(v *client.VMSpec) *change.CreateVM {
	return &change.CreateVM{
		Name: v.Name, Size: model.Size{CPUs: v.CPUs, MemoryMiB: v.MemoryMiB}, Labels: v.Labels,
		Groups: view.GroupRefs(v.Groups), NoGroups: v.Groups != nil && len(v.Groups) == 0,
		Image: string(v.Image), Snapshot: SnapshotRef(v.FromSnapshot), DiskMiB: v.DiskMiB, SSHKeys: v.SSHKeys, UserData: v.UserData, Zone: v.Zone,
		Safeguards: compileSafeguards(v.Safeguards),
	}
}

func compileVMUpdate(u *client.UpdateVM) *change.UpdateVM {
	out := &change.UpdateVM{VM: view.VMRef(u.VM), Name: u.Name, Labels: u.Labels, SetLabels: u.SetLabels, RemoveLabels: u.RemoveLabels, DiskMiB: u.DiskMiB, Zone: u.RequiredZone}
	out.Safeguards = compileSafeguards(u.Safeguards)
	if u.Groups != nil {
		out.Groups = new(view.GroupRefs(*u.Groups))
	}
	if u.CPUs != 0 || u.MemoryMiB != 0 {
		out.Size = &model.Size{CPUs: u.CPUs, MemoryMiB: u.MemoryMiB}
	}
	return out
}
