package home

import (
	"fmt"
	"io"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// doubtsNamed is how many a refusal lists. Salvage gives them all.
const doubtsNamed = 10

// Migrate gives a snapshot of release 0.4.0 what that left out, from the history. It fails, and changes nothing, unless the folder
// then opens to the state that clients were told of. It comes before the log or the history is opened.
func (c *Controller) Migrate() error {
	if !consensus.HasSnapshot(c.DataDir(), state.MayNeedRecall) {
		return nil
	}
	m, _, err := c.replay()
	if err != nil {
		return err
	}
	if doubts := m.recall.Doubts; len(doubts) > 0 {
		return fmt.Errorf("release 0.4.0 has forgotten a host's maintenance, and %s does not give the state that clients were told of (%d differences: %s); "+
			`nothing has been changed: follow "A state that 0.4.0 has altered" in upgrade.md`,
			c.DataDir(), len(doubts), strings.Join(doubts[:min(len(doubts), doubtsNamed)], "; "))
	}
	if !m.recall.Amends() {
		return nil
	}
	return consensus.RewriteSnapshot(c.Consensus(nil), func(to io.Writer, from io.Reader) error {
		s, err := state.Load(from)
		if err != nil {
			return err
		}
		m.recall.Amend(s)
		return s.Snapshot()(to)
	})
}
