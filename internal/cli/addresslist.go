package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/blocklist"
)

const addressListHelp = `An entry is an address, a network, or a range such as 192.0.2.10-192.0.2.20. A file has one on each line, and comments after # or ;.
` + listFileHelp + `

The entries replace all that the list has, as one change. An address that stays loses no packet, and one that leaves is cut off before the command returns.
A list holds only outside addresses: to admit the tenant's own VMs, name their group.`

func addressListCommand() *cobra.Command {
	remove := editCommand("delete LIST...", "Delete address lists that no rule names", func(_ *Session, args []string) ([]client.Edit, error) {
		return each(args, func(name string) client.Edit {
			return client.Edit{DeleteAddressList: &client.DeleteAddressList{Name: name}}
		}), nil
	})
	return parent("address-list", "Name some outside addresses, so that rules can share them", addressListPut(), addressListList(), addressListShow(), remove)
}

func addressListPut() *cobra.Command {
	var dryRun bool
	var ifMatch string
	cmd := writeCommand("put LIST [ENTRY...]", "Make an address list, or swap its entries", func(s *Session, args []string) error {
		if err := s.checkDryRunFlags(dryRun); err != nil {
			return err
		}
		if _, err := netip.ParseAddr(args[0]); err == nil {
			return fmt.Errorf("%s is an address: name the list first, as in \"address-list put office %[1]s\"", args[0])
		}
		entries, err := s.readEntries(args[1:])
		if err != nil {
			return err
		}
		put := &client.PutAddressList{Name: args[0], IfMatch: ifMatch, AddressListSpec: client.AddressListSpec{Entries: entries, Description: s.description()}}
		if dryRun {
			return s.previewList(put)
		}
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Tenant.Change(ctx, []client.Edit{{PutAddressList: put}}, opts...)
		})
	})
	cmd.Long = cmd.Short + ".\n\n" + addressListHelp
	cmd.Example = "  palisade address-list put office 192.0.2.0/24 198.51.100.7\n  palisade rule add web ingress tcp/22 from @office\n" +
		"  palisade address-list put cdn -f ip-ranges.json --select service=CLOUDFRONT"
	listFileFlags(cmd)
	cmd.Flags().Bool("empty", false, "leave the list with no entries")
	cmd.Flags().String("description", "", "what it is for (default: as it is)")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what access would open and close, and change nothing")
	cmd.Flags().StringVar(&ifMatch, "if-match", "", "refuse if the list has changed since \"address-list show\" printed this `etag`")
	return cmd
}

// readEntries gathers those of the arguments and of the file.
func (s *Session) readEntries(args []string) ([]string, error) {
	list := blocklist.NewAddressList()
	if err := list.ReadEntries(args); err != nil {
		return nil, err
	}
	if err := s.readListFile(list); err != nil {
		return nil, err
	}
	switch empty, _ := s.Flags().GetBool("empty"); {
	case empty && len(list.Entries) > 0:
		return nil, errors.New("give entries or --empty, and not both")
	case !empty && len(list.Entries) == 0:
		return nil, errors.New("no IPv4 entry is given: name some, or a --file that has some; to empty the list, use --empty")
	}
	return list.Entries, nil
}

func (s *Session) previewList(put *client.PutAddressList) error {
	preview, err := s.Tenant.Preview(s.Context(), []client.Edit{{PutAddressList: put}})
	if err != nil {
		return err
	}
	return s.Print(preview, func(t Table) {
		for _, line := range preview.AddressLists {
			t.Line("%s", line)
		}
		for _, e := range preview.Closes {
			drawAccess(t, "close", e.Access)
		}
		for _, e := range preview.Opens {
			drawAccess(t, "open", e.Access)
		}
		if preview.Partial {
			t.Line("and more than there is room to list")
		} else if len(preview.Opens)+len(preview.Closes) == 0 {
			t.Line("no access would open or close")
		}
		t.Line("nothing was changed")
	})
}

func addressListList() *cobra.Command {
	return Command("list [ADDRESS]", "List the address lists, or those that hold an address", func(s *Session, args []string) error {
		return PrintList(s, s.Tenant.AddressLists(s.Context(), strings.Join(args, "")), "NAME ENTRIES STATE USED_BY DESCRIPTION", func(l client.AddressList) []any {
			return []any{l.Name, l.Size, listState(&l), strings.Join(l.UsedBy, ","), l.Description}
		})
	})
}

func listState(l *client.AddressList) string {
	if l.Pending {
		return "pending"
	}
	return "enforced"
}

// addressListShow writes a file that put takes back.
func addressListShow() *cobra.Command {
	return Command("show LIST", "Show an address list, as a file for put", func(s *Session, args []string) error {
		l, err := s.Tenant.AddressList(s.Context(), args[0])
		if err != nil {
			return err
		}
		return s.Print(l, func(t Table) {
			t.Row("# name", l.Name)
			t.Row("# description", l.Description)
			t.Row("# used by", strings.Join(l.UsedBy, ", "))
			t.Row("# entries", fmt.Sprintf("%d, %s", l.Size, listState(l)))
			t.Row("# etag", bareETag(l.ETag))
			for _, entry := range l.Entries {
				t.Line("%s", entry)
			}
		})
	})
}
