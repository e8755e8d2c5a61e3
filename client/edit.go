package client

import (
	"slices"
	"time"
)

// ChangeRequest is several edits that take effect together, in order, or not at all.
// Once an edit has changed a guest's power, size, host or disk, no later one may move, recover, reset, rescue or unrescue it.
// A ResetDisk may follow a MoveVM with DiscardDisk.
type ChangeRequest struct {
	Edits []Edit `json:"edits"`
}

// Edit is one step of a change. Exactly one field is set, beside the conditions and Force. It may refer, by
// name, to a group, VM or address list that an earlier edit of the same change creates.
type Edit struct {
	CreateGroup  *GroupSpec   `json:"create_group,omitempty"`
	UpdateGroup  *UpdateGroup `json:"update_group,omitempty"`
	DeleteGroup  GroupID      `json:"delete_group,omitempty"`
	AddRule      *AddRule     `json:"add_rule,omitempty"`
	RemoveRule   *RemoveRule  `json:"remove_rule,omitempty"`
	AddMember    *Member      `json:"add_member,omitempty"`
	RemoveMember *Member      `json:"remove_member,omitempty"`
	CreateVM     *VMSpec      `json:"create_vm,omitempty"`
	UpdateVM     *UpdateVM    `json:"update_vm,omitempty"`
	StartVM      VMID         `json:"start_vm,omitempty"`
	StopVM       VMID         `json:"stop_vm,omitempty"`
	RebootVM     VMID         `json:"reboot_vm,omitempty"`
	ResetDisk    VMID         `json:"reset_disk,omitempty"`
	RecoverVM    VMID         `json:"recover_vm,omitempty"`
	RescueVM     *RescueVM    `json:"rescue_vm,omitempty"`
	UnrescueVM   VMID         `json:"unrescue_vm,omitempty"`
	MoveVM       *MoveVM      `json:"move_vm,omitempty"`
	LimitVM      *LimitVM     `json:"limit_vm,omitempty"`
	DeleteVM     VMID         `json:"delete_vm,omitempty"`

	Quarantine     *AddQuarantine  `json:"quarantine,omitempty"`
	LiftQuarantine *LiftQuarantine `json:"lift_quarantine,omitempty"`
	TakeAddress    *FloatingSpec   `json:"take_address,omitempty"`
	AttachAddress  *AttachAddress  `json:"attach_address,omitempty"`
	DetachAddress  string          `json:"detach_address,omitempty"`
	ReleaseAddress string          `json:"release_address,omitempty"`

	SuspendTenant *SuspendTenant `json:"suspend_tenant,omitempty" doc:"For operators only."`
	ResumeTenant  bool           `json:"resume_tenant,omitempty" doc:"For operators only."`

	PutRuleSet    *PutRuleSet    `json:"put_rule_set,omitempty"`
	DeleteRuleSet *DeleteRuleSet `json:"delete_rule_set,omitempty"`

	AddBlocks    *AddBlocks    `json:"add_blocks,omitempty"`
	RemoveBlocks *RemoveBlocks `json:"remove_blocks,omitempty"`
	SetBlocks    *BlockList    `json:"set_blocks,omitempty"`

	PutAddressList    *PutAddressList    `json:"put_address_list,omitempty"`
	DeleteAddressList *DeleteAddressList `json:"delete_address_list,omitempty"`

	AddRange    string `json:"add_range,omitempty" doc:"A private network for the tenant's own VMs. No rule then reaches the outside at those addresses."`
	RemoveRange string `json:"remove_range,omitempty" doc:"Its VMs must be deleted, or lie in another range, by the end of the change."`

	Force        bool            `json:"force,omitempty" doc:"With stop_vm, reboot_vm, suspend_tenant, rescue_vm or unrescue_vm: cut the power without asking the guest, which loses what it has not yet written."`
	IfQuarantine *SeenQuarantine `json:"if_quarantine,omitempty" doc:"With lift_quarantine or resume_tenant: the change is refused unless its target still has this quarantine or suspension."`
	IfMark       Mark            `json:"if_mark,omitempty" doc:"With attach_address, detach_address or release_address: the address counts as missing unless it has this mark."`
	IfTaken      *time.Time      `json:"if_taken,omitempty" doc:"In place of if_mark, the address's taken. It ceases to match if the cluster's date is corrected."`
}

// spelledOut returns the edits with each replacement by a nil slice or map made an empty one, which JSON would write as null.
func spelledOut(edits []Edit) []Edit {
	edits = slices.Clone(edits)
	for i := range edits {
		if u := edits[i].UpdateGroup; u != nil {
			u = new(*u)
			edits[i].UpdateGroup, u.Rules = u, orEmpty(u.Rules)
		}
		if put := edits[i].PutRuleSet; put != nil {
			put = new(*put)
			edits[i].PutRuleSet, put.Rules = put, *orEmpty(&put.Rules)
		}
		if put := edits[i].SetBlocks; put != nil {
			put = new(*put)
			edits[i].SetBlocks, put.Blocks = put, *orEmpty(&put.Blocks)
		}
		if put := edits[i].PutAddressList; put != nil {
			put = new(*put)
			edits[i].PutAddressList, put.Entries = put, *orEmpty(&put.Entries)
		}
		if u := edits[i].UpdateVM; u != nil {
			u = new(*u)
			edits[i].UpdateVM, u.Groups = u, orEmpty(u.Groups)
			if u.Labels != nil && *u.Labels == nil {
				u.Labels = &map[string]string{}
			}
		}
	}
	return edits
}

func orEmpty[T any](list *[]T) *[]T {
	if list != nil && *list == nil {
		return &[]T{}
	}
	return list
}

// UpdateGroup renames or describes a group.
type UpdateGroup struct {
	Group   GroupID `json:"group"`
	IfMatch string  `json:"if_match,omitempty" doc:"The group's etag. The change is refused if the group has changed since."`
	GroupPatch
}

// AddRule adds a rule to the group's own set. Adding one that this has sets its end anew.
type AddRule struct {
	Group GroupID `json:"group"`
	Rule  Rule    `json:"rule"`

	KeepDescription bool `json:"keep_description,omitempty" doc:"If the rule is new to the group and has no description, give it that of the rule which this change last removed."`
	KeepExpiry      bool `json:"keep_expiry,omitempty" doc:"If the rule has no end, give it that of the rule which this change last removed, unless the group's own set holds it for longer already."`
}

// RemoveRule removes a rule, given by its id or by its content, from every set of the group.
type RemoveRule struct {
	Group GroupID `json:"group"`
	ID    RuleID  `json:"id,omitempty"`
	Rule  *Rule   `json:"rule,omitempty"`
}

// Member is a VM's membership of a group.
type Member struct {
	Group GroupID `json:"group"`
	VM    VMID    `json:"vm"`
}

// UpdateVM alters a VM.
type UpdateVM struct {
	VM      VMID   `json:"vm"`
	IfMatch string `json:"if_match,omitempty" doc:"The VM's etag. The change is refused if the VM has changed since."`
	VMPatch
}

// MoveVM takes a VM to another host, with its address and its disk. Operators only.
// A guest that runs goes on running, and keeps its connections but for the masqueraded ones. A VM with no disk is restarted.
// To repeat it resumes a move that is under way, and to name the VM's own host calls that off.
type MoveVM struct {
	VM          VMID   `json:"vm"`
	Host        HostID `json:"host,omitempty" doc:"Absent lets placement choose."`
	DiscardDisk bool   `json:"discard_disk,omitempty" doc:"Leave its disk behind. It then stays off until its disk is restored, imported or reset."`
	Cold        bool   `json:"cold,omitempty" doc:"Shut its guest down for the move, instead of moving it live."`
	Force       bool   `json:"force,omitempty" doc:"Move it cold, and cut its power instead of asking it to shut down."`
}
