package closing

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

func TestAHandoverCountsOnlyOnceEveryVoterSharesItOrAbstains(t *testing.T) {
	members := []consensus.Member{{ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: 3, Voter: true}, {ID: 4}}
	for _, c := range []struct {
		self    consensus.NodeID
		words   [4]word
		decided bool
	}{
		{1, [4]word{"a", "a", "a", ""}, true},
		{1, [4]word{"a", "a", "a", "b"}, true},
		{1, [4]word{"a", "a", "", "a"}, false},
		{1, [4]word{"a", "a", "b", "a"}, false},
		{1, [4]word{"a", abstains, abstains, ""}, true},
		{1, [4]word{"a", abstains, "b", ""}, false},
		{2, [4]word{"a", abstains, "a", ""}, false},
		{2, [4]word{abstains, abstains, abstains, "a"}, true},
		{4, [4]word{"a", "a", abstains, "a"}, true},
		{4, [4]word{abstains, abstains, abstains, "a"}, false},
	} {
		p := newPoll(c.self)
		for i, said := range c.words {
			p.hear(members[i].ID, []byte(said))
		}
		if got := p.decided(members); got != c.decided {
			t.Errorf("of %q, replica %d finds that it is decided: %v", c.words, c.self, got)
		}
	}
}
