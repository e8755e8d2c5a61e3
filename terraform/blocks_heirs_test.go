package main

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

func heirOf(lines ...string) string { return strings.Replace(blocksOf(lines...), `"b"`, `"heir"`, 1) }

// neverApplied makes a palisade_blocks depend on a resource that fails.
func neverApplied(blocks string) string {
	return strings.Replace(blocks, "blocks =", "depends_on = [terraform_data.stop]\n blocks =", 1) + stop
}

func TestRenamedBlocksStayIfTheirNewListIsRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("apply", heirOf("192.0.2.1", "192.0.2.2"), "quota")
	w.blocks("192.0.2.1/32", "192.0.2.9/32")
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(3)}))
	w.apply(heirOf("192.0.2.1", "192.0.2.2"))
	w.blocks("192.0.2.1/32", "192.0.2.2/32", "192.0.2.9/32")
	w.tofu("destroy")
	w.blocks("192.0.2.9/32")
}

func TestABlockThatPassesToAnotherResourceIsNeverLifted(t *testing.T) {
	const passed, kept, other = "192.0.2.1", "192.0.2.200", "192.0.2.201"
	for name, c := range map[string]struct {
		heirWas, giver, heir, flags string
		saved                       bool
	}{
		"a rename":               {heir: heirOf(passed)},
		"a saved, wider one":     {heir: heirOf("192.0.2.0/25"), saved: true},
		"a merger":               {heirWas: heirOf(other), heir: heirOf(other, passed), saved: true},
		"two updates":            {heirWas: heirOf(other), giver: blocksOf(kept), heir: heirOf(other, passed)},
		"one that creates first": {giver: strings.Replace(blocksOf(kept), "blocks =", createFirst+"\n blocks =", 1), heir: heirOf(passed), flags: " -replace=palisade_blocks.b"},
		"a replacement's split":  {giver: blocksOf(kept), heir: heirOf(passed), flags: " -replace=palisade_blocks.b", saved: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.apply(blocksOf(passed, kept) + c.heirWas)
			w.intercept(func(r *http.Response) {
				if isWrite(r.Request) && len(must(client.All(w.Blocks(t.Context(), client.BlockFilter{Address: passed})))) == 0 {
					t.Error("the block is lifted")
				}
			})
			halfway, command := c.giver+neverApplied(c.heir), "apply"+c.flags
			if c.saved {
				w.write(halfway)
				w.tofu(strings.Fields("plan -out=saved" + c.flags)...)
				command = "apply saved"
			}
			w.fails(command, halfway, "exit status 1")
			w.apply(c.giver + c.heir)
			for _, b := range must(client.All(w.Blocks(t.Context(), client.BlockFilter{}))) {
				if strings.HasPrefix(string(b.Set), "terraform-next-") {
					t.Errorf("%+v is left", b)
				}
			}
		})
	}
}

// A destroy first plans the configuration, with creates that never come.
func TestADestroyHandsNoBlocksOver(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1"))
	w.write(heirOf("192.0.2.1"))
	w.tofu("destroy")
	w.blocks()
}

func TestNoBlocksAreHandedToAResourceThatHasThemAlready(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1", "192.0.2.2"))
	w.apply(heirOf("192.0.2.1") + strings.Replace(blocksOf("192.0.2.2"), "blocks =", "depends_on = [palisade_blocks.heir]\n blocks =", 1))
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
}

func TestSetsMergeAtAFullQuota(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1") + strings.Replace(blocksOf("192.0.2.2"), `"b"`, `"c"`, 1))
	merged := heirOf("192.0.2.1", "192.0.2.2")
	w.fails("apply", neverApplied(merged), "exit status 1")
	w.blocks("192.0.2.1/32", "192.0.2.2/32")
	w.apply(merged, "1 added")
}

func TestABlockPassesToAResourceThatHadItOnlyForATime(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1") + heirOf(timedBlock()))
	w.fails("apply", neverApplied(heirOf("192.0.2.1")), "exit status 1")
	w.blocksForGood()
}

func TestABlockPassesFromAResourceThatKeepsItOnlyForATime(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1"))
	w.fails("apply", blocksOf(timedBlock())+neverApplied(heirOf("192.0.2.1")), "exit status 1")
	w.blocksForGood()
}

func timedBlock() string {
	return "192.0.2.1 until " + time.Now().Add(24*time.Hour).UTC().Format(time.RFC3339)
}

func (w *workspace) blocksForGood() {
	w.t.Helper()
	if held := must(client.All(w.Blocks(w.t.Context(), client.BlockFilter{}))); !slices.ContainsFunc(held, func(b client.Block) bool { return b.Expires.IsZero() }) {
		w.t.Errorf("every block ends: %+v", held)
	}
}

func TestStepsThatWaitInLineShareOneOutage(t *testing.T) {
	var heirs blockHeirs
	sent := 0
	step := func() (*client.Change, error) {
		sent++
		return nil, &client.Error{Code: client.CodeUnavailable}
	}
	before, after := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for i, c := range []struct {
		arrived time.Time
		sent    int
	}{{before, 1}, {before, 1}, {after, 2}} {
		if _, err := heirs.alone(c.arrived, step); err == nil || sent != c.sent {
			t.Errorf("step %d: %v, with %d sent", i, err, sent)
		}
	}
}

// If that update was made, no later apply would empty the interim set. If it was not, the block must stay.
func TestNoBlockPassesToAResourceWhoseUpdateGotNoAnswer(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var heirs blockHeirs
	plan := planID(drawnWord())
	heir := &blockSet{By: types.StringValue("tenant"), Blocks: types.MapValueMust(types.StringType, map[string]attr.Value{"192.0.2.1": types.StringValue("")})}
	check(heir.noteGains(plan, nil))
	if heirs.serve(t.Context(), nil, heir, func() (*client.Change, error) { return nil, unansweredError{error: io.EOF} }) == nil {
		t.Fatal("the update has passed")
	}
	if handed, err := heirs.waitingFor(plan, heir.listed().except(nil), client.BlockList{}); err == nil || !strings.Contains(err.Error(), "left as they are") {
		t.Errorf("the giver hands over %v, with the error %v", handed, err)
	}
}

// ofOperator gives every palisade_blocks of a configuration to the operator.
func ofOperator(config string) string {
	return strings.ReplaceAll(config, "blocks =", "by = \"operator\"\n blocks =")
}

func TestAnOperatorsBlockPassesToAResourceThatChangesItsOwner(t *testing.T) {
	w := newWorkspace(t)
	provider, heir := w.asOperator(), heirOf("192.0.2.1")
	w.apply(provider + ofOperator(blocksOf("192.0.2.1")) + heir)
	w.fails("apply", provider+neverApplied(ofOperator(heir)))
	if len(must(client.All(w.Blocks(t.Context(), client.BlockFilter{By: client.RoleOperator})))) == 0 {
		t.Error("the tenant can lift the block")
	}
	w.apply(provider + ofOperator(heir))
	w.blocks("192.0.2.1/32")
	w.tofu("destroy")
	w.blocks()
}
