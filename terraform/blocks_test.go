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
	return fmt.Sprintf("\nresource \"palisade_blocklist\" \"b\" {\n blocks = {\n%s}\n}", blocks)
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

func TestABlockThatNoPlanShowedIsNotLifted(t *testing.T) {
	w := newWorkspace(t)
	w.block(client.RoleTenant, "192.0.2.1")
	w.write(blocksOf("192.0.2.2"))
	w.tofu("import", "palisade_blocklist.b", "own")
	w.tofu("plan", "-out=saved")
	w.block(client.RoleTenant, "192.0.2.9")
	w.tofu("apply", "saved")
	w.blocks("192.0.2.2/32", "192.0.2.9/32")
	w.says(w.tofu("destroy", "-refresh=false"), "still has blocks")
	w.blocks("192.0.2.9/32")
}

func until(d time.Duration) string { return " until " + time.Now().Add(d).UTC().Format(time.RFC3339) }

func TestAnUpdateMovesABlocksEndBothWays(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1", "192.0.2.2"+until(time.Hour), "192.0.2.3"))
	w.apply(blocksOf("192.0.2.1"+until(time.Hour), "192.0.2.2", "192.0.2.3"+longAgo))
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
}

func ofOperator(config string) string {
	return strings.Replace(config, " blocks =", " operator_blocks =", 1)
}

func renamedList(config string) string { return strings.Replace(config, `"b"`, `"c"`, 1) }

func TestNoPlanPassesABlockFromOneResourceToAnother(t *testing.T) {
	w := newWorkspace(t)
	provider, list := w.asOperator(), blocksOf("192.0.2.1")
	alias := strings.Replace(provider, "{", "{\n alias = \"other\"", 1)
	w.fails("plan", provider+list+renamedList(list), "two lists")
	w.apply(provider + list)
	set := w.stored()["palisade_blocklist.b"].SetID
	for _, next := range []string{
		renamedList(list),
		renamedList(ofOperator(list)),
		late("192.0.2.2") + renamedList(blocksOf("192.0.2.1", "${terraform_data.late.output}")),
		alias + strings.Replace(renamedList(ofOperator(list)), "{", "{\n provider = palisade.other", 1),
		renamedList(list) + fmt.Sprintf("\nimport {\n to = palisade_blocklist.c\n id = %q\n}", set),
		list + renamedList(ofOperator(list)),
	} {
		w.fails("apply", provider+next, "moved block")
		w.fails("plan -refresh=false -out=saved", provider+next, "moved block")
	}
	w.fails("apply -target=palisade_blocklist.c", provider+renamedList(list), "has a list of blocks already")
	w.fails("apply -replace=palisade_blocklist.b", provider+list, "never replaced")
	w.tofu("taint", "palisade_blocklist.b")
	w.fails("apply", provider+list, "untaint")
	w.fails("apply", provider+ofOperator(list), "untaint")
	w.blocks("192.0.2.1/32")
	w.tofu("untaint", "palisade_blocklist.b")
	w.apply(provider+renamedList(list)+"\nmoved {\n from = palisade_blocklist.b\n to = palisade_blocklist.c\n}", "0 added, 0 changed, 0 destroyed")
	w.tofu("destroy")
	w.blocks()
}

func TestAListThatIsOverTheQuotaLiftsNothing(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.fails("plan", blocksOf("192.0.2.1", "192.0.2.2", "192.0.2.3"), "the quota is 2")
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("apply", late("192.0.2.3")+blocksOf("192.0.2.2", "${terraform_data.late.output}"), "the quota is 2")
	w.blocks("192.0.2.1/32", "192.0.2.9/32")
}

func TestBlocksChangeTheirOwnerInOneChangeAtAFullQuota(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	config := func(tenants, operators string) string {
		return fmt.Sprintf("resource \"palisade_blocklist\" \"b\" {\n blocks = { %s }\n operator_blocks = { %s }\n}", tenants, operators)
	}
	const first, second = `"192.0.2.0/24" = "", "198.51.100.1" = ""`, `"192.0.2.1" = "", "192.0.2.2" = ""`
	w.fails("plan", config(first, second), "only the operator")
	provider := w.asOperator()
	w.apply(provider + config(first, second))
	w.apply(provider + config(second, ""))
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
}

func TestAnInterruptedChangeOfOwnerLeavesNoBlockBehind(t *testing.T) {
	w := newWorkspace(t)
	config := w.asOperator() + blocksOf("192.0.2.1")
	w.apply(config)
	w.interrupter()(ofOperator(config), 1, false)
	w.fails("destroy -refresh=false", config, "Only a refresh")
	w.tofu("destroy")
	w.blocks()

	w.apply(config)
	w.unsaved(func() { w.apply(ofOperator(config)) })
	w.tofu("destroy")
	w.blocks()
}

func TestAnImportedSetGivesTheListNoneOfTheOtherOwnersBlocks(t *testing.T) {
	w := newWorkspace(t)
	w.block(client.RoleTenant, "192.0.2.1")
	w.block(client.RoleOperator, "192.0.2.9")
	config := w.asOperator() + ofOperator(blocksOf("192.0.2.1/32"))
	w.write(config)
	w.tofu("import", "palisade_blocklist.b", "own")
	w.apply(config)
	w.blocks("192.0.2.1/32", "192.0.2.9/32")
	w.tofu("destroy")
	w.blocks("192.0.2.9/32")
}

func TestAListThatCoversTheTenantsVMsIsRefusedUnlessAskedFor(t *testing.T) {
	w := newWorkspace(t)
	feed := blocksOf("192.0.2.0/24", "10.0.0.0/8")
	w.fails("plan", feed, "10.0.0.0/8", "cover_own_vms")
	w.apply(blocksOf("192.0.2.0/24"))
	w.fails("apply", late("10.64.0.0/24")+blocksOf("192.0.2.0/24", "${terraform_data.late.output}"), "10.64.0.0/24", "cover_own_vms")
	w.blocks("192.0.2.0/24")
	w.apply(strings.Replace(feed, "{", "{\n cover_own_vms = true", 1))
}

func TestLiftedBlocksAreSentWithNoDescriptions(t *testing.T) {
	s := blockSet{lines: mapOf(map[string]string{"192.0.2.1": "scanner"})}
	if sent := string(must(json.Marshal(blockSet{}.amend(s, false)))); !strings.Contains(sent, "192.0.2.1") || strings.Contains(sent, "scanner") {
		t.Errorf("it sends %s", sent)
	}
}
