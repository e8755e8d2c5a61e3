package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

const hostHeader = "NAME ID RACK LEASE LAG VMS CPUS MIB NOTES HEARD RELEASE KIND DISK ZONE"

func hostRow(h client.Host) []any {
	var notes []string
	for _, note := range []struct {
		text string
		on   bool
	}{{"witness", h.Witness}, {"cordoned", h.Cordoned}, {"maintenance", h.Maintenance}, {"slow", h.Slow != nil}, {"revoked", h.Revoked}, {"suspended", h.Suspended}, {"cloned", h.Cloned}, {"awaited", h.Awaited}, {"no-new-guests", h.StoreProblem != ""}} {
		if note.on {
			notes = append(notes, note.text)
		}
	}
	return []any{
		h.Name, h.ID, h.Rack, h.Lease, age(h.LagMS), h.VMs,
		fmt.Sprintf("%d/%d", h.UsedCPUs, h.CPUs), fmt.Sprintf("%d/%d", h.UsedMemoryMiB, h.MemoryMiB), strings.Join(notes, ","),
		age(h.HeardAgoMS), cmp.Or(h.Release, unknown), cmp.Or(h.Kind, unknown), hostDisk(h), h.Zone,
	}
}

const unknown = "unknown"

func age(ms *int64) any {
	if ms == nil {
		return unknown
	}
	return time.Duration(*ms) * time.Millisecond
}

func (s *Session) printHost(h *client.Host, err error) error {
	if err != nil {
		return err
	}
	return s.Print(h, func(t Table) {
		t.header(hostHeader)
		t.Row(hostRow(*h)...)
		if h.Slow != nil {
			t.Line("problem: it is slow, so changes of the tenants on it (%d) wait about %v", h.Slow.Tenants, age(&h.Slow.DelayMS))
		}
		if h.StoreProblem != "" {
			t.Line("problem: %s", h.StoreProblem)
		}
	})
}

func hostCommand() *cobra.Command {
	action := func(name, short string, call func(*client.Client, context.Context, client.HostID) (*client.Host, error)) *cobra.Command {
		return Command(name+" HOST", short, func(s *Session, args []string) error {
			return s.printHost(call(s.Client, s.Context(), client.HostID(args[0])))
		})
	}
	off := action("declare-off", "Vouch that a host is powered off, so that nothing waits for it", (*client.Client).DeclareHostOff)
	off.Long = off.Short + ".\n\nIf it is in fact running, it may go on passing traffic that has been revoked. Check its power first."

	return parent("host", "Watch, drain and remove hosts", hostDrain(), hostMaintenance(), off, hostUpdate(), hostFailedVMs(),
		action("show", "Show a host", (*client.Client).Host),
		action("cordon", "Keep new VMs off a host", (*client.Client).CordonHost),
		action("uncordon", "Let a host take new VMs again", (*client.Client).UncordonHost),
		writeCommand("revoke HOST", "Stop accepting a host's certificate, and wait until it passes no traffic", func(s *Session, args []string) error {
			return s.withWriteFlags(func(ctx context.Context, opts []client.WriteOption) error {
				return s.printHost(s.Client.RevokeHost(ctx, client.HostID(args[0]), opts...))
			})
		}),
		Command("list", "List hosts", func(s *Session, _ []string) error {
			return PrintList(s, s.Client.Hosts(s.Context()), hostHeader, hostRow)
		}),
		Command("vms HOST", "List a host's VMs", func(s *Session, args []string) error {
			return PrintList(s, s.Client.HostVMs(s.Context(), client.HostID(args[0])), "TENANT NAME ID STATE ADDRESS IMAGE", func(v client.VM) []any {
				return []any{v.Tenant, v.Name, v.ID, v.State, v.Address, v.Image}
			})
		}),
		Command("remove HOST", "Forget a host that has no VMs", removeHost),
	)
}

// removeHost names the kept disks that are forgotten with the host, since each may be the only copy of its data.
func removeHost(s *Session, args []string) error {
	host := client.HostID(args[0])
	kept, err := client.All(s.Client.Disks(s.Context(), client.DiskFilter{Host: host, State: client.DiskKept}))
	if err != nil {
		return err
	}
	var forgotten strings.Builder
	for _, d := range kept {
		fmt.Fprintf(&forgotten, "; it still has the kept disk %s of VM %s", d.ID, cmp.Or(d.VMName, string(d.VM)))
	}
	if len(kept) > 0 {
		forgotten.WriteString("; `disk list --kept` shows those again if the machine enrols anew")
	}
	return s.printDone(s.Client.RemoveHost(s.Context(), host), "removed %s%s", args[0], forgotten.String())
}

func poolCommand() *cobra.Command {
	var floating bool
	add := writeCommand("add CIDR", "Add a pool, and wait until every host knows of it", func(s *Session, args []string) error {
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Client.AddPool(ctx, client.PoolSpec{CIDR: args[0], Floating: floating}, opts...)
		})
	})
	add.Flags().BoolVar(&floating, "floating", false, "tenants take floating addresses from it, and new VMs get none")
	remove := writeCommand("remove CIDR", "Remove a pool of which no address is in use; they then count as the outside", func(s *Session, args []string) error {
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Client.RemovePool(ctx, args[0], opts...)
		})
	})
	return parent("pool", "Add and remove addresses for VMs; tenants can list the floating pools", add, remove,
		Command("list", "List pools", func(s *Session, _ []string) error {
			return PrintList(s, s.Client.Pools(s.Context()), "CIDR SIZE READY FLOATING FREE RESTING", func(p client.Pool) []any {
				row := []any{p.CIDR, p.Size, p.Ready, p.Floating, "", ""}
				if p.Free != nil {
					row[4], row[5] = *p.Free, p.Resting
				}
				return row
			})
		}),
	)
}

func imageCommand() *cobra.Command {
	return parent("image", "Register disk images; tenants can list them",
		Command("add NAME URL SHA256", "Register an image, which hosts fetch and verify, or give it a new URL", func(s *Session, args []string) error {
			image, err := s.Client.AddImage(s.Context(), client.Image{Name: client.ImageID(args[0]), URL: args[1], SHA256: args[2]})
			if err != nil {
				return err
			}
			return s.Print(image, func(t Table) { t.Line("registered %s", image.Name) })
		}),
		Command("list", "List images", func(s *Session, _ []string) error {
			return PrintList(s, s.Client.Images(s.Context()), "NAME SHA256 URL", func(i client.Image) []any { return []any{i.Name, i.SHA256, i.URL} })
		}),
		Command("remove NAME", "Forget an image that no VM uses", func(s *Session, args []string) error {
			return s.printDone(s.Client.RemoveImage(s.Context(), client.ImageID(args[0])), "removed %s", args[0])
		}),
	)
}
