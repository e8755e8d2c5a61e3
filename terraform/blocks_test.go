package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const longAgo = " until 2020-01-01T00:00:00Z"

func blocksOf(lines ...string) string {
	blocks := ""
	for _, line := range lines {
		blocks += fmt.Sprintf("%q = \"\"\n", line)
	}
	return fmt.Sprintf("\nresource \"palisade_blocks\" \"b\" {\n blocks = {\n%s}\n}", blocks)
}

func (w *workspace) blocks(want ...string) {
	w.t.Helper()
	var got []string
	for _, b := range must(client.All(w.Blocks(w.t.Context(), client.BlockFilter{}))) {
		got = append(got, b.CIDR)
	}
	if !slices.Equal(got, want) {
		w.t.Errorf("%v are blocked, want %v", got, want)
	}
}

func TestBlocksKeepToTheirOwnSet(t *testing.T) {
	w := newWorkspace(t)
	list := func(cidr string) client.BlockList {
		return client.BlockList{Blocks: []client.Block{{CIDR: cidr}}, By: client.RoleTenant}
	}
	must(w.SetBlocks(t.Context(), list("192.0.2.7")))
	config := blocksOf("192.0.2.7", "192.0.2.8")
	w.apply(config)
	must(w.Change(t.Context(), []client.Edit{{RemoveBlocks: &client.RemoveBlocks{BlockList: list("192.0.2.8")}}}))
	w.apply(config, "1 changed")
	w.blocks("192.0.2.7/32", "192.0.2.7/32", "192.0.2.8/32")
	w.tofu("destroy")
	w.blocks("192.0.2.7/32")
}

func TestWhatHasExpiredIsNotMadeAgain(t *testing.T) {
	w := withGroups(t)
	config := rulesOf("r", "a", openRule, sshRule+longAgo) + blocksOf("192.0.2.7", "192.0.2.8"+longAgo)
	w.apply(config)
	w.apply(config, "No changes")
	w.hasRules("a", openRule)
	w.blocks("192.0.2.7/32")
}

func (w *workspace) block(by client.Role, cidr string) {
	must(w.AddBlocks(w.t.Context(), client.BlockList{Blocks: []client.Block{{CIDR: cidr}}, By: by}))
}

// asOperator gives the workspace the operator's token, and returns the configuration that then names its tenant.
func (w *workspace) asOperator() string {
	w.use(cluster)
	return fmt.Sprintf("provider \"palisade\" {\n tenant = %q\n}\n", must(w.Get(w.t.Context())).ID)
}

func TestBlocksAreNotLiftedForAReplacementThatIsOverTheQuota(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.fails("plan", blocksOf("192.0.2.1", "192.0.2.2", "192.0.2.3"), "the quota is 2")
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("plan -replace=palisade_blocks.b", blocksOf("192.0.2.1", "192.0.2.2"), "the quota is 2")
	w.tofu("taint", "palisade_blocks.b")
	w.fails("apply", blocksOf("192.0.2.1", "192.0.2.2"), "left as they are")
	w.blocks("192.0.2.1/32", "192.0.2.9/32")
}

func TestABlockThatNoPlanShowedIsNotLifted(t *testing.T) {
	w := newWorkspace(t)
	w.block(client.RoleTenant, "192.0.2.1")
	w.write(blocksOf("192.0.2.2"))
	w.tofu("import", "palisade_blocks.b", "own")
	w.tofu("plan", "-out=saved")
	w.block(client.RoleTenant, "192.0.2.9")
	w.tofu("apply", "saved")
	w.blocks("192.0.2.2/32", "192.0.2.9/32")
	w.says(w.tofu("destroy", "-refresh=false"), "still has blocks")
	w.blocks("192.0.2.9/32")
}

func TestAnotherOwnerLiftsNoneOfThatOwnersBlocks(t *testing.T) {
	w := newWorkspace(t)
	w.block(client.RoleTenant, "192.0.2.1")
	config := w.asOperator() + strings.Replace(blocksOf("192.0.2.1/32"), "blocks =", "by = \"operator\"\n blocks =", 1)
	w.write(config)
	w.tofu("import", "palisade_blocks.b", "own")
	w.tofu("plan", "-out=saved")
	w.block(client.RoleOperator, "192.0.2.9")
	w.fails("plan", config, "192.0.2.9")
	w.fails("apply saved", config, "192.0.2.9")
	must(w.RemoveBlocks(t.Context(), client.BlockList{Blocks: []client.Block{{CIDR: "192.0.2.9"}}}))
	w.apply(config)
	if got := must(client.All(w.Blocks(t.Context(), client.BlockFilter{}))); len(got) != 1 || got[0].By != client.RoleOperator {
		t.Errorf("the blocks are %+v", got)
	}
}

func until(d time.Duration) string { return " until " + time.Now().Add(d).UTC().Format(time.RFC3339) }

func TestAnUpdateMovesABlocksEndBothWays(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1", "192.0.2.2"+until(time.Hour), "192.0.2.3"))
	w.apply(blocksOf("192.0.2.1"+until(time.Hour), "192.0.2.2", "192.0.2.3"+longAgo))
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
}

func TestTwoResourcesCannotHaveOneSetOfBlocks(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1/32"))
	renamed := strings.Replace(blocksOf("192.0.2.1/32"), `"b"`, `"c"`, 1)
	set := must(client.All(w.Blocks(t.Context(), client.BlockFilter{})))[0].Set
	w.fails("apply", renamed+fmt.Sprintf("\nimport {\n to = palisade_blocks.c\n id = %q\n}", set), "moved block")
	w.apply(renamed+"\nmoved {\n from = palisade_blocks.b\n to = palisade_blocks.c\n}", "0 destroyed")
	w.blocks("192.0.2.1/32")
}

func TestBlocksAreNotLiftedForAListThatIsKnownLate(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	const config = `resource "palisade_blocks" "b" {
  blocks = { for address in split(" ", terraform_data.late.output) : address => "" }
  lifecycle { create_before_destroy = %t }
}`
	w.fails("apply -replace=palisade_blocks.b", late("192.0.2.1 192.0.2.2 192.0.2.3")+fmt.Sprintf(config, false), "left as they are")
	w.blocks("192.0.2.1/32")
	w.write(late("192.0.2.2") + fmt.Sprintf(config, true))
	w.tofu("apply", "-replace=palisade_blocks.b")
	w.blocks("192.0.2.2/32")
}

func twoBlockSets(each int, settingsOfC string) string {
	const set = "resource \"palisade_blocks\" %q {\n blocks = { for n in range(%d) : \"192.0.2.%d${n}\" => \"\" }\n %s\n}\n"
	return fmt.Sprintf(set, "b", each, 1, "") + fmt.Sprintf(set, "c", each, 2, settingsOfC)
}

func (w *workspace) isBlocked(cidr string) bool {
	return slices.ContainsFunc(must(client.All(w.Blocks(w.t.Context(), client.BlockFilter{}))), func(b client.Block) bool { return b.CIDR == cidr })
}

func TestBlocksAreNotLiftedForReplacementsThatFitOnlyOneByOne(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(5)}))
	const both = " -replace=palisade_blocks.b -replace=palisade_blocks.c"
	w.apply(twoBlockSets(2, ""))
	w.fails("plan"+both, twoBlockSets(3, ""), "do not fit together")
	w.tofu("taint", "palisade_blocks.b")
	w.tofu("taint", "palisade_blocks.c")
	w.fails("apply", twoBlockSets(3, ""), "left as they are")
	if !w.isBlocked("192.0.2.10/32") || !w.isBlocked("192.0.2.20/32") {
		t.Error("a block that both versions list was lifted")
	}
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(6)}))
	w.tofu(strings.Fields("apply -parallelism=1" + both)...)
}

func TestAnotherOwnersCopyOfABlockIsNotTakenOver(t *testing.T) {
	w := newWorkspace(t)
	w.block(client.RoleTenant, "192.0.2.1")
	w.block(client.RoleOperator, "192.0.2.1")
	config := w.asOperator() + strings.Replace(blocksOf("192.0.2.1/32"), "blocks =", "by = \"operator\"\n blocks =", 1)
	w.write(config)
	w.tofu("import", "palisade_blocks.b", "own")
	w.fails("apply", config, "the operator has a set own already")
}

func TestAChangeOfOwnerWhoseStateWasLostIsFinished(t *testing.T) {
	w := newWorkspace(t)
	config := w.asOperator() + blocksOf("192.0.2.1")
	w.apply(config)
	config = strings.Replace(config, "blocks =", "by = \"operator\"\n blocks =", 1)
	w.unsaved(func() { w.apply(config) })
	w.apply(config)
	w.blocks("192.0.2.1/32")
}

func TestBlocksCanBeRemovedBesideAListThatNoPlanKnows(t *testing.T) {
	w := newWorkspace(t)
	const rolling = `
resource "palisade_blocks" "rolling" {
  blocks = { "192.0.2.8 until ${timeadd(timestamp(), "24h")}" = "" }
}`
	for _, config := range []string{blocksOf("192.0.2.1") + rolling, rolling} {
		w.write(config)
		w.tofu("apply")
	}
	w.blocks("192.0.2.8/32")
}

func TestTaintedBlocksAreReplacedThoughADescriptionIsKnownLate(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1"))
	w.tofu("taint", "palisade_blocks.b")
	w.apply(late("scanner") + strings.Replace(blocksOf("192.0.2.1"), `""`, "terraform_data.late.output", 1))
	w.blocks("192.0.2.1/32")
}

// With its descriptions, one list alone may nearly fill a request.
func TestASwapOfBlocksCarriesNoDescriptions(t *testing.T) {
	s := &blockSet{Blocks: mapOf(map[string]string{"192.0.2.1": "scanner"})}
	for _, half := range [][]byte{must(json.Marshal(s.lifting(s.listed().except(nil)))), must(s.noteForPredecessor(t.Context(), nil))} {
		if !strings.Contains(string(half), "192.0.2.1") || strings.Contains(string(half), "scanner") {
			t.Errorf("it sends %s", half)
		}
	}
}

func TestTaintedBlocksStayThoughWhatTheyDependOnIsRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(5)}))
	const depends = "depends_on = [palisade_blocks.b]"
	w.apply(twoBlockSets(2, depends))
	w.tofu("taint", "palisade_blocks.b")
	w.tofu("taint", "palisade_blocks.c")
	w.fails("apply", twoBlockSets(3, depends), "left as they are", "--set terraform-next-")
	if !w.isBlocked("192.0.2.10/32") || !w.isBlocked("192.0.2.20/32") {
		t.Error("a block that both versions list was lifted")
	}
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(6)}))
	w.apply(twoBlockSets(3, depends))
	w.tofu("destroy")
	w.blocks()
}

func TestBlocksThatWereHandedOverUnsavedAreTakenBack(t *testing.T) {
	w := newWorkspace(t)
	config := blocksOf("192.0.2.1")
	w.apply(config)
	w.unsaved(func() {
		w.fails("apply -replace=palisade_blocks.b", neverApplied(config))
	})
	w.blocks("192.0.2.1/32")
	w.apply(config, "1 changed")
	w.tofu("destroy")
	w.blocks()
}
