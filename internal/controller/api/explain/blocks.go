package explain

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// blocks lists those that deny one VM its side of the flow.
func (q *question) blocks(d policy.Direction, self, peer end) []*model.Block {
	if self.vm == nil {
		return nil
	}
	return slices.DeleteFunc(q.st.BlocksHolding(q.tenant, peer.addr), func(b *model.Block) bool {
		return !b.Flows.Matches(d, q.proto, q.port, peer.addr) || peer.name != "" && b.Flows.CIDR.Bits != 0
	})
}

// noteBlocks reports whether any block denies the side, and names the first few.
func (q *question) noteBlocks(side *client.Side, d policy.Direction, self, peer end) bool {
	blocks := q.blocks(d, self, peer)
	if len(blocks) == 0 {
		return false
	}
	var texts []string
	for _, b := range blocks[:min(len(blocks), view.NamedInProblem)] {
		shown := view.Block(q.st.Calendar(), b)
		side.Blocks, texts = append(side.Blocks, shown), append(texts, view.BlockText(shown))
	}
	side.Reason = "no rule counts against " + strings.Join(texts, ", or ")
	return true
}

// surelyBlocked reports whether a block that every host enforces denies one VM its side of the flow.
func (q *question) surelyBlocked(d policy.Direction, self, peer end) bool {
	return slices.ContainsFunc(q.blocks(d, self, peer), func(b *model.Block) bool { return q.st.Enforced(q.tenant, b.Added) })
}
