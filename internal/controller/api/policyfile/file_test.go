package policyfile

import (
	"strings"
	"testing"
	"unicode/utf8"
)

const clean = `groups:
  db:
    rules: []
  web:
    description: front ends
    rules:
      - ingress tcp/443 from 0.0.0.0/0
      - ingress icmp/0 from db
`

var variants = map[string]string{
	"clean":       clean,
	"CRLF, BOM":   "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
	"markers":     "# policy\n---\n" + strings.ReplaceAll(clean, "\n", "  \n\n") + "---\n",
	"letter case": "Groups:\n db:\n web:\n  Description: front ends\n  RULES:\n  - Ingress TCP/443 From 0.0.0.0/0\n  - INGRESS ICMP/0 FROM DB",
	"JSON": "{\n\t\"groups\": {\n\t\t\"db\": {},\n\t\t\"web\": {\"description\": \"front ends\", \"rules\": [\n" +
		`{"direction": "ingress", "protocol": "tcp", "ports": 443, "cidr": "0.0.0.0\/0"},` +
		`{"direction": "ingress", "protocol": "icmp", "icmp_type": 0, "peer_group": "db"}]}}}`,
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	for name, text := range variants {
		file, bad := Parse(text)
		if got := Format(file); bad != nil || got != clean {
			t.Errorf("%s: %v\n%s", name, bad, got)
		}
	}
}

func TestJSONEscapes(t *testing.T) {
	if file, err := Parse(`{"groups": {"web": {"description": "\ud83d\ude00 \"a\\/b\""}}}`); err != nil || file.Groups[0].Description != `😀 "a\/b"` {
		t.Errorf("%+v, %v", file, err)
	}
}

func TestErrorsGiveTheLine(t *testing.T) {
	const web = "groups:\n  web:\n    rules:\n"
	for text, want := range map[string]string{
		"# nothing\n":                      "line 1: the file is empty",
		"groups:\n":                        "line 1: the file lists no groups",
		"groups:\n  web:\n  WEB:\n":        `line 3: "WEB" was already given on line 2`,
		"groups:\n  web:\ndb:\n":           `line 3: "db" is not a key here`,
		"groups:\n  web:\n    rule: []\n":  `line 3: "rule" is not a key here`,
		"groups:\n  web:\u00a0{}\n  db:\n": "no-break spaces",
		"groups:\n  - web\n":               "line 2: expected",
		"groups:\n  web:\n\trules:\n":      "tabs",
		"groups: {}\n---\ngroups: {}\n":    "line 3: a second document",
		"groups:\n  a: &x {}\n  b: *x\n":   "line 3: aliases",
		web + "      ingress any from a\n": "line 4: expected a list",
		web + "      - ingress any\n":      "line 4:",
		web + "      - direction: ingress\n        protocol: tcp\n        ports:\n        cidr: 0.0.0.0/0\n":  "line 6: ports has no value",
		web + "      - direction: ingress\n        protocol: any\n        ports: 80\n        cidr: 1.1.1.1\n": "line 6: the protocol any has no ports",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestASlipIsNamedAtItsLine(t *testing.T) {
	const json = "{\n\t\"groups\": {\n\t\t\"db\": {\"description\": \"a // b\"},\n\t\t\"web\": {}\n\t}\n}\n"
	for _, c := range []struct{ file, old, new, want string }{
		{clean, "groups:", "```yaml\ngroups:", "line 1: this is a Markdown fence"},
		{clean, "groups:", "Here it is:\n\n```\ngroups:", "line 3: this is a Markdown fence"},
		{clean, "from db\n", "from db\n```\n", "line 9: this is a Markdown fence"},
		{clean, "      - ingress icmp", "\t- ingress icmp", "line 8: the line is indented with a tab"},
		{clean, "    rules:\n", "  \trules:\n", "line 6: the line is indented with a tab"},
		{clean, "- ingress icmp", "-\tingress icmp", "line 8: the line is indented with a tab"},
		{clean, "    rules: []", "  \u00a0\u00a0rules:", "line 3: the line has no-break spaces"},
		{clean, "description: ", "description:\u00a0", "line 5: the line has no-break spaces"},
		{clean, "- ingress icmp", "-\u00a0ingress icmp", "line 8: the line has no-break spaces"},
		{clean, "  web:", "  \u200bweb:", "line 4: the line has the invisible character U+200B"},
		{clean, "    rules:\n", "      // public\n    rules:\n", "line 6: // and /*"},
		{clean, "from db", "from db // pings", "line 8: // and /*"},
		{clean, "  web:", "  web: // ours", "line 4: // and /*"},
		{clean, "- ingress icmp", "– ingress icmp", "line 8: the line begins with a dash"},
		{clean, "  web:", "<<<<<<< HEAD\n  web:", "line 4: a merge conflict"},
		{clean, "      - ingress icmp", "     - ingress icmp", "line 8: this is not valid"},
		{clean, "    rules:\n", "   rules:\n", "line 6: this is not valid"},
		{clean, "front ends", "front: ends", "line 5: this is not valid"},
		{clean, "ends\n    rules:", "ends // a\u00a0b\n    rule:", `line 6: "rule" is not a key`},
		{json, `"web": {}`, `"web": {} // ours`, "line 4: // and /*"},
		{json, `"},`, `"}, // ours`, "line 3: // and /*"},
		{json, `"web": {}`, `"web": {"description": “a, b”}`, "line 4: the line has curly quotes"},
		{json, `"},`, `"}`, "this is not valid"},
	} {
		for _, end := range []string{"\n", "\r\n"} {
			text := strings.ReplaceAll(strings.Replace(c.file, c.old, c.new, 1), "\n", end)
			if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("with %q and %q: %v, want %q", c.new, end, err, c.want)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range variants {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse(text); err != nil && (err.Line < 1 || err.Message == "") {
			t.Errorf("the error %v points nowhere", err)
		}
	})
}

func FuzzFormat(f *testing.F) {
	for _, text := range []string{"null", "No", "1e3", "0x10", "a: b", "a #b", "- a", `"\`, "é\u202e\u2028x", "~", "a, [b]", "a  b", "2026-01-02"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if text = strings.TrimSpace(text); !utf8.ValidString(text) || text == "" || len(text) > 63 {
			return
		}
		for _, escaped := range []string{"", marks + "-"} {
			file := format([]Group{{Name: text, Description: text}}, escaped)
			if got, err := Parse(file); err != nil || got.Groups[0].Name != text || got.Groups[0].Description != text {
				t.Errorf("%q reads back as %+v, %v", file, got, err)
			}
		}
	})
}

func TestAFileOfTooManyNodesIsNotParsed(t *testing.T) {
	for _, unit := range []string{"a,", "- \n", "? \n", "[", "-\u2028"} {
		if _, err := Parse(strings.Repeat(unit, MaxMarks+1)); err == nil || !strings.Contains(err.Message, "the limit") {
			t.Errorf("%q: %v", unit, err)
		}
	}
}
