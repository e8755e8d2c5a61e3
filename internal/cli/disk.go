package cli

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/docker/go-units"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func diskCommand() *cobra.Command {
	reset := editCommand("reset VM...", "Erase the disks of stopped or failed VMs, so that they start again from their images",
		func(_ *Session, args []string) ([]client.Edit, error) {
			return each(args, func(v client.VMID) client.Edit { return client.Edit{ResetDisk: v} }), nil
		})
	remove := Command("delete DISK...", "Delete kept disks, by their ids", func(s *Session, args []string) error {
		token, err := s.Client.WhoAmI(s.Context())
		if err != nil {
			return err
		}
		deleteDisk := s.Client.DeleteDisk
		if token.Tenant != "" {
			deleteDisk = s.Tenant.DeleteDisk
		} else if err := s.checkDisksOfTenant(args...); err != nil {
			return err
		}
		for _, disk := range args {
			if err := s.printDone(deleteDisk(s.Context(), client.DiskID(disk)), "its host has been told to delete %s", disk); err != nil {
				return err
			}
		}
		return nil
	})
	cutPower := Command("cut-power DISK", "End a guest that still runs on a kept disk (operators only)", func(s *Session, args []string) error {
		if err := s.checkDisksOfTenant(args[0]); err != nil {
			return err
		}
		return s.printDone(s.Client.CutPowerOnDisk(s.Context(), client.DiskID(args[0])), "its host has been told to cut the power of any guest on %s", args[0])
	})
	return parent("disk", "List, export, import, reset and delete VMs' disks", diskList(), diskExport(), diskImport(), reset, diskAccept(), cutPower, remove)
}

func diskAccept() *cobra.Command {
	return Command("accept VM", "Let a VM go on with an old copy of its disk, without its later writes (operators only)", func(s *Session, args []string) error {
		disk, err := diskNamed(s, args[0])
		if err != nil {
			return err
		}
		return s.printDone(s.Client.AcceptDisk(s.Context(), disk), "its host has been told to go on with what it has of %s", disk)
	})
}

// checkDisksOfTenant comes before a route of the whole fleet, which would take another tenant's disk though the operator has named one.
func (s *Session) checkDisksOfTenant(ids ...string) error {
	if tenantFlag(s.Command) == "" {
		return nil
	}
	own := map[string]bool{}
	for d, err := range s.Tenant.Disks(s.Context()) {
		if err != nil {
			return err
		}
		own[string(d.ID)] = true
	}
	for _, disk := range ids {
		if !own[fold.Text(disk)] {
			return fmt.Errorf("tenant %s has no disk %s: name its tenant, or none with --tenant or PALISADE_TENANT", tenantFlag(s.Command), disk)
		}
	}
	return nil
}

// diskNamed takes a disk's id, or the VM that boots from the disk.
func diskNamed(s *Session, name string) (client.DiskID, error) {
	if _, isID := id.ParseDisk(name); isID {
		return client.DiskID(name), s.checkDisksOfTenant(name)
	}
	vm, err := s.Tenant.VM(s.Context(), client.VMID(name))
	if err != nil {
		return "", err
	}
	for d, err := range s.Tenant.Disks(s.Context()) {
		if err != nil || d.VM == vm.ID && (d.State == client.DiskReady || d.State == client.DiskNew) {
			return d.ID, err
		}
	}
	return "", fmt.Errorf("VM %s has no disk", vm.Name)
}

func diskList() *cobra.Command {
	var all, kept bool
	var filter client.DiskFilter
	cmd := Command("list", "List the tenant's disks, or for an operator all", func(s *Session, _ []string) error {
		if kept {
			filter.State = client.DiskKept
		}
		if !all && tenantFlag(s.Command) == "" {
			token, err := s.Client.WhoAmI(s.Context())
			if err != nil {
				return err
			}
			all = token.Tenant == ""
		}
		disks := s.Tenant.Disks(s.Context())
		if all || filter.Host != "" {
			disks = s.Client.Disks(s.Context(), filter)
		}
		disks = disksThat(disks, func(d client.Disk) bool { return !kept || d.State == client.DiskKept })
		if s.Flags().Changed("tenant") {
			named, err := s.Tenant.Get(s.Context())
			if err != nil {
				return err
			}
			disks = disksThat(disks, func(d client.Disk) bool { return d.Tenant == named.ID })
		}
		return PrintList(s, disks, "ID STATE SIZE TENANT VM HOST GENERATION PROBLEM", func(d client.Disk) []any {
			if d.Stray {
				d.State += ",stray"
			}
			if d.Replaced {
				d.State += ",replaced"
			}
			return []any{d.ID, d.State, diskSize(d.SizeMiB), cmp.Or(d.TenantName, string(d.Tenant)), cmp.Or(d.VMName, string(d.VM)), d.HostName, d.Generation, cmp.Or(d.Problem, d.KeptBecause)}
		})
	})
	cmd.Flags().BoolVar(&all, "all", false, "those of all tenants, and those that no VM has (operators only)")
	cmd.Flags().BoolVar(&kept, "kept", false, "only those that no VM has")
	cmd.Flags().StringVar((*string)(&filter.Host), "host", "", "all those on this host (operators only)")
	return cmd
}

func disksThat(disks iter.Seq2[client.Disk, error], keep func(client.Disk) bool) iter.Seq2[client.Disk, error] {
	return func(yield func(client.Disk, error) bool) {
		for d, err := range disks {
			if (err != nil || keep(d)) && !yield(d, err) {
				return
			}
		}
	}
}

func diskSize(mib int) string {
	if mib == 0 {
		return unknown
	}
	return units.BytesSize(float64(mib) * units.MiB)
}

// hostDisk is how much of its offer a host's disks have reserved. Only a host of real guests has any.
func hostDisk(h client.Host) string {
	if h.DiskMiB == 0 && h.UsedDiskMiB == 0 {
		return ""
	}
	return fmt.Sprintf("%s/%s", units.BytesSize(float64(h.UsedDiskMiB)*units.MiB), units.BytesSize(float64(h.DiskMiB)*units.MiB))
}

// diskOffer is a flag for an amount of disk, which is zero for "auto".
type diskOffer struct{ mebibytes }

func (o *diskOffer) Set(text string) error {
	if fold.Text(text) == "auto" {
		o.mebibytes = 0
		return nil
	}
	if err := o.mebibytes.Set(text); err != nil || o.mebibytes > 0 {
		return err
	}
	return errors.New("give at least 1 MiB, or auto; to keep new VMs off a host, cordon it")
}

func hostUpdate() *cobra.Command {
	var patch client.HostPatch
	var disk diskOffer
	cmd := Command("update HOST", "Change a host's zone or what it offers, or accept its store", func(s *Session, args []string) error {
		if err := s.checkAtLeastOne("cpus", "memory"); err != nil {
			return err
		}
		if s.Flags().Changed("disk") {
			patch.DiskMiB = new(int(disk.mebibytes))
		}
		return s.printHost(s.Client.UpdateHost(s.Context(), client.HostID(args[0]), patch))
	})
	f := cmd.Flags()
	f.IntVar(&patch.CPUs, "cpus", 0, "the CPUs to offer to VMs")
	f.Var((*mebibytes)(&patch.MemoryMiB), "memory", "the memory to offer, in MiB or such as 64G")
	f.Var(&disk, "disk", "the room to offer to disks, in MiB or such as 2T; auto is nine tenths of its store")
	f.BoolVar(&patch.Overcommit, "overcommit", false, "let --disk be more than its store holds; if that fills, guests that write are paused")
	f.BoolVar(&patch.AcceptStore, "accept-store", false, "take what is in its qemu/ now as its store, even if that is empty or an old copy; old disks in there stay off until each is accepted")
	f.StringVar(&patch.Zone, "zone", "", "the zone that it stands in")
	cmd.MarkFlagsOneRequired("cpus", "memory", "disk", "accept-store", "zone")
	return cmd
}
