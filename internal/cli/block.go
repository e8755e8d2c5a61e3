package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/blocklist"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/maximum"
)

const blockHelp = `A block is an address or a network, such as 198.51.100.7 or 198.51.100.0/24, which denies all traffic with it, both ways.
To deny less, write "tcp/22 from CIDR", "udp to CIDR", "tcp/23 with CIDR" or "ingress from CIDR". The direction says who opens the flow.
"egress tcp/25" is for every address, those of the tenant's other VMs too. Several blocks make one atomic change: quote each that has several words.

A file has an address, a network, a range such as 192.0.2.10-192.0.2.20 or a block on each line. A comment after # or ; describes it.
` + listFileHelp

func blockCommand() *cobra.Command {
	var shorten, ifPresent bool
	add := blockWrite("add", "Deny traffic whatever the rules say, and cut its open connections", func(l client.BlockList) client.Edit {
		return client.Edit{AddBlocks: &client.AddBlocks{BlockList: l, Shorten: shorten}}
	})
	add.Flags().BoolVar(&shorten, "shorten", false, "bring forward the end of a block that exists; without this, the later end counts")
	add.Example = "  palisade block add 198.51.100.7 --ttl 1h\n  palisade block add -f scanners.txt --only 'ingress tcp/22'\n  palisade block add egress tcp/25 --default"
	remove := blockWrite("remove", "Lift blocks", func(l client.BlockList) client.Edit {
		return client.Edit{RemoveBlocks: &client.RemoveBlocks{BlockList: l, IfPresent: ifPresent}}
	})
	remove.Flags().BoolVar(&ifPresent, "if-present", false, "pass over those that are not there")
	replace := blockWrite("replace", "Make a list all the blocks of one set", func(l client.BlockList) client.Edit { return client.Edit{SetBlocks: &l} })
	replace.Flags().Bool("empty", false, "lift all of the set's blocks")
	replace.Example = "  palisade block replace --set feed -f drop.txt"
	for _, cmd := range []*cobra.Command{add, replace} {
		cmd.Flags().String("description", "", "why; the tenant sees that of the operator's blocks too")
		coverFlag(cmd)
		ttlFlag(cmd, "how long they last, such as 1h or 7d (default: until they are removed)")
	}
	add.Flags().String("set", "", "the set to put them in (default own)")
	remove.Flags().String("set", "", "the one set to take them from (default: all of the owner's)")
	replace.Flags().String("set", "", "own, or any other word")
	_ = replace.MarkFlagRequired("set") // it is defined above
	for _, cmd := range []*cobra.Command{add, remove} {
		defaultFlag(cmd)
	}
	return parent("block", "Deny addresses or traffic, whatever the rules say", add, remove, replace, blockList())
}

func coverFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("cover-own-vms", false, "also block networks in which the tenant's own VMs get their addresses, which cuts them off from each other")
}

// coverOptions has one option if --cover-own-vms is given, and none otherwise.
func (s *Session) coverOptions() []client.WriteOption {
	if covers, _ := s.Flags().GetBool("cover-own-vms"); covers {
		return []client.WriteOption{client.CoverOwnVMs()}
	}
	return nil
}

func defaultFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("default", false, "the blocks that new tenants get, and no tenant's present ones (operators only)")
}

// ofDefaults reports whether the command is about the blocks that new tenants get.
func (s *Session) ofDefaults() (bool, error) {
	is, _ := s.Flags().GetBool("default")
	for _, name := range []string{"tenant", "set", "by", "ttl", "shorten", "if-present"} {
		if is && s.Flags().Changed(name) {
			return is, fmt.Errorf("--default is about the tenants that are yet to be created, so it has no use for --%s", name)
		}
	}
	return is, nil
}

func blockWrite(verb, short string, edit func(client.BlockList) client.Edit) *cobra.Command {
	var by string
	cmd := writeCommand(verb+" [BLOCK...]", short, func(s *Session, args []string) error {
		ofDefaults, err := s.ofDefaults()
		if err != nil {
			return err
		}
		blocks, err := s.readBlocks(args)
		if err != nil {
			return err
		}
		set, _ := s.Flags().GetString("set")
		e := edit(client.BlockList{Blocks: blocks, By: client.Role(by), Set: client.RuleSetID(set), CoverOwnVMs: s.coverOptions() != nil})
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			switch {
			case ofDefaults && e.AddBlocks != nil:
				return s.Client.AddDefaultBlocks(ctx, blocks, append(opts, s.coverOptions()...)...)
			case ofDefaults:
				return s.Client.RemoveDefaultBlocks(ctx, blocks, opts...)
			}
			change, err := s.Tenant.Change(ctx, []client.Edit{e}, opts...)
			if change != nil && len(change.Results) > 0 {
				s.noteBlocks(e.RemoveBlocks != nil, change.Results[0].Blocks)
			}
			return change, err
		})
	})
	cmd.Long = short + ".\n\n" + blockHelp
	listFileFlags(cmd)
	cmd.Flags().String("only", "", "the direction and `traffic` of those that give none, such as 'ingress tcp/22'")
	cmd.Flags().StringVar(&by, "by", "", "whose they are: tenant, or operator for those that the tenant cannot lift (default: your token's role)")
	return cmd
}

// readBlocks gathers those of the arguments and of the file, as the flags complete them.
func (s *Session) readBlocks(args []string) ([]client.Block, error) {
	only, _ := s.Flags().GetString("only")
	list, err := blocklist.New(only)
	if err != nil {
		return nil, fmt.Errorf("--only: %w", err)
	}
	if err := list.ReadArguments(args); err != nil {
		return nil, err
	}
	if err := s.readListFile(list); err != nil {
		return nil, err
	}
	if list.Abridged > 0 {
		fmt.Fprintf(s.ErrOrStderr(), "cutting the long descriptions (%d) to %d bytes\n", list.Abridged, maximum.TextLength)
	}
	switch empty, _ := s.Flags().GetBool("empty"); {
	case empty && len(list.Blocks) > 0:
		return nil, errors.New("give blocks or --empty, and not both")
	case !empty && len(list.Blocks) == 0: // a download that failed must not lift a whole set
		return nil, errors.New("no block is given: name some, or a --file that has some; to lift a whole set, use `block replace --set SET --empty`")
	}
	term, err := s.term()
	for i := range list.Blocks {
		b := &list.Blocks[i]
		if b.Term != (client.Term{}) && term != (client.Term{}) {
			return nil, fmt.Errorf("the block of %s has an end of its own: give that or --ttl, and not both", b.CIDR)
		}
		b.Description, b.Term = cmp.Or(b.Description, s.description()), cmp.Or(b.Term, term)
	}
	return list.Blocks, err
}

// noteBlocks keeps an edit from passing for more than it did, or for less.
func (s *Session) noteBlocks(lifts bool, did client.BlockCounts) {
	switch {
	case did.Outlasting == 0:
	case did.Removed > 0 || lifts:
		fmt.Fprintf(s.ErrOrStderr(), "still blocked by another set or owner: %d; `palisade block list ADDRESS` says whose\n", did.Outlasting)
	default:
		fmt.Fprintf(s.ErrOrStderr(), "blocked for longer already, and left so: %d; --shorten brings their end forward\n", did.Outlasting)
	}
}

func blockList() *cobra.Command {
	var by, set string
	description := func(b client.Block) string { return *cmp.Or(b.Description, new("")) }
	cmd := Command("list [ADDRESS]", "List the blocks, or those that hold an address", func(s *Session, args []string) error {
		ofDefaults, err := s.ofDefaults()
		switch {
		case err != nil:
			return err
		case ofDefaults && len(args) > 0:
			return errors.New("the default blocks are few, and are listed whole: leave the address out")
		case !ofDefaults:
			filter := client.BlockFilter{Address: strings.Join(args, ""), By: client.Role(by), Set: client.RuleSetID(set)}
			return PrintList(s, s.Tenant.Blocks(s.Context(), filter), "BLOCK BY SET SINCE STATE DESCRIPTION", func(b client.Block) []any {
				return []any{ruletext.FormatBlock(b), b.By, b.Set, b.Since, map[bool]string{false: "enforced", true: "pending"}[b.Pending], description(b)}
			})
		}
		defaults, err := s.Client.DefaultBlocks(s.Context())
		if err != nil {
			return err
		}
		return s.Print(defaults.Blocks, func(t Table) {
			t.Row("BLOCK", "DESCRIPTION")
			for _, b := range defaults.Blocks {
				t.Row(ruletext.FormatBlock(b), description(b))
			}
		})
	})
	cmd.Flags().StringVar(&by, "by", "", "only those of the tenant, or of the operator")
	cmd.Flags().StringVar(&set, "set", "", "only those of one set")
	defaultFlag(cmd)
	return cmd
}
