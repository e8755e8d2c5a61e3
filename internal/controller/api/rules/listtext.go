package rules

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/blocklist"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
)

const (
	// maxListText holds a list's most entries, one on each line.
	maxListText = 1 << 20
	// listTextGrowth is how many times its size the densest text takes while it is read. A range stands for many entries, so a short one may make the longest answer.
	listTextGrowth, longestAnswer = 96, 8 << 20
)

// ListText is a list as somebody has typed or pasted it.
type ListText struct {
	As   string `json:"as" doc:"entries, for an address list, or blocks."`
	Text string `json:"text" doc:"Lines, a table or JSON, as the command line reads them from a file. It can have 1 MiB."`
}

// ListRead is what a ListText says.
type ListRead struct {
	Entries []string       `json:"entries,omitempty"`
	Blocks  []client.Block `json:"blocks,omitempty"`
	IPv6    int            `json:"ipv6,omitempty" doc:"How many entries were passed over, since VMs have only IPv4."`
}

func (s routes) listTextRoute() {
	frame.Route(s.Server, frame.Op("read-list", "POST "+frame.TenantPath+"/read-list", frame.Members, "Say which entries or blocks a text has, and change nothing"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			Body ListText
		}) (*frame.Reply[ListRead], error) {
			if len(in.Body.Text) > maxListText {
				return nil, frame.Fail(client.CodeTooLarge, "text", "the text is over %d MiB: give it to the command line as a file", maxListText>>20)
			}
			if err := frame.CallerOf(ctx).Charge(listTextGrowth*len(in.Body.Text) + longestAnswer); err != nil {
				return nil, err
			}
			out := &frame.Reply[ListRead]{}
			return out, s.Labour(ctx, func() (err error) {
				out.Body, err = in.Body.read()
				return err
			})
		})
}

func (t ListText) read() (ListRead, error) {
	list := new(blocklist.List)
	if t.As == "entries" {
		list = blocklist.NewAddressList()
	} else if t.As != "blocks" {
		return ListRead{}, frame.Fail(client.CodeInvalid, "as", `%.40q is neither "entries" nor "blocks"`, t.As)
	}
	list.Bound()
	err := list.ReadFile(t.Text)
	if err == nil && len(list.Entries)+len(list.Blocks) == 0 {
		err = blocklist.ErrNoEntry
	}
	if err != nil {
		return ListRead{}, frame.Fail(client.CodeInvalid, "text", "%v", err)
	}
	return ListRead{list.Entries, list.Blocks, list.IPv6}, nil
}
