package policyfile

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

func parseBlocks(list *yaml.Node) ([]client.Block, *Error) {
	if list.Kind != yaml.SequenceNode {
		return nil, expected(list, `a list of blocks, each on a line that begins with "- "; to lift them all, write "blocks: []"`)
	}
	blocks := make([]client.Block, len(list.Content))
	for i, n := range list.Content {
		var err *Error
		if blocks[i], err = parseBlock(n); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func parseBlock(n *yaml.Node) (b client.Block, err *Error) {
	f := map[string]*yaml.Node{"block": n}
	if n.Kind != yaml.ScalarNode {
		if f, err = fields(n, "block", "description"); err != nil {
			return b, err
		}
	}
	line, err := scalar(f["block"])
	if err != nil {
		return b, err
	}
	b, bad := ruletext.ParseBlock(line)
	if bad != nil {
		return b, wrong(n, "%s", bad.Message)
	}
	description, err := scalar(f["description"])
	if description != "" {
		b.Description = &description
	}
	return b, err
}

func formatBlocks(blocks []client.Block, escaped string) string {
	if len(blocks) == 0 {
		return ""
	}
	var out strings.Builder
	out.WriteString("blocks:\n")
	for _, b := range blocks {
		if b.Description == nil {
			fmt.Fprintf(&out, "  - %s\n", ruletext.FormatBlock(b))
		} else {
			fmt.Fprintf(&out, "  - block: %s\n    description: %s\n", ruletext.FormatBlock(b), quote(*b.Description, escaped))
		}
	}
	return out.String()
}
