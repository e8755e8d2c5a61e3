package change

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Quotas are checked only after a change's last edit, so these bound its work until then.
const maxBlocksRead, maxSetsPerBlock = 8 * model.MaxBlocks, 16

// BlockList is what each edit of blocks takes.
type BlockList struct {
	Blocks []model.BlockSpec `cbor:"1,keyasint,omitempty"`
	// By says whose blocks they are. Empty stands for the actor's role.
	By model.Role `cbor:"2,keyasint,omitempty"`
	// An empty Set stands for the own one or, in a removal, for all.
	Set model.RuleSetID `cbor:"3,keyasint,omitempty"`
	// Shorten lets an addition bring forward the end of a block that is there. Without it, adding a block never opens anything.
	Shorten bool `cbor:"4,keyasint,omitempty"`
	// IfPresent lets a removal pass over a block that is not there.
	IfPresent bool `cbor:"5,keyasint,omitempty"`
	// SpareVMs refuses a list that would newly block the networks of the tenant's own VMs.
	SpareVMs bool `cbor:"1120,keyasint,omitempty"`
}

// The three edits add blocks to a set, remove them, and make them all that a set has.
type (
	addBlocksEdit    struct{ *BlockList }
	removeBlocksEdit struct{ *BlockList }
	setBlocksEdit    struct{ *BlockList }
)

// CheckBlocks is what can be said of a list of blocks with no state.
func CheckBlocks(blocks []model.BlockSpec) *model.Error { return (&BlockList{Blocks: blocks}).check() }

func (l *BlockList) check() *model.Error {
	if len(l.Blocks) > model.MaxBlocksListed {
		return model.Refuse(model.CodeQuota, "blocks", "the list has %d blocks, and a tenant can have %d", len(l.Blocks), model.MaxBlocks)
	}
	for i, spec := range l.Blocks {
		if err := cmp.Or(checkBlock(spec.Flows), model.CheckText("description", spec.Description)); err != nil {
			return store.InBlocks(i, err)
		}
	}
	return model.Refusal(cleanRuleSetID(cmp.Or(l.Set, model.OwnRuleSet)))
}

func checkBlock(b policy.Block) *model.Error {
	if b.Direction == policy.Both {
		b.Direction = policy.Ingress
	}
	return checkRule(b.Rule())
}

func DescribeBlock(b policy.Block) string {
	if b.Direction == policy.Both {
		return describeTraffic(b.Rule()) + " with " + b.CIDR.String()
	}
	return describeRule(b.Rule(), b.CIDR.String())
}

func (add addBlocksEdit) weigh(s *scale) {
	s.Revokes = true
	s.editsBlocks(len(add.Blocks), len(add.Blocks))
}

func (rm removeBlocksEdit) weigh(s *scale) {
	s.grant()
	s.editsBlocks(len(rm.Blocks), len(rm.Blocks))
}

// weigh takes a set of that name to be the edit's whoever has it, since only time rests on the answer.
func (put setBlocksEdit) weigh(s *scale) {
	s.Revokes, s.Asks = true, true
	if s.state == nil {
		return
	}
	if s.blocksRead > 2*maxBlocksRead { // It will be refused, even if half of those are the other owner's.
		s.editsBlocks(len(put.Blocks), len(put.Blocks))
		return
	}
	name, _ := cleanRuleSetID(cmp.Or(put.Set, model.OwnRuleSet))
	added, lifted := map[policy.Block]bool{}, 0
	for _, spec := range put.Blocks {
		added[spec.Flows] = true
	}
	for b := range s.state.BlocksIn(s.change.Tenant, name) {
		lifted += model.CountTrue(!added[b.Flows])
		delete(added, b.Flows)
		s.blocksRead++
	}
	s.Grants = s.Grants || lifted > 0
	s.editsBlocks(len(put.Blocks)+lifted, len(added)+lifted)
}

// editsBlocks counts the blocks that an edit goes through and those that hosts are told of, beyond the one that any edit counts for.
func (s *scale) editsBlocks(read, altered int) {
	s.list(max(read-1, 0))
	s.named += max(altered-1, 0)
}

func (add addBlocksEdit) apply(ed *Editor) *model.Error {
	e, err := ed.editBlocks(add.BlockList, 0)
	if err != nil {
		return err
	}
	for i, spec := range add.Blocks {
		if err := ed.checkAhead(spec.Term); err != nil {
			return store.InBlocks(i, err)
		}
	}
	for i, spec := range distinctBlocks(add.Blocks, ed.endOf) {
		keepsEnd := false
		if had := e.find(spec.Flows); had != nil {
			spec.Description = cmp.Or(spec.Description, &had.Description)
			switch cal, end := ed.base.Calendar(), policy.Time(ed.endOf(spec.Term)); {
			case add.Shorten:
			case end.Before(policy.Time(had.End(cal))):
				keepsEnd = true
				e.counts.Outlasting++
			case had.Expires != 0 && end != policy.Time(had.End(cal)) && end.Before(policy.Time(had.Due(cal, ed.at).Add(-had.Grace))):
				spec.Term = model.Term{Life: had.Due(cal, ed.at).Sub(ed.at)} // Only a leap of the date makes the new end seem later.
				e.counts.Outlasting++
			}
		}
		if err := e.put(spec, keepsEnd); err != nil {
			return store.InBlocks(i, err)
		}
	}
	return nil
}

func (rm removeBlocksEdit) apply(ed *Editor) *model.Error {
	e, err := ed.editBlocks(rm.BlockList, 0)
	if err != nil {
		return err
	}
	e.everySet, ed.MayLift = rm.Set == "", true
	seen := map[policy.Block]bool{}
	for i, spec := range rm.Blocks {
		if seen[spec.Flows] {
			continue
		}
		seen[spec.Flows] = true
		if e.find(spec.Flows) == nil && !rm.IfPresent {
			return store.InBlocks(i, e.cannotLift(spec.Flows))
		}
		e.remove(spec.Flows)
	}
	return nil
}

func (put setBlocksEdit) apply(ed *Editor) *model.Error {
	e, err := ed.editBlocks(put.BlockList, ed.Tenant.BlockCount()+len(ed.blocks))
	if err != nil {
		return err
	}
	ed.MayLift = true
	for i, spec := range put.Blocks {
		if err := ed.checkTerm(spec.Term); err != nil {
			return store.InBlocks(i, err)
		}
	}
	listed := map[policy.Block]bool{}
	for i, spec := range distinctBlocks(put.Blocks, ed.endOf) {
		// A block that is there with this very end is left to the leader, which does not go by the date alone.
		if spec.Term.Over(ed.date()) && cmp.Or(e.find(spec.Flows), &model.Block{}).Until(ed.base.Calendar()) != spec.Term.Expires {
			continue
		}
		listed[spec.Flows] = true
		if err := e.put(spec, false); err != nil {
			return store.InBlocks(i, err)
		}
	}
	for _, flows := range e.flowsOfSet() {
		if !listed[flows] && e.find(flows) != nil {
			e.remove(flows)
		}
	}
	return nil
}

// blockEditor edits one owner's set in a draft.
type blockEditor struct {
	*Editor
	byOperator bool
	set        model.RuleSetID
	everySet   bool
	counts     *model.BlockCounts
}

// editBlocks begins an edit that goes through its list, and so many other blocks.
func (ed *Editor) editBlocks(l *BlockList, others int) (*blockEditor, *model.Error) {
	ed.blocksRead += len(l.Blocks) + others
	switch {
	case l.By == model.RoleOperator && !ed.Operator:
		return nil, model.Refuse(model.CodeForbidden, "by", "only the operator can add or lift the operator's blocks")
	case ed.blocksRead > maxBlocksRead:
		return nil, model.Refuse(model.CodeInvalid, "blocks", "one change can go through at most %d blocks; split it into several", maxBlocksRead)
	}
	name, _ := cleanRuleSetID(cmp.Or(l.Set, model.OwnRuleSet))
	if ed.blocksPut == nil {
		ed.blocksPut = map[model.RuleSetID]map[policy.Block]bool{}
	}
	if ed.blocksPut[name] == nil {
		ed.blocksPut[name] = map[policy.Block]bool{}
	}
	ed.Made.Blocks = append(ed.Made.Blocks, model.BlockCounts{})
	e := &blockEditor{Editor: ed, byOperator: ed.Operator && l.By != model.RoleTenant, set: name, counts: &ed.Made.Blocks[len(ed.Made.Blocks)-1]}
	return e, cmp.Or(l.check(), e.checkSparesVMs(l))
}

func (e *blockEditor) owns(b *model.Block) bool {
	return b.ByOperator == e.byOperator && (e.everySet || b.Set == e.set)
}

func (e *blockEditor) find(flows policy.Block) *model.Block {
	blocks := e.BlocksOf(flows)
	if i := slices.IndexFunc(blocks, e.owns); i >= 0 {
		return blocks[i]
	}
	return nil
}

// put adds a block to the set, or gives the one that is there its description and its end.
func (e *blockEditor) put(spec model.BlockSpec, keepsEnd bool) *model.Error {
	b := model.Block{BlockKey: model.BlockKey{Flows: spec.Flows, ByOperator: e.byOperator, Set: e.set}, Tenant: e.Tenant.ID, Since: e.at, Added: e.version}
	var others []*model.Block
	sets := 1
	for _, had := range e.BlocksOf(spec.Flows) {
		if e.owns(had) {
			b = *had
			e.counts.Added--
		} else {
			others, sets = append(others, had), sets+model.CountTrue(had.ByOperator == e.byOperator)
		}
	}
	if sets > maxSetsPerBlock {
		return model.Refuse(model.CodeQuota, "cidr", "%d sets have the block %s already, which is the limit", maxSetsPerBlock, DescribeBlock(spec.Flows))
	}
	b.Description, _ = model.CleanText("", *cmp.Or(spec.Description, new("")), model.MaxTextLength) // check has passed it
	e.retime(&b, spec.Term, keepsEnd)
	e.counts.Added++
	e.SetBlocksOf(spec.Flows, append(others, &b))
	e.blocksPut[e.set][spec.Flows] = true
	return nil
}

func (e *blockEditor) remove(flows policy.Block) {
	had := e.BlocksOf(flows)
	left := slices.DeleteFunc(slices.Clone(had), e.owns)
	e.SetBlocksOf(flows, left)
	e.counts.Removed += model.CountTrue(len(left) < len(had))
	e.counts.Outlasting += model.CountTrue(len(left) > 0)
}

// cannotLift keeps a removal that ends nothing from passing for a way back in.
func (e *blockEditor) cannotLift(flows policy.Block) *model.Error {
	switch others := e.BlocksOf(flows); {
	case len(others) == 0:
		return model.Refuse(model.CodeNotFound, "cidr", "there is no block of exactly %s; list the blocks that hold its address to see which there are", DescribeBlock(flows))
	case others[0].ByOperator && !e.Operator:
		return model.Refuse(model.CodeForbidden, "cidr", "the block of %s is the operator's, and only the operator can lift it", DescribeBlock(flows))
	case others[0].ByOperator:
		return model.Refuse(model.CodeConflict, "cidr", "the block of %s is the operator's, in set %s; name that owner and set to lift it", DescribeBlock(flows), others[0].Set)
	default:
		return model.Refuse(model.CodeConflict, "cidr", "the block of %s is the tenant's, in set %s; name that owner and set to lift it", DescribeBlock(flows), others[0].Set)
	}
}

// BlocksOf is TenantEntry.BlocksOf, as the edits so far have left it.
func (ed *Editor) BlocksOf(flows policy.Block) []*model.Block {
	if blocks, edited := ed.blocks[flows]; edited {
		return blocks
	}
	return ed.Tenant.BlocksOf(flows)
}

func (ed *Editor) SetBlocksOf(flows policy.Block, blocks []*model.Block) {
	if ed.blocks == nil {
		ed.blocks = map[policy.Block][]*model.Block{}
	}
	ed.blocks[flows] = blocks
}

// flowsOfSet lists, with repeats, all flows that the set may block: those that are stored under its name, and those that the draft has put there.
func (e *blockEditor) flowsOfSet() []policy.Block {
	all := slices.Collect(maps.Keys(e.blocksPut[e.set]))
	for b := range e.base.BlocksIn(e.Tenant.ID, e.set) {
		all = append(all, b.Flows)
	}
	return all
}

// SettleBlocks puts what the edits did to blocks in the draft's effect.
func (ed *Editor) SettleBlocks() {
	if ed.blocks == nil {
		return
	}
	e := &ed.outcome
	ops := e.Of(ed.Tenant.ID)
	for _, flows := range slices.SortedFunc(maps.Keys(ed.blocks), policy.Block.Compare) {
		was, now := ed.Tenant.BlocksOf(flows), ed.blocks[flows]
		e.addBlockChanges(was, now)
		switch {
		case len(was) == 0 && len(now) > 0:
			*ops = append(*ops, policy.Op{Kind: policy.AddBlock, Rule: flows.Rule()})
		case len(was) > 0 && len(now) == 0:
			*ops = append(*ops, policy.Op{Kind: policy.RemoveBlock, Rule: flows.Rule()})
		}
	}
}

func (e *Effect) addBlockChanges(was, now []*model.Block) {
	in := func(blocks []*model.Block, b *model.Block) *model.Block {
		if i := slices.IndexFunc(blocks, func(other *model.Block) bool { return other.BlockKey == b.BlockKey }); i >= 0 {
			return blocks[i]
		}
		return nil
	}
	for _, b := range was {
		if after := in(now, b); after == nil || after.Shown() != b.Shown() {
			e.Blocks = append(e.Blocks, model.BlockChange{Before: b, After: after})
		} else if *after != *b {
			e.Owing = append(e.Owing, model.BlockChange{Before: b, After: after})
		}
	}
	for _, b := range now {
		if in(was, b) == nil {
			e.Blocks = append(e.Blocks, model.BlockChange{After: b})
		}
	}
}
