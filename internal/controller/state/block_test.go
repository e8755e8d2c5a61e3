package state

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func blocks(cidrs ...string) *change.BlockList {
	return &change.BlockList{Blocks: each(cidrs, func(cidr string) model.BlockSpec {
		return model.BlockSpec{Flows: policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: prefix(cidr)}}
	})}
}

func blocksLasting(l *change.BlockList, life time.Duration) *change.BlockList {
	l.Blocks[0].Term.Life = life
	return l
}

func inSet(l *change.BlockList, set model.RuleSetID) *change.BlockList {
	l.Set = set
	return l
}

func lasting(life time.Duration, r model.RuleSpec) model.RuleSpec {
	r.Term.Life = life
	return r
}

func (f *fixture) editsBy(actor model.TokenID, edits ...change.Edit) apply.Command {
	c := f.edits(edits...)
	c.Actor = actor
	return c
}

// expiry is what a leader whose clocks are right would log now.
func (f *fixture) expiry() apply.Command {
	return apply.Command{Expire: cmp.Or(new(apply.ExpiryTurns).Next(f.View, f.now), new(apply.Expire))}
}

// pass also has blocks begin their lives.
func (f *fixture) pass(d time.Duration) model.Result {
	f.now += model.Time(d.Milliseconds())
	return f.must(f.expiry())
}

func (f *fixture) blocksOn(cidr string) int { return len(f.BlocksHolding(f.tenant, prefix(cidr).Addr)) }

const scanner = "192.0.2.7/32"

func TestATenantCannotLiftTheOperatorsBlock(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	tenant, asOperator := f.tenantToken(f.tenant), blocks(scanner)
	asOperator.By = model.RoleOperator
	f.change(change.Edit{AddBlocks: blocks(scanner)})
	f.refused(f.editsBy(tenant, change.Edit{RemoveBlocks: blocks(scanner)}), model.CodeForbidden, "only the operator")
	f.refused(f.editsBy(tenant, change.Edit{RemoveBlocks: asOperator}), model.CodeForbidden, "only the operator")
	f.refused(f.editsBy(tenant, change.Edit{SetBlocks: &change.BlockList{By: model.RoleOperator}}), model.CodeForbidden, "only the operator")
	sooner := blocksLasting(blocks(scanner), time.Second)
	sooner.Shorten = true
	f.must(f.editsBy(tenant, change.Edit{SetBlocks: blocks()}, change.Edit{AddBlocks: sooner}))
	f.pass(0)
	f.pass(time.Minute)
	equal(t, "blocks left", f.blocksOn(scanner), 1)
}

func TestTheOperatorsBlocksAreOutsideTheQuota(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	tenant, most := f.tenantToken(f.tenant), make([]string, model.MaxBlocks)
	for i := range most {
		most[i] = fmt.Sprintf("198.18.%d.%d/32", i>>8, i&255)
	}
	f.must(f.editsBy(tenant, change.Edit{AddBlocks: blocks(most...)}))
	f.refused(f.editsBy(tenant, change.Edit{AddBlocks: blocks(scanner)}), model.CodeQuota, "blocks")
	f.change(change.Edit{AddBlocks: blocks(scanner)})
	f.must(f.editsBy(tenant, change.Edit{SetBlocks: blocks(append(most[1:], scanner)...)}))
}

func TestOnlyNewTenantsGetTheDefaultBlocks(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{DefaultBlocks: &apply.EditDefaultBlocks{Blocks: blocks(scanner).Blocks}})
	equal(t, "an older tenant's", f.blocksOn(scanner), 0)
	f.Live = reload(t, f.Live)
	f.tenant = f.newTenant("newer")
	f.must(apply.Command{DefaultBlocks: &apply.EditDefaultBlocks{Blocks: blocks(scanner).Blocks, Remove: true}})
	f.refused(f.editsBy(f.tenantToken(f.tenant), change.Edit{RemoveBlocks: blocks(scanner)}), model.CodeForbidden, "only the operator")
	f.tenant = f.newTenant("newest")
	equal(t, "after the default's removal", f.blocksOn(scanner), 0)
}

func TestReplacingASetLiftsNoOtherSetsBlock(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(change.Edit{AddBlocks: blocks(scanner)}, change.Edit{SetBlocks: inSet(blocks(scanner, "198.51.100.0/24"), "feed")})
	r := f.change(change.Edit{SetBlocks: inSet(blocks(), "feed")})
	equal(t, "counts", r.Blocks[0], model.BlockCounts{Removed: 2, Outlasting: 1})
	equal(t, "blocks left", [2]int{f.blocksOn(scanner), f.blocksOn("198.51.100.9/32")}, [2]int{1, 0})
}

func TestAddingABlockAgainNeverEndsItSooner(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(change.Edit{AddBlocks: blocksLasting(blocks(scanner), time.Minute)})
	f.pass(0)
	f.now += 60_000
	late := f.expiry()
	f.change(change.Edit{AddBlocks: blocksLasting(blocks(scanner), time.Hour)})
	f.pass(0)
	f.must(late)
	equal(t, "after an expiry that an extension overtook", f.blocksOn(scanner), 1)
	f.change(change.Edit{AddBlocks: blocksLasting(blocks(scanner), time.Second)})
	f.pass(0)
	f.pass(59 * time.Minute)
	equal(t, "within the hour", f.blocksOn(scanner), 1)
	equal(t, "the trail says why it ends", f.pass(time.Minute).Records[0].Expired, true)
	equal(t, "after it", f.blocksOn(scanner), 0)
}

func TestNoBlockIsLiftedBeforeARuleThatEndsEarlier(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	for i := range model.ExpiredAtOnce + 1 {
		f.change(createGroup(fmt.Sprint("g", i), lasting(time.Minute, tcp(22, scanner))))
	}
	f.change(change.Edit{AddBlocks: blocksLasting(blocks(scanner), time.Hour)})
	f.pass(0)
	f.pass(2 * time.Hour)
	equal(t, "one command leaves a rule, and so the block", [2]int{model.CountTrue(f.NextRuleDeadline() != 0), f.blocksOn(scanner)}, [2]int{1, 1})
	f.pass(0)
	f.pass(0)
	equal(t, "in the end", [2]int{model.CountTrue(f.NextRuleDeadline() != 0), f.blocksOn(scanner)}, [2]int{})
}

func TestARuleLastsUntilItsLastSetLetsGo(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ssh := tcp(22, scanner)
	f.change(createGroup("g"), change.Edit{PutRuleSet: &change.PutRuleSet{Group: named("g"), Set: "terraform", Rules: []model.RuleSpec{ssh}}}, addRule("g", lasting(time.Minute, ssh)))
	f.pass(time.Hour)
	equal(t, "rules after the own set's hour", len(f.group("g").Rules), 1)

	f.change(addRule("g", lasting(time.Minute, ssh)), change.Edit{DeleteRuleSet: &change.DeleteRuleSet{Group: named("g"), Set: "terraform"}})
	checkIndexes(t, reload(t, f.Live))
	f.pass(time.Minute)
	equal(t, "rules", len(f.group("g").Rules), 0)
}

func TestAnOldListBringsNoExpiredRuleBack(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ssh := tcp(22, scanner)
	ssh.Term.Expires = model.Date(f.now + 1000)
	list := change.Edit{SetRules: &change.SetRules{Group: named("g"), Rules: []model.RuleSpec{ssh, tcp(80, scanner)}}}
	f.change(createGroup("g"), list)
	f.pass(time.Second)
	left := slices.Clone(f.group("g").Rules)
	f.change(list)
	equal(t, "only the lasting rule is there", len(left) == 1 && slices.Equal(f.group("g").Rules, left), true)
	f.refused(f.edits(addRule("g", ssh)), model.CodeInvalid, "has passed")
}

func TestARestoreKeepsBlocksAndEnds(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("g", lasting(time.Minute, tcp(22, scanner))), change.Edit{AddBlocks: blocks(scanner)})
	f.Live = reload(t, f.Live)
	f.restore()
	checkIndexes(t, f.Live)
	f.pass(time.Hour)
	equal(t, "rules and blocks", [2]int{len(f.group("g").Rules), f.blocksOn(scanner)}, [2]int{0, 1})
}
