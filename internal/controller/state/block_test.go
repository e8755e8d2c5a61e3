package state

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func blocks(cidrs ...string) *BlockList {
	return &BlockList{Blocks: each(cidrs, func(cidr string) BlockSpec {
		return BlockSpec{Flows: policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: prefix(cidr)}}
	})}
}

func (l *BlockList) lasting(life time.Duration) *BlockList {
	l.Blocks[0].Term.Life = life
	return l
}

func (l *BlockList) in(set RuleSetID) *BlockList {
	l.Set = set
	return l
}

func lasting(life time.Duration, r RuleSpec) RuleSpec {
	r.Term.Life = life
	return r
}

func (f *fixture) editsBy(actor TokenID, edits ...Edit) Command {
	c := f.edits(edits...)
	c.Actor = actor
	return c
}

// expiry is what a leader whose clocks are right would log now.
func (f *fixture) expiry() Command {
	return Command{Expire: cmp.Or(new(ExpiryTurns).Next(f.State, f.now), new(Expire))}
}

// pass also has blocks begin their lives.
func (f *fixture) pass(d time.Duration) Result {
	f.now += Time(d.Milliseconds())
	return f.must(f.expiry())
}

func (f *fixture) blocksOn(cidr string) int { return len(f.BlocksHolding(f.tenant, prefix(cidr).Addr)) }

const scanner = "192.0.2.7/32"

func TestATenantCannotLiftTheOperatorsBlock(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	tenant, asOperator := f.tenantToken(f.tenant), blocks(scanner)
	asOperator.By = RoleOperator
	f.change(Edit{AddBlocks: blocks(scanner)})
	f.refused(f.editsBy(tenant, Edit{RemoveBlocks: blocks(scanner)}), CodeForbidden, "only the operator")
	f.refused(f.editsBy(tenant, Edit{RemoveBlocks: asOperator}), CodeForbidden, "only the operator")
	f.refused(f.editsBy(tenant, Edit{SetBlocks: &BlockList{By: RoleOperator}}), CodeForbidden, "only the operator")
	sooner := blocks(scanner).lasting(time.Second)
	sooner.Shorten = true
	f.must(f.editsBy(tenant, Edit{SetBlocks: blocks()}, Edit{AddBlocks: sooner}))
	f.pass(0)
	f.pass(time.Minute)
	equal(t, "blocks left", f.blocksOn(scanner), 1)
}

func TestTheOperatorsBlocksAreOutsideTheQuota(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	tenant, most := f.tenantToken(f.tenant), make([]string, MaxBlocks)
	for i := range most {
		most[i] = fmt.Sprintf("198.18.%d.%d/32", i>>8, i&255)
	}
	f.must(f.editsBy(tenant, Edit{AddBlocks: blocks(most...)}))
	f.refused(f.editsBy(tenant, Edit{AddBlocks: blocks(scanner)}), CodeQuota, "blocks")
	f.change(Edit{AddBlocks: blocks(scanner)})
	f.must(f.editsBy(tenant, Edit{SetBlocks: blocks(append(most[1:], scanner)...)}))
}

func TestOnlyNewTenantsGetTheDefaultBlocks(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(Command{DefaultBlocks: &EditDefaultBlocks{Blocks: blocks(scanner).Blocks}})
	equal(t, "an older tenant's", f.blocksOn(scanner), 0)
	f.State = reload(t, f.State)
	f.tenant = f.newTenant("newer")
	f.must(Command{DefaultBlocks: &EditDefaultBlocks{Blocks: blocks(scanner).Blocks, Remove: true}})
	f.refused(f.editsBy(f.tenantToken(f.tenant), Edit{RemoveBlocks: blocks(scanner)}), CodeForbidden, "only the operator")
	f.tenant = f.newTenant("newest")
	equal(t, "after the default's removal", f.blocksOn(scanner), 0)
}

func TestReplacingASetLiftsNoOtherSetsBlock(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(Edit{AddBlocks: blocks(scanner)}, Edit{SetBlocks: blocks(scanner, "198.51.100.0/24").in("feed")})
	r := f.change(Edit{SetBlocks: blocks().in("feed")})
	equal(t, "counts", r.Blocks[0], BlockCounts{Removed: 2, Outlasting: 1})
	equal(t, "blocks left", [2]int{f.blocksOn(scanner), f.blocksOn("198.51.100.9/32")}, [2]int{1, 0})
}

func TestAddingABlockAgainNeverEndsItSooner(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(Edit{AddBlocks: blocks(scanner).lasting(time.Minute)})
	f.pass(0)
	f.now += 60_000
	late := f.expiry()
	f.change(Edit{AddBlocks: blocks(scanner).lasting(time.Hour)})
	f.pass(0)
	f.must(late)
	equal(t, "after an expiry that an extension overtook", f.blocksOn(scanner), 1)
	f.change(Edit{AddBlocks: blocks(scanner).lasting(time.Second)})
	f.pass(0)
	f.pass(59 * time.Minute)
	equal(t, "within the hour", f.blocksOn(scanner), 1)
	equal(t, "the trail says why it ends", f.pass(time.Minute).Records[0].Expired, true)
	equal(t, "after it", f.blocksOn(scanner), 0)
}

func TestNoBlockIsLiftedBeforeARuleThatEndsEarlier(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	for i := range ExpiredAtOnce + 1 {
		f.change(createGroup(fmt.Sprint("g", i), lasting(time.Minute, tcp(22, scanner))))
	}
	f.change(Edit{AddBlocks: blocks(scanner).lasting(time.Hour)})
	f.pass(0)
	f.pass(2 * time.Hour)
	equal(t, "one command leaves a rule, and so the block", [2]int{set(f.NextRuleDeadline() != 0), f.blocksOn(scanner)}, [2]int{1, 1})
	f.pass(0)
	f.pass(0)
	equal(t, "in the end", [2]int{set(f.NextRuleDeadline() != 0), f.blocksOn(scanner)}, [2]int{})
}

func TestARuleLastsUntilItsLastSetLetsGo(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ssh := tcp(22, scanner)
	f.change(createGroup("g"), Edit{PutRuleSet: &PutRuleSet{Group: named("g"), Set: "terraform", Rules: []RuleSpec{ssh}}}, addRule("g", lasting(time.Minute, ssh)))
	f.pass(time.Hour)
	equal(t, "rules after the own set's hour", len(f.group("g").Rules), 1)

	f.change(addRule("g", lasting(time.Minute, ssh)), Edit{DeleteRuleSet: &DeleteRuleSet{Group: named("g"), Set: "terraform"}})
	checkIndexes(t, reload(t, f.State))
	f.pass(time.Minute)
	equal(t, "rules", len(f.group("g").Rules), 0)
}

func TestAnOldListBringsNoExpiredRuleBack(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	ssh := tcp(22, scanner)
	ssh.Term.Expires = Date(f.now + 1000)
	list := Edit{SetRules: &SetRules{Group: named("g"), Rules: []RuleSpec{ssh, tcp(80, scanner)}}}
	f.change(createGroup("g"), list)
	f.pass(time.Second)
	left := slices.Clone(f.group("g").Rules)
	f.change(list)
	equal(t, "only the lasting rule is there", len(left) == 1 && slices.Equal(f.group("g").Rules, left), true)
	f.refused(f.edits(addRule("g", ssh)), CodeInvalid, "has passed")
}

func TestARestoreKeepsBlocksAndEnds(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("g", lasting(time.Minute, tcp(22, scanner))), Edit{AddBlocks: blocks(scanner)})
	f.State = reload(t, f.State)
	f.restore()
	checkIndexes(t, f.State)
	f.pass(time.Hour)
	equal(t, "rules and blocks", [2]int{len(f.group("g").Rules), f.blocksOn(scanner)}, [2]int{0, 1})
}
