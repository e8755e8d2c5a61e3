package cli

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func vmCommand() *cobra.Command {
	action := func(name, short string, edit func(client.VMID) client.Edit) *cobra.Command {
		return editCommand(name+" VM...", short, func(_ *Session, args []string) ([]client.Edit, error) { return each(args, edit), nil })
	}
	cmd := parent("vm", "Create, run and delete VMs",
		vmCreate(), vmList(), vmShow(), vmUpdate(), vmSpreadGroups(), vmMove(), vmMoves(), vmRestore(), vmRecover(), vmConsole(), vmConsoleLog(), vmRescue(), vmUnrescue(), vmProbe(), vmDrops(), vmFlows(),
		action("start", "Start VMs", func(v client.VMID) client.Edit { return client.Edit{StartVM: v} }),
		vmPower("stop", "Shut VMs down, keeping their addresses and disks", func(v client.VMID) client.Edit { return client.Edit{StopVM: v} }),
		vmPower("reboot", "Shut VMs down and start them again", func(v client.VMID) client.Edit { return client.Edit{RebootVM: v} }),
		action("delete", "Delete VMs, with their disks", func(v client.VMID) client.Edit { return client.Edit{DeleteVM: v} }),
	)
	cmd.AddCommand(append(vmQuarantineCommands(), vmLimit())...)
	return cmd
}

const forceUsage = "cut the power at once; a guest loses what it has not yet written"

func vmPower(name, short string, edit func(client.VMID) client.Edit) *cobra.Command {
	var force bool
	cmd := editCommand(name+" VM...", short, func(_ *Session, args []string) ([]client.Edit, error) {
		edits := each(args, edit)
		for i := range edits {
			edits[i].Force = force
		}
		return edits, nil
	})
	cmd.Long = short + ".\n\nThis presses a guest's power button. If the guest still runs a minute later, the command fails, and the guest keeps its power."
	cmd.Flags().BoolVar(&force, "force", false, forceUsage)
	return cmd
}

// maxCount is the most VMs that one change creates.
const maxCount = 1000

func vmCreate() *cobra.Command {
	var spec client.VMSpec
	var count int
	var groups, keyFiles []string
	var userDataFile string
	var labels labels
	var safeguards func() (client.Safeguards, error)
	cmd := editCommand("create NAME...", "Create VMs, and wait until they run", func(s *Session, names []string) (_ []client.Edit, err error) {
		if spec.Safeguards, err = safeguards(); err != nil {
			return nil, err
		}
		if err := s.checkSize(); err != nil {
			return nil, err
		}
		if spec.Labels, err = labels.values(); err != nil {
			return nil, err
		}
		if s.Flags().Changed("count") {
			if len(names) > 1 || count < 1 || count > maxCount {
				return nil, fmt.Errorf("--count takes one name, and a number from 1 to %d", maxCount)
			}
			stem := names[0]
			names = make([]string, count)
			for i := range names {
				names[i] = fmt.Sprintf("%s-%d", stem, i+1)
			}
		}
		if s.Flags().Changed("group") {
			spec.Groups = groupIDs(groups)
		}
		if spec.SSHKeys, err = s.readKeys(keyFiles); err != nil {
			return nil, err
		}
		if userDataFile != "" {
			spec.UserData, err = s.readUserData(userDataFile)
		}
		return each(names, func(name string) client.Edit {
			named := spec
			named.Name = name
			return client.Edit{CreateVM: &named}
		}), err
	})
	f := cmd.Flags()
	f.IntVar(&count, "count", 1, "create NAME-1, NAME-2 and so on")
	f.StringSliceVarP(&groups, "group", "g", nil, `its groups (default: the group named default; "" for none)`)
	f.IntVar(&spec.CPUs, "cpus", 0, "virtual CPUs (default 1)")
	f.Var((*mebibytes)(&spec.MemoryMiB), "memory", "memory, in MiB or such as 8G (default 512)")
	f.Var((*mebibytes)(&spec.DiskMiB), "disk", "the size of its disk, in MiB or such as 40G (default: that of its image or snapshot)")
	f.VarP(&labels, "label", "l", "labels, as key=value")
	f.StringVar((*string)(&spec.Image), "image", "", "the image to boot")
	f.StringVar((*string)(&spec.FromSnapshot), "from-snapshot", "", "a `snapshot` to make its disk of, in place of an image")
	f.StringArrayVar(&keyFiles, "ssh-key", nil, "a `file` of public keys: OpenSSH, RFC 4716 or PEM")
	f.StringVar(&userDataFile, "user-data", "", "a `file` for cloud-init, which may be in gzip or base64")
	f.StringVar(&spec.Zone, "zone", "", "the zone that it must be in (default: any)")
	f.StringVar(&spec.SpreadGroup, "spread-group", "", "a `name` of your choice; VMs that have the same one never share a host")
	f.StringVar((*string)(&spec.SpreadOver), "spread-over", "", spreadOverUsage)
	f.StringVar((*string)(&spec.Host), "host", "", "the host to place it on (operators only)")
	safeguards = safeguardFlags(cmd)
	return cmd
}

// checkSize refuses a zero, which a request would leave out.
func (s *Session) checkSize() error { return s.checkAtLeastOne("cpus", "memory", "disk") }

func (s *Session) checkAtLeastOne(flags ...string) error {
	for _, name := range flags {
		if numberFlag(s.Command, name) < 1 && s.Flags().Changed(name) {
			return fmt.Errorf("--%s must be at least 1", name)
		}
	}
	return nil
}

func groupIDs(names []string) []client.GroupID {
	ids := make([]client.GroupID, len(names))
	for i, name := range names {
		ids[i] = client.GroupID(name)
	}
	return ids
}

func vmUpdate() *cobra.Command {
	var patch client.VMPatch
	var name, zone string
	var spread client.Spread
	var groups []string
	var labels labels
	var safeguards func() (client.Safeguards, error)
	cmd := editCommand("update VM", "Change a VM's name, labels, groups, size, backups or ttl", func(s *Session, args []string) (_ []client.Edit, err error) {
		if patch.Safeguards, err = safeguards(); err != nil {
			return nil, err
		}
		if patch.SetLabels, err = labels.values(); err != nil {
			return nil, err
		}
		if s.Flags().Changed("name") {
			patch.Name = &name
		}
		if s.Flags().Changed("group") {
			patch.Groups = new(groupIDs(groups))
		}
		if s.Flags().Changed("zone") {
			patch.RequiredZone = &zone
		}
		if s.Flags().Changed("spread-group") || spread.Over != "" {
			patch.Spread = &spread
		}
		return []client.Edit{{UpdateVM: &client.UpdateVM{VM: client.VMID(args[0]), VMPatch: patch}}}, s.checkSize()
	})
	f := cmd.Flags()
	f.StringVar(&name, "name", "", "its new name")
	f.StringSliceVarP(&groups, "group", "g", nil, `all its groups ("" for none)`)
	f.VarP(&labels, "label", "l", "labels to set, as key=value")
	f.StringSliceVar(&patch.RemoveLabels, "remove-label", nil, "keys of labels to remove")
	f.IntVar(&patch.CPUs, "cpus", 0, "virtual CPUs; restarts it unless it is stopped")
	f.Var((*mebibytes)(&patch.MemoryMiB), "memory", "memory, in MiB or such as 8G; restarts it unless it is stopped")
	f.Var((*mebibytes)(&patch.DiskMiB), "disk", "a larger size for its disk, in MiB or such as 40G")
	f.StringVar(&zone, "zone", "", `the zone that it is in, to keep it there ("" to let it be moved to any)`)
	f.StringVar(&spread.Group, "spread-group", "", `a spread group that its present host suits ("" for none)`)
	f.StringVar((*string)(&spread.Over), "spread-over", "", spreadOverUsage)
	safeguards = safeguardFlags(cmd)
	cmd.MarkFlagsOneRequired("name", "group", "label", "remove-label", "cpus", "memory", "disk", "zone", "spread-group", "snapshot-every", "keep", "protect", "recover", "ttl")
	return cmd
}

func vmList() *cobra.Command {
	var filter client.VMFilter
	cmd := Command("list", "List VMs", func(s *Session, _ []string) error {
		filter.State = client.VMState(fold.Text(filter.State))
		return s.printVMs(s.Tenant.VMs(s.Context(), filter))
	})
	cmd.Flags().VarP((*labels)(&filter.Labels), "label", "l", "only VMs with all these labels, each as key or key=value")
	cmd.Flags().StringVar((*string)(&filter.State), "state", "", "only VMs in this state")
	cmd.Flags().StringVar(&filter.Zone, "zone", "", "only VMs in this zone")
	cmd.Flags().StringVar(&filter.SpreadGroup, "spread-group", "", "only VMs of this spread group")
	return cmd
}

func (s *Session) printVMs(vms iter.Seq2[client.VM, error]) error {
	return PrintList(s, vms, "NAME ID STATE ADDRESS CPUS MIB GROUPS HOST FLOATING LABELS ZONE", func(v client.VM) []any {
		if len(v.Quarantines) > 0 {
			v.State += client.VMState("," + quarantineMark(v.Quarantines))
		}
		if v.Rescue != nil {
			v.State += ",rescue"
		}
		if s := v.SnapshotSchedule; s != nil && (s.Late || s.Failing) {
			v.State += ",snapshots-late"
		}
		if s := v.SnapshotSchedule; s != nil && (s.KeepsAll || v.RecoveryPaused) {
			v.State += ",schedule-paused"
		}
		if v.AtFlowLimit {
			v.State += ",at-flow-limit"
		}
		return []any{v.Name, v.ID, v.State, v.Address, v.CPUs, v.MemoryMiB, strings.Join(v.GroupNames, ","), v.HostName, v.FloatingAddress, labelText(v.Labels), v.Zone}
	})
}

func labelText(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ",")
}

func vmShow() *cobra.Command {
	return Command("show VM", "Show a VM", func(s *Session, args []string) error {
		v, err := s.Tenant.VM(s.Context(), client.VMID(args[0]))
		if err != nil {
			return err
		}
		return s.Print(v, func(t Table) {
			t.Row("name", v.Name)
			t.Row("id", v.ID)
			t.Row("state", strings.TrimSuffix(string(v.State)+": "+v.Reason, ": "))
			if v.Stopped && v.State != client.VMStopped {
				t.Row("wanted", "off")
			}
			if len(v.Quarantines) > 0 {
				t.Row("cut off by", quarantineText(v.Quarantines))
			}
			t.Row("address", v.Address)
			if v.FloatingAddress != "" {
				t.Row("floating", v.FloatingAddress)
			}
			t.Row("groups", strings.Join(v.GroupNames, ", "))
			t.Row("size", fmt.Sprintf("%d CPUs, %d MiB", v.CPUs, v.MemoryMiB))
			t.Row("image", v.Image)
			if v.FromSnapshot != "" {
				t.Row("from snapshot", v.FromSnapshot)
			}
			if v.Image != "" || v.FromSnapshot != "" {
				t.Row("disk", diskSize(v.DiskMiB))
			}
			drawSafeguards(t, v)
			if v.Rescue != nil {
				t.Row("rescue image", v.Rescue.Image)
				t.Row("rescue disk", diskSize(v.Rescue.DiskMiB))
			}
			drawLimits(t, v.Limits, v.Image != "" || v.FromSnapshot != "")
			if v.LimitsMark != "" {
				t.Row("limits kept by", v.LimitsMark)
			}
			t.Row("labels", labelText(v.Labels))
			drawPlacement(t, v)
			if v.Host != "" {
				t.Row("host", v.HostName)
			}
			t.Row("created", v.Created)
		})
	})
}

func vmConsoleLog() *cobra.Command {
	return Command("console-log VM", "Show the end of a VM's console output", func(s *Session, args []string) error {
		log, err := s.Tenant.ConsoleLog(s.Context(), client.VMID(args[0]))
		if err != nil {
			return err
		}
		if s.wantsJSON() {
			return s.printJSON(log, "  ")
		}
		_, err = io.WriteString(s.OutOrStdout(), escape(strings.ReplaceAll(log.Text, "\r\n", "\n"), "\n\t", goEscape))
		return err
	})
}
