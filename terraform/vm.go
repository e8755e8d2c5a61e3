package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/booldefault"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/int64default"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/int64planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/setdefault"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type vm struct {
	common
	Address   types.String `tfsdk:"address"`
	Name      types.String `tfsdk:"name"`
	Groups    types.Set    `tfsdk:"groups"`
	GroupIDs  types.Set    `tfsdk:"group_ids"`
	Unsettled types.Set    `tfsdk:"unsettled_group_ids"`
	CPUs      types.Int64  `tfsdk:"cpus"`
	MemoryMiB types.Int64  `tfsdk:"memory_mib"`
	DiskMiB   types.Int64  `tfsdk:"disk_mib"`
	Labels    types.Map    `tfsdk:"labels"`
	Stopped   types.Bool   `tfsdk:"stopped"`
	State     types.String `tfsdk:"state"`
	Image     types.String `tfsdk:"image"`
	Snapshot  types.String `tfsdk:"from_snapshot"`
	SSHKeys   types.List   `tfsdk:"ssh_keys"`
	UserData  types.String `tfsdk:"user_data"`

	ResizePending types.Bool `tfsdk:"resize_pending"`
	DiskLost      types.Bool `tfsdk:"disk_lost"`

	FixedAddress types.String `tfsdk:"fixed_address"`

	Zone        types.String `tfsdk:"zone"`
	SpreadGroup types.String `tfsdk:"spread_group"`
	SpreadOver  types.String `tfsdk:"spread_over"`

	SnapshotEvery types.String `tfsdk:"snapshot_every"`
	SnapshotKeep  types.Int64  `tfsdk:"snapshot_keep"`
	Protect       types.Bool   `tfsdk:"protect"`
	Recover       types.String `tfsdk:"recover"`
}

func (*vm) schema() schema.Schema {
	const replaces = "A change replaces the VM, and its disk."
	size := func(value int64) schema.Int64Attribute {
		return schema.Int64Attribute{Optional: true, Computed: true, Default: int64default.StaticInt64(value), Validators: []validator.Int64{vmValidator{}}, Description: "A change restarts the VM, if it is to run."}
	}
	return schema.Schema{
		Description: "A virtual machine. An apply returns when it runs, and its first connection works.",
		Attributes: map[string]schema.Attribute{
			"id":      constant("It outlasts a change of name."),
			"address": constant("Its private address."),
			"name":    schema.StringAttribute{Required: true},
			"groups": schema.SetAttribute{
				ElementType: types.StringType, Optional: true, Computed: true, Description: "Ids or names, but for the groups whose members a palisade_policy has. Default: the default group.", Validators: []validator.Set{vmValidator{}},
				Default: setdefault.StaticValue(types.SetValueMust(types.StringType, []attr.Value{types.StringValue(defaultGroup)})),
			},
			"group_ids": schema.SetAttribute{ElementType: types.StringType, Computed: true, Description: "The groups that those references mean."},
			"unsettled_group_ids": schema.SetAttribute{
				ElementType: types.StringType, Computed: true, Description: "Those that a failed update may have joined or left, until the next refresh or update.",
			},
			"cpus":       size(1),
			"memory_mib": size(512),
			"disk_mib": schema.Int64Attribute{
				Optional: true, Computed: true, Validators: []validator.Int64{vmValidator{}}, PlanModifiers: []planmodifier.Int64{int64planmodifier.UseStateForUnknown()},
				Description: "It only grows, which needs no restart. Default: the size of the disk in the image.",
			},
			"labels":    schema.MapAttribute{ElementType: types.StringType, Optional: true, Validators: []validator.Map{vmValidator{}}},
			"stopped":   schema.BoolAttribute{Optional: true, Computed: true, Default: booldefault.StaticBool(false), Description: "What is wanted. A crash also sets it."},
			"state":     schema.StringAttribute{Computed: true, Description: "What was seen at the last refresh or apply, such as running, crashed or unknown."},
			"image":     schema.StringAttribute{Optional: true, Description: replaces},
			"ssh_keys":  schema.ListAttribute{ElementType: types.StringType, Optional: true, Description: "Public keys, or whole files of them. " + replaces},
			"user_data": schema.StringAttribute{Optional: true, Sensitive: true, Description: "Text, or gzip in base64. " + replaces},

			"resize_pending": schema.BoolAttribute{Computed: true, Description: "Set while its guest still has its former size. An update waits for its restart."},
			"disk_lost":      schema.BoolAttribute{Computed: true, Description: "Set while an operator has discarded its data. Every plan shows that, and no update mends it."},
			"from_snapshot":  schema.StringAttribute{Optional: true, Description: "In place of an image, the id of a snapshot to make its disk of. " + replaces},

			"fixed_address": schema.StringAttribute{Optional: true, Description: "The address that it must have, in one of the tenant's ranges. One that it lacks replaces the VM, and its disk."},

			"zone":         schema.StringAttribute{Optional: true, Description: "The zone that it must be in. One that it is not in replaces the VM, and its disk."},
			"spread_group": schema.StringAttribute{Optional: true, Description: "VMs that have the same one never share a host. A change moves nothing, and is refused unless the VM's host suits it."},
			"spread_over":  schema.StringAttribute{Optional: true, Description: "What the VMs of the spread group never share: hosts, which is the default, or zones."},

			"snapshot_every": schema.StringAttribute{Optional: true, Description: "How often to take a snapshot of its disk, such as 1h. Those outlive the VM, and no destroy deletes them."},
			"snapshot_keep":  schema.Int64Attribute{Optional: true, Description: "How many of those to keep. Default: 24."},
			"protect":        schema.BoolAttribute{Optional: true, Description: "While the VM has this, a plan that would destroy or replace it fails. Lift it in an apply of its own."},
			"recover":        schema.StringAttribute{Optional: true, Description: "How long after its host is lost it goes on from its newest snapshot: auto for 10m, or another time. Default: off."},
		},
	}
}

func (v *vm) id() client.VMID { return client.VMID(v.ID.ValueString()) }

// groups are sorted, since a request must be the same when it is recalled.
func (v *vm) groups() []client.GroupID {
	groups := append([]client.GroupID{}, texts[client.GroupID](v.Groups.Elements())...)
	slices.Sort(groups)
	return groups
}

func (v *vm) seed() client.Seed {
	return client.Seed{SSHKeys: texts[string](v.SSHKeys.Elements()), UserData: v.UserData.ValueString()}
}

// spread is zero unless all of it is known.
func (v *vm) spread() client.Spread {
	if v.SpreadGroup.ValueString() == "" || v.SpreadOver.IsUnknown() {
		return client.Spread{}
	}
	return client.Spread{Group: fold.Text(v.SpreadGroup.ValueString()), Over: cmp.Or(client.SpreadOver(fold.Text(v.SpreadOver.ValueString())), client.OverHosts)}
}

func (v *vm) spec() *client.VMSpec {
	seed := v.seed()
	return &client.VMSpec{
		Name: v.Name.ValueString(), Groups: v.groups(), CPUs: int(v.CPUs.ValueInt64()), MemoryMiB: int(v.MemoryMiB.ValueInt64()), Labels: textsByKey(v.Labels),
		Image: client.ImageID(v.Image.ValueString()), DiskMiB: int(v.DiskMiB.ValueInt64()), SSHKeys: seed.SSHKeys, UserData: seed.UserData,
		FromSnapshot: client.SnapshotID(v.Snapshot.ValueString()), Zone: v.Zone.ValueString(), SpreadGroup: v.spread().Group, SpreadOver: v.spread().Over,
		Address: v.FixedAddress.ValueString(), Safeguards: v.safeguards(new(vm)),
	}
}

// labels are as the cluster stores them.
func (v *vm) labels() map[string]string {
	trimmed := map[string]string{}
	for key, value := range textsByKey(v.Labels) {
		trimmed[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	return trimmed
}

// resolve returns the distinct groups that the references mean now.
func resolve(ctx context.Context, c *connection, refs []client.GroupID) (ids []string, _ error) {
	for _, ref := range refs {
		g, err := c.Group(ctx, ref)
		if err != nil {
			return nil, err
		}
		ids = append(ids, string(g.ID))
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// checkMayJoin refuses a group whose members a policy has. It passes over one that is not there.
func checkMayJoin(ctx context.Context, c *connection, groups ...client.GroupID) error {
	for _, ref := range groups {
		if ref == "" {
			continue
		}
		if g, err := c.Group(ctx, ref); err != nil && !isMissing(err) {
			return err
		} else if err == nil && policyHasMembers(g) {
			return fmt.Errorf("a palisade_policy has the members of group %s: list the VM there, and leave that group out of its groups, which may be []", g.Name)
		}
	}
	return nil
}
