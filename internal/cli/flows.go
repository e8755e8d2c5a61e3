package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

func vmFlows() *cobra.Command {
	var q client.FlowsQuery
	cmd := Command("flows VM", "List a VM's connections with their rules, and its recent refusals", func(s *Session, args []string) error {
		flows, err := s.Tenant.Flows(s.Context(), client.VMID(args[0]), q)
		if err != nil {
			return err
		}
		return s.Print(flows, func(t Table) {
			drawConnections(t, flows)
			t.Line("")
			drawRefusals(t, flows)
			drawGaps(t, flows.Gaps)
		})
	})
	cmd.Long = "List a running VM's live connections, with the rules that admit each, and the packets to and from it that were refused in the last hour. The latest come first."
	cmd.Flags().StringVar(&q.Peer, "peer", "", "only the flows with this VM or address")
	cmd.Flags().IntVar(&q.Limit, "limit", 100, "the most connections, and the most refusals, up to 1000")
	return cmd
}

func drawConnections(t Table, flows *client.Flows) {
	if flows.TotalConnections == 0 {
		t.Line("No live connection was found.")
		return
	}
	t.header("DIRECTION TRAFFIC PEER SOURCE-PORT PUBLIC STATE IDLE RULES")
	for _, c := range flows.Connections {
		state, rules := c.State, []string(nil)
		for _, m := range []*client.Match{c.Egress, c.Ingress} {
			if m != nil {
				rules = append(rules, fmt.Sprintf("%s: %s", m.GroupName, ruletext.Format(m.Rule)))
			}
		}
		if !c.Allowed {
			state = "cut"
		}
		t.Row(c.Direction, c.Traffic, peerOf(c.FlowEnds), c.SourcePort, c.Public, state, time.Duration(c.IdleSeconds)*time.Second, cmp.Or(strings.Join(rules, "; "), c.Reason))
	}
	drawRest(t, len(flows.Connections), flows.TotalConnections)
}

func drawRefusals(t Table, flows *client.Flows) {
	if flows.TotalRefusals == 0 {
		t.Line("No refusal of the last hour was found.")
		return
	}
	t.header("REFUSED DIRECTION TRAFFIC PEER SOURCE-PORT PACKETS REASON MEANING")
	for _, r := range flows.Refusals {
		t.Row(r.At, r.Direction, r.Traffic, peerOf(r.FlowEnds), r.SourcePort, r.Packets, r.Reason, r.Description)
	}
	drawRest(t, len(flows.Refusals), flows.TotalRefusals)
}

func peerOf(e client.FlowEnds) string {
	name := cmp.Or(e.PeerName, strings.Join(e.DNSNames, ", "))
	if name == "" {
		return e.Peer
	}
	return fmt.Sprintf("%s (%s)", name, e.Peer)
}

func drawRest(t Table, shown, total int) {
	if total > shown {
		t.Line("Those are the latest %d of %d: see --peer and --limit.", shown, total)
	}
}

func drawGaps(t Table, gaps []string) {
	for _, gap := range gaps {
		t.Line("Gap: %s.", gap)
	}
}
