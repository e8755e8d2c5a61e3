package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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

	Zone        types.String `tfsdk:"zone"`
	SpreadGroup types.String `tfsdk:"spread_group"`
	SpreadOver  types.String `tfsdk:"spread_over"`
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

			"zone":         schema.StringAttribute{Optional: true, Description: "The zone that it must be in. One that it is not in replaces the VM, and its disk."},
			"spread_group": schema.StringAttribute{Optional: true, Description: "VMs that have the same one never share a host. A change moves nothing, and is refused unless the VM's host suits it."},
			"spread_over":  schema.StringAttribute{Optional: true, Description: "What the VMs of the spread group never share: hosts, which is the default, or zones."},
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
	}
}

// creation returns the edits that make the VM once any old one has made way, and the index of the edit that makes it.
func (v *vm) creation(old outgoing) (edits []client.Edit, index int) {
	if old.ID != "" {
		edits = append(edits, old.makeWay())
	}
	index = len(edits)
	edits = append(edits, client.Edit{CreateVM: v.spec()})
	if v.Stopped.ValueBool() {
		edits = append(edits, client.Edit{StopVM: client.VMID(v.Name.ValueString())})
	}
	return edits, index
}

func (v *vm) create(ctx context.Context, c *call) error {
	pins := v.GroupIDs
	v.GroupIDs, v.Address, v.State = types.SetNull(types.StringType), types.StringNull(), types.StringNull()
	if v.DiskMiB.IsUnknown() {
		v.DiskMiB = types.Int64Null()
	}
	retired, err := retiredVMs(ctx, c.connection)
	if err != nil {
		return err
	}
	old := c.retirements.predecessor(retired, v.Name.ValueString())
	if old.ID != "" && !c.retirements.has(old.ID) {
		return v.keepPredecessor(old.ID, errRetiredEarlier)
	}
	err = freeName(ctx, c, retired, v.Name.ValueString(), old.ID)
	if err == nil {
		err = v.createInPlaceOf(ctx, c, outgoingOf(old), pins)
	}
	switch {
	case old.ID != "" && v.ID.IsUnknown():
		return v.keepPredecessor(old.ID, err)
	case outgoingOf(old).HasDisk:
		return v.succeed(ctx, c, old, err)
	}
	return err
}

func (v *vm) createInPlaceOf(ctx context.Context, c *call, old outgoing, pins types.Set) error {
	if err := cmp.Or(checkSeed(v.seed()), checkMayJoin(ctx, c.connection, v.groups()...)); err != nil {
		return err
	}
	groups, err := resolve(ctx, c.connection, v.groups())
	if err != nil {
		return err
	}
	if err := checkPins(pins, groups); err != nil {
		return err
	}
	edits, index := v.creation(old)
	change, standIn, err := c.commitCreation(ctx, edits)
	if standIn != "" {
		v.ID = types.StringValue(standIn + old.mark())
	}
	if err != nil {
		return err
	}
	made := change.Results[index]
	v.ID, v.Address, v.GroupIDs = types.StringValue(string(made.VM)), types.StringValue(made.Address), setOf(groups)
	if _, err = c.cluster.Wait(ctx, change); err != nil {
		return err
	}
	if held := v.observe(ctx, c); held != nil && v.DiskMiB.IsNull() {
		v.DiskMiB = diskSize(held)
	}
	return nil
}

// observe notes the VM's state after a change that has succeeded. A failure must not taint the VM, so it gives nil, and the next refresh mends that.
func (v *vm) observe(ctx context.Context, c *call) *client.VM {
	v.State = types.StringNull()
	held, err := c.VM(ctx, v.id())
	if err != nil {
		return nil
	}
	v.State = types.StringValue(string(held.State))
	return held
}

func diskSize(v *client.VM) types.Int64 {
	if v.DiskMiB == 0 {
		return types.Int64Null()
	}
	return types.Int64Value(int64(v.DiskMiB))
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

func (v *vm) read(ctx context.Context, c *call) error {
	var held *client.VM
	err := await(ctx, "the VM has been told to stop, and may still run", func() (_ bool, err error) {
		held, err = c.VM(ctx, v.id())
		return err == nil && held.State != client.VMStopping && held.LastReport != client.VMStopping, err
	})
	if err != nil {
		return err
	}
	v.ID, v.Address, v.Name = types.StringValue(string(held.ID)), types.StringValue(held.Address), text(v.Name, held.Name)
	v.CPUs, v.MemoryMiB, v.DiskMiB = types.Int64Value(int64(held.CPUs)), types.Int64Value(int64(held.MemoryMiB)), diskSize(held)
	held.Stopped = held.Stopped && !held.Suspended // It is still meant to run, and will when its tenant is resumed.
	v.Stopped, v.State = types.BoolValue(held.Stopped), types.StringValue(string(held.State))
	v.ResizePending, v.DiskLost = trueOrNull(held.ResizePending), trueOrNull(held.DiskLost)
	warnOfState(c, held)
	v.Image, v.Zone = foldedText(v.Image, string(held.Image)), foldedText(v.Zone, held.Zone)
	v.Snapshot = foldedText(v.Snapshot, string(held.FromSnapshot))
	if !held.ZoneRequired {
		v.Zone = types.StringNull()
	}
	if v.spread() != (client.Spread{Group: held.SpreadGroup, Over: held.SpreadOver}) {
		v.SpreadGroup, v.SpreadOver = foldedText(v.SpreadGroup, held.SpreadGroup), types.StringNull()
		if held.SpreadOver == client.OverZones {
			v.SpreadOver = types.StringValue(string(held.SpreadOver))
		}
	}
	if !maps.Equal(v.labels(), held.Labels) {
		v.Labels = types.MapNull(types.StringType)
		if len(held.Labels) > 0 {
			v.Labels = mapOf(held.Labels)
		}
	}
	v.Unsettled = types.SetNull(types.StringType)
	return cmp.Or(v.readGroups(ctx, c, held), v.forgetWrongSeed(ctx, c))
}

// readGroups leaves out the memberships that are a policy's, unless the VM lists them too.
func (v *vm) readGroups(ctx context.Context, c *call, held *client.VM) error {
	var refs, ids []client.GroupID
	for i, g := range held.Groups {
		same := slices.DeleteFunc(v.groups(), func(ref client.GroupID) bool { return !names(string(ref), g, held.GroupNames[i]) })
		if len(same) == 0 {
			isPolicys, known := c.policyMembers.Load(g)
			if !known {
				group, err := c.Group(ctx, g)
				if err != nil && !isMissing(err) {
					return err
				}
				isPolicys = err == nil && policyHasMembers(group)
				c.policyMembers.Store(g, isPolicys)
			}
			if isPolicys == true {
				continue
			}
			same = append(same, client.GroupID(groupReference(g, held.GroupNames[i])))
		}
		refs, ids = append(refs, same...), append(ids, g)
	}
	v.Groups, v.GroupIDs = setOf(refs), setOf(ids)
	return nil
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

// ignoresStop reports whether the last refresh saw a guest run that had been told to stop.
func (v *vm) ignoresStop() bool {
	return v.Stopped.ValueBool() && v.State.ValueString() == string(client.VMRunning)
}

// warnOfState speaks up if what is seen is not what is wanted, since no plan would show that.
func warnOfState(c *call, v *client.VM) {
	wanted := client.VMRunning
	if v.Stopped {
		wanted = client.VMStopped
	}
	switch {
	case v.DiskLost:
		c.warn("A VM's data is gone", "VM %s: %s\n\nNo update mends that, and one that is to start it fails. Give it a disk again, or have Terraform make a new VM, with -replace. "+
			"Until then, stopped = true lets the rest of an apply go on.", v.Name, v.Reason)
	case v.State != wanted:
		c.warn("A VM is not "+string(wanted), "%s", strings.TrimSuffix(fmt.Sprintf("The state of VM %s is %s: %s", v.Name, v.State, v.Reason), ": "))
	case wanted == client.VMRunning && v.Reason != "":
		c.warn("A running VM has a problem", "VM %s: %s", v.Name, v.Reason)
	}
	if len(v.Quarantines) > 0 && !v.Suspended {
		c.warn("A VM is in quarantine", "VM %s is in quarantine, which overrides its rules. To see why, run: palisade vm show %s", v.Name, v.ID)
	}
}

// forgetWrongSeed takes from the state any keys or user data that the VM does not have, so that the plan shows the difference.
func (v *vm) forgetWrongSeed(ctx context.Context, c *call) error {
	if v.SSHKeys.IsNull() && v.UserData.IsNull() {
		return nil
	}
	sameKeys, sameData, err := compareSeed(ctx, c, v.id(), v.seed())
	if err != nil {
		return err
	}
	if !sameKeys {
		v.SSHKeys = types.ListNull(types.StringType)
	}
	if !sameData {
		v.UserData = types.StringNull()
	}
	return nil
}

func compareSeed(ctx context.Context, c *call, target client.VMID, seed client.Seed) (sameKeys, sameData bool, _ error) {
	held, err := c.SeedDigests(ctx, target)
	if err != nil {
		return false, false, err
	}
	given, err := c.Digest(ctx, seed)
	if err != nil {
		return false, false, err
	}
	return held.SSHKeys == given.SSHKeys, held.UserData == given.UserData, nil
}

func (v *vm) update(ctx context.Context, c *call, was *vm) error {
	memberships, err := v.regroup(ctx, c, was)
	if err != nil {
		return err
	}
	if !v.Name.Equal(was.Name) {
		retired, err := retiredVMs(ctx, c.connection)
		if err == nil {
			err = freeName(ctx, c, retired, v.Name.ValueString(), v.id())
		}
		if err != nil {
			return err
		}
	}
	patch, stopsAgain := v.patch(was), false
	if was.ResizePending.ValueBool() || was.ignoresStop() {
		// Asking for what is wanted already waits for the guest. What the plan saw as wanted may have been changed since.
		held, err := c.VM(ctx, v.id())
		if err != nil {
			return err
		}
		if held.ResizePending && patch.CPUs == 0 && patch.MemoryMiB == 0 {
			patch.MemoryMiB = held.MemoryMiB
		}
		stopsAgain = was.ignoresStop() && held.Stopped
	}
	// A resize keeps the power as it is. It comes after a stop and before a start, so that the guest boots once at most.
	edits := []client.Edit{{UpdateVM: &client.UpdateVM{VM: v.id(), VMPatch: patch}}}
	switch {
	case v.Stopped.Equal(was.Stopped) && !stopsAgain:
	case v.Stopped.ValueBool():
		edits = slices.Insert(edits, 0, client.Edit{StopVM: v.id()})
	default:
		edits = append(edits, client.Edit{StartVM: v.id()})
	}
	var touched []client.GroupID
	for _, e := range memberships {
		touched = append(touched, cmp.Or(e.AddMember, e.RemoveMember).Group)
	}
	if touched != nil {
		was.Unsettled = setOf(touched) // for the state, should the change fail
	}
	if err = c.change(ctx, append(edits, memberships...)...); err == nil {
		v.observe(ctx, c)
	}
	return err
}

// labels are as the cluster stores them.
func (v *vm) labels() map[string]string {
	trimmed := map[string]string{}
	for key, value := range textsByKey(v.Labels) {
		trimmed[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	return trimmed
}

func (v *vm) patch(was *vm) client.VMPatch {
	patch := client.VMPatch{SetLabels: map[string]string{}}
	if !v.Name.Equal(was.Name) && !v.Name.IsUnknown() {
		patch.Name = v.Name.ValueStringPointer()
	}
	if !v.CPUs.Equal(was.CPUs) {
		patch.CPUs = int(v.CPUs.ValueInt64())
	}
	if !v.MemoryMiB.Equal(was.MemoryMiB) {
		patch.MemoryMiB = int(v.MemoryMiB.ValueInt64())
	}
	if !v.DiskMiB.Equal(was.DiskMiB) {
		patch.DiskMiB = int(v.DiskMiB.ValueInt64())
	}
	if !v.Zone.Equal(was.Zone) {
		patch.RequiredZone = new(v.Zone.ValueString())
	}
	if v.spread() != was.spread() {
		patch.Spread = new(v.spread())
	}
	labels, formerLabels := v.labels(), was.labels()
	for key, value := range labels {
		if old, had := formerLabels[key]; !had || old != value {
			patch.SetLabels[key] = value
		}
	}
	for key := range formerLabels {
		if _, stays := labels[key]; !stays {
			patch.RemoveLabels = append(patch.RemoveLabels, key)
		}
	}
	return patch
}

// regroup returns the memberships that the plan ends and begins. Any that has been revoked since stays so.
func (v *vm) regroup(ctx context.Context, c *call, was *vm) (edits []client.Edit, _ error) {
	after, err := resolve(ctx, c.connection, v.groups())
	if err != nil {
		return nil, err
	}
	if err := checkPins(v.GroupIDs, after); err != nil {
		return nil, err
	}
	v.GroupIDs = setOf(after)
	before := texts[string](was.GroupIDs.Elements())
	unsettled := texts[string](was.Unsettled.Elements())
	for _, ref := range v.groups() {
		if !slices.Contains(was.groups(), ref) || c.groupNames.has(string(ref)) {
			continue
		}
		if g, err := c.Group(ctx, ref); err != nil {
			return nil, err
		} else if !slices.Contains(before, string(g.ID)) {
			return nil, namePassedOn(string(ref))
		}
	}
	for _, g := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, unsettled)))) {
		if slices.Contains(after, g) {
			continue
		}
		if held, err := c.Group(ctx, client.GroupID(g)); err == nil && !policyHasMembers(held) {
			edits = append(edits, client.Edit{RemoveMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		} else if err != nil && !isMissing(err) {
			return nil, err
		}
	}
	for _, g := range after {
		if !slices.Contains(before, g) || slices.Contains(unsettled, g) {
			if err := checkMayJoin(ctx, c.connection, client.GroupID(g)); err != nil {
				return nil, err
			}
			edits = append(edits, client.Edit{AddMember: &client.Member{Group: client.GroupID(g), VM: v.id()}})
		}
	}
	return edits, nil
}

// delete needs no care for a VM that create_before_destroy has deposed. Terraform destroys that only after a create has succeeded, and so has made a disk.
func (v *vm) delete(ctx context.Context, c *call) error {
	target, err := v.settledID(ctx, c)
	switch {
	case err != nil || target == "":
		return err
	case c.successor != nil:
		return retire(ctx, c, target)
	}
	return c.change(ctx, client.Edit{DeleteVM: target})
}

// settledID returns the VM that the resource stands for, if any, once no create of it can still take effect.
func (v *vm) settledID(ctx context.Context, c *call) (client.VMID, error) {
	if !v.isUnanswered() {
		return v.id(), nil
	}
	standIn, old := cutMark(v.ID.ValueString())
	if old.ID != "" { // A replacement that never arrived must not be made now: the old VM may be in use again.
		if arrived, err := c.spend(ctx, standIn, defaultGroup); err != nil || !arrived {
			return old.ID, err
		}
	}
	edits, index := v.creation(old)
	results, made, err := c.recall(ctx, standIn, edits)
	if !made {
		return old.ID, err
	}
	return results[index].VM, nil
}
