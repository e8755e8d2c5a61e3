package main

import (
	"fmt"
	"maps"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// blockMoves finds the blocks that one plan lifts with a destroyed set, and adds to another. Terraform gives those two steps no order,
// and the second may fail. Whichever is planned last sees the other.
// It is not in the run's folder, since `tofu destroy` plans the configuration first.
type blockMoves struct {
	sync.Mutex
	// kept has the sets of the state that are not known to be destroyed.
	kept          map[[2]string]blocksByFlows
	lifted, added blocksByFlows
	addsUnknown   bool
	// applying ends the checks. An apply plans each step again, and a refusal then could only leave a block lifted.
	applying bool
}

func newBlockMoves() *blockMoves {
	return &blockMoves{kept: map[[2]string]blocksByFlows{}, lifted: blocksByFlows{}, added: blocksByFlows{}}
}

func (s *blockSet) key() [2]string { return [2]string{string(s.owner()), s.SetID.ValueString()} }

func (s *blockSet) loaded(c *connection) {
	c.blockMoves.Lock()
	defer c.blockMoves.Unlock()
	c.blockMoves.kept[s.key()] = s.listed()
}

func (m *blockMoves) beginApply() {
	m.Lock()
	defer m.Unlock()
	m.applying = true
}

func (m *blockMoves) destroy(s *blockSet) error {
	m.Lock()
	defer m.Unlock()
	delete(m.kept, s.key())
	maps.Copy(m.lifted, s.listed())
	return m.check()
}

func (m *blockMoves) add(s, was *blockSet) error {
	m.Lock()
	defer m.Unlock()
	if was != nil {
		m.kept[was.key()] = was.listed()
	}
	m.addsUnknown = m.addsUnknown || s.Blocks.IsUnknown()
	maps.Copy(m.added, s.listed())
	return m.check()
}

func (m *blockMoves) check() error {
	if m.applying {
		return nil
	}
	exposed := maps.Clone(m.lifted)
	for _, set := range m.kept {
		for flows := range set {
			delete(exposed, flows)
		}
	}
	var lines []string
	for _, b := range exposed.except(nil) {
		if _, added := m.added[flowsOf(b)]; added || m.addsUnknown {
			lines = append(lines, ruletext.FormatBlock(b))
		}
	}
	if lines == nil {
		return nil
	}
	return fmt.Errorf("this plan destroys a palisade_blocks that has %s, and another may get the same only later, so traffic would pass in between: "+
		"rename a resource with a moved block, or first apply the one that stays, with -target", some(lines))
}
