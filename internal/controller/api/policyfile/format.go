package policyfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// Format writes a file that Parse reads, with the groups in the order given.
func Format(f *File) string {
	escaping := func(escaped string) string {
		return format(f.Groups, escaped) + formatLists(f.Lists, escaped) + formatRanges(f.Ranges) + formatBlocks(f.Blocks, escaped)
	}
	if text := escaping(""); Marks(text) <= MaxMarks {
		return text
	}
	return escaping(marks + "-")
}

func format(groups []Group, escaped string) string {
	if len(groups) == 0 {
		return "groups: {}\n"
	}
	var out strings.Builder
	out.WriteString("groups:\n")
	for _, g := range groups {
		fmt.Fprintf(&out, "  %s:\n", quote(g.Name, ""))
		if g.Description != "" {
			fmt.Fprintf(&out, "    description: %s\n", quote(g.Description, escaped))
		}
		if len(g.Rules) == 0 {
			out.WriteString("    rules: []\n")
			continue
		}
		out.WriteString("    rules:\n")
		for _, r := range g.Rules {
			if r.Description == nil {
				fmt.Fprintf(&out, "      - %s\n", ruletext.Format(r.Rule))
			} else {
				fmt.Fprintf(&out, "      - rule: %s\n        description: %s\n", ruletext.Format(r.Rule), quote(*r.Description, escaped))
			}
		}
	}
	return out.String()
}

var (
	plain = regexp.MustCompile(`^\pL[\pL\pN ._/()'-]*$`)
	// notText are the words that some reader of YAML takes for another type.
	notText = []string{"null", "true", "false", "yes", "no", "on", "off", "y", "n"}
)

// quote escapes invisible characters, so that they read back the same and cannot reorder a terminal's text.
func quote(text, escaped string) string {
	if plain.MatchString(text) && !slices.Contains(notText, fold.Text(text)) && !strings.ContainsAny(text, escaped) {
		return text
	}
	if !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) || strings.ContainsRune(escaped, r) }) {
		return "'" + strings.ReplaceAll(text, "'", "''") + "'"
	}
	out := []byte{'"'}
	for _, r := range text {
		switch {
		case r == '"' || r == '\\':
			out = append(out, '\\', byte(r))
		case strings.ContainsRune(escaped, r):
			out = fmt.Appendf(out, `\x%02X`, r)
		case unicode.IsGraphic(r):
			out = append(out, string(r)...)
		default:
			out = fmt.Appendf(out, `\U%08X`, r)
		}
	}
	return string(append(out, '"'))
}
