package main

import (
	"net/http"
	"strings"
	"testing"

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
	w.fails("apply", heirOf("192.0.2.1", "192.0.2.2"), "left as they are")
	w.apply(blocksOf("192.0.2.1"), "No changes")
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
