package blocklist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/maximum"
)

const (
	withMasks = `{"items": [
		{"network": "192.0.2.0", "mask_len": 24, "cidr": "192.0.2.0/24", "mask": "255.255.255.0", "direction": ["egress"]},
		{"network": "2001:db8::", "mask_len": 32, "cidr": "2001:db8::/32", "mask": "ffff:ffff::", "direction": ["egress"]},
		{"network": "198.51.100.0", "mask_len": 24, "cidr": "198.51.100.0/24", "mask": "255.255.255.0", "direction": ["ingress"]}]}`
	bySet = `[{"id": 1, "area": "Mail", "ips": ["203.0.113.0/24"], "tcpPorts": "80,443"},
		{"id": 2, "area": "Mail", "urls": ["mail.example"], "tcpPorts": "80,443"},
		{"id": 3, "area": "Chat", "ips": ["192.0.2.0/24"], "tcpPorts": "443"}]`
	firewall = `[{"name": "office", "allowed": [{"IPProtocol": "all"}], "sourceRanges": ["192.0.2.0/24"]},
		{"name": "scanners", "denied": [{"IPProtocol": "all"}], "sourceRanges": ["198.51.100.0/24"]}]`
	variedFeed = "192.0.2.0/26,NL,NL-NH,Haarlem,\n192.0.2.77,NL,NL-NH,Haarlem,1234\n192.0.2.128/26,nl,nl-ut,Utrecht,\n192.0.2.192/26,NL,Zeeland\n198.51.100.0/24,DE,DE-BE,Berlin,\n"
)

func readList(text, choices string) (*List, error) {
	l := NewAddressList()
	if err := l.Select(strings.FieldsFunc(choices, func(c rune) bool { return c == '|' })); err != nil {
		return l, err
	}
	return l, l.ReadFile(text)
}

// shaped has files for address lists, each with its entries, or with "!" and a part of its refusal.
var shaped = []struct{ text, choices, want string }{
	{withMasks, "direction=egress", "192.0.2.0/24"},
	{bySet, "area=Mail|tcpPorts=80,443", "203.0.113.0/24"},
	{bySet, "area=Mail", "!pick entries by it with --select"},
	{bySet + `{"id": 7, "error": "try later"}`, "tcpPorts=443", `!line 3: {"id": 7`},
	{`[{"ip": "192.0.2.1", "team": "red"}, {"team": "red"}]`, "", "!no address within"},
	{variedFeed, "country=NL", "192.0.2.0/26 192.0.2.77/32 192.0.2.128/26 192.0.2.192/26"},
	{variedFeed + "203.0.113.0/24,Netherlands,,,", "country=NL", "!line 6: --select country"},
	{variedFeed + "203.0.113.0/24,None\n2001:db8::/32,None", "country=DE", "198.51.100.0/24"},
	{variedFeed + "203.0.113.0/24,None", "country=None", "203.0.113.0/24"},
	{variedFeed + "203.0.113.0,24", "", "!line 6"},
	{"ip,team\n192.0.2.1,red\n192.0.2.77;red", "team=red", "!line 3"},
	{"ip,team\n192.0.2.1,red\n<h1>Bad Gateway</h1>", "team=red", "!line 3"},
	{"ip,team\n192.0.2.1,red\n192.0.2.77", "team=red", "!line 3: --select team"},
	{"ip,who,team\n192.0.2.1,Ann,red\n192.0.2.77,Doe, Jo,red", "team=red", "!line 3"},
	{"ip,port,team\n192.0.2.1,,red\n192.0.2.2,22,blue", "team=red", "192.0.2.1/32"},
	{"ip,port,team\n192.0.2.1,,red\n,22,", "team=red", "!line 3: it has no address"},
	{"{\"items\": [\n{\"cidr\": \"192.0.2.0/24\"},\n{\"cidr\": \"198.51,100.0/24\"}]}", "", "!line 3"},
	{`{"items": [{"net": "192.0.2.0/24"}, {"net": 3221225984}]}`, "", "!is none"},
	{`{"version": "2.1.0", "day": "2027.01.09", "at": "10.01.2027 19:30", "path": "1.0/ips", "ips": ["192.0.2.1"]}`, "", "192.0.2.1/32"},
	{`{"nets": [{"cidr": "192.0.2.0/24", "asn": 4200000001}, {"cidr": "198.51.100.0/24", "asn": 7}]}`, "asn=4200000001", "192.0.2.0/24"},
	{`[{"cidr": "192.0.2.1", "tags": "a"}, {"cidr": "192.0.2.2", "tags": ["a", "b"]}]`, "tags=a", "192.0.2.1/32 192.0.2.2/32"},

	{firewall, "", `!line 2: some entries are beside "denied"`},
	{firewall, "member=allowed", "192.0.2.0/24"},
	{firewall, "name=office", "192.0.2.0/24"},
	{"ip,action\n192.0.2.1,Allow all\n192.0.2.2,deny(403)", "action=allow all", "192.0.2.1/32"},
	{"ip,action\n192.0.2.1,throttle", "action=throttle", "192.0.2.1/32"},
	{"ip,action\n192.0.2.1,allow\n192.0.2.2", "", "!line 3"},
	{"ip,status,revoked\n192.0.2.1,active,\n192.0.2.2,active,2026-01-01", "", "!line 3"},
	{"ip,state,note\n192.0.2.1,CA,allow\n192.0.2.2,NY,drop box", "", "192.0.2.1/32 192.0.2.2/32"},
	{`{"rules": [{"cidr": "192.0.2.1", "labels": {"team": "red"}, "location": {"city": "Oslo"}}]}`, "", "192.0.2.1/32"},
	{`{"ipv4": ["192.0.2.1"], "source_http": [{"url": "https://example.com/ips", "status": 200}]}`, "", "192.0.2.1/32"},
	{`{"ipv4": ["192.0.2.1"], "source_denied": [{"protocol": "all"}]}`, "", `!beside "source_denied"`},
	{`{"ipv4": ["192.0.2.1"], "source": {"action": "refuse"}}`, "", "!not known to allow"},
	{`{"allow": {"ips": ["192.0.2.1"]}, "deny": {"ips": []}}`, "", "192.0.2.1/32"},
}

func TestAFilesShapeDecidesHowEachRowIsRead(t *testing.T) {
	for _, c := range shaped {
		l, err := readList(c.text, c.choices)
		complaint, refused := strings.CutPrefix(c.want, "!")
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), complaint) || !refused && strings.Join(l.Entries, " ") != c.want {
			t.Errorf("%q with %q gives %v, %v; want %s", c.text, c.choices, l.Entries, err, c.want)
		}
	}
}

func TestNoWayOfDenyingANetworkPutsItInAList(t *testing.T) {
	forms := []string{
		"network,action\n192.0.2.0/24,allow\n198.51.100.0/24,WORD",
		"network,Rule Action\n198.51.100.0/24,WORD",
		"network,status\n198.51.100.0/24,WORD",
		"network,type\n198.51.100.0/24,WORD\n192.0.2.0/24,permit",
		"192.0.2.0/24,accept\n198.51.100.0/24,WORD",
		`[{"cidr": "198.51.100.0/24", "action": "WORD"}]`,
		`[{"cidr": "198.51.100.0/24", "WORD": {"protocol": "all"}}]`,
		`{"rules": [{"action": "WORD", "match": {"config": {"srcIpRanges": ["198.51.100.0/24"]}}}]}`,
		`{"rules": [{"action": {"WORD": {}}, "match": {"ips": ["198.51.100.0/24"]}}]}`,
		`{"rules": [{"WORD": [{"IPProtocol": "all"}], "match": {"ips": ["198.51.100.0/24"]}}]}`,
		`{"WORD": [{"IPProtocol": "all"}], "sourceRanges": ["198.51.100.0/24"]}`,
		`{"labels": {"verdict": "WORD"}, "ips": ["198.51.100.0/24"]}`,
	}
	for _, form := range forms {
		if l, err := readList(strings.ReplaceAll(form, "WORD", "allow"), ""); (err != nil || !slices.Contains(l.Entries, "198.51.100.0/24")) && !strings.Contains(form, `{"WORD": {}}`) {
			t.Errorf("%s with allow gives %v, %v", form, l.Entries, err)
		}
		for _, word := range []string{"deny", "denied", "deny(403)", "deny all", "DROP", "refuse", "discard", "verweigern", "do not allow", "allow none", "challenge"} {
			if l, err := readList(strings.ReplaceAll(form, "WORD", word), ""); err == nil {
				t.Errorf("%s with %q gives %v", form, word, l.Entries)
			}
		}
	}
}

// spoilings are the slips of an address that leave no other address.
func spoilings(entry string) (all []string) {
	for i, c := range entry {
		if c == '.' {
			all = append(all, entry[:i]+","+entry[i+1:], entry[:i]+" "+entry[i+1:], entry[:i]+entry[i+1:], entry[:i]+".."+entry[i+1:])
		} else if c != '/' {
			all = append(all, entry[:i]+"O"+entry[i+1:])
		}
	}
	return append(all, "x"+entry, entry+"x", entry+":80", entry+"/")
}

func TestAFileWithASpoiledEntryFailsAtItsLineOrGivesTheSameList(t *testing.T) {
	samples := slices.Clone(shaped)
	for _, c := range published {
		samples = append(samples, struct{ text, choices, want string }{c.text, c.choices, c.want})
	}
	tried := 0
	for _, c := range samples {
		if strings.HasPrefix(c.want, "!") {
			continue
		}
		for _, at := range regexp.MustCompile(quad+`(/\d+)?`).FindAllStringIndex(c.text, -1) {
			for _, spoiled := range spoilings(c.text[at[0]:at[1]]) {
				text := c.text[:at[0]] + spoiled + c.text[at[1]:]
				l, err := readList(text, c.choices)
				if tried++; err == nil && strings.Join(l.Entries, " ") != c.want {
					t.Errorf("%q in %.60q with %q gives %v", spoiled, c.text, c.choices, l.Entries)
				} else if line := fmt.Sprintf("line %d: ", 1+strings.Count(text[:at[0]], "\n")); err != nil && !strings.HasPrefix(err.Error(), line) {
					t.Errorf("%q in %.60q is refused with %v, and not at %s", spoiled, c.text, err, line)
				}
			}
		}
	}
	if tried < 1000 {
		t.Errorf("only %d files were tried", tried)
	}
}

func fullList(row string) string {
	var text strings.Builder
	for i := range maximum.ListEntries {
		fmt.Fprintf(&text, row, i>>8, i&255)
	}
	return text.String()
}

// dear has texts of about 1 MiB that cost far more than their size.
func dear() map[string]string {
	var members strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&members, `"m%d": "a",`, i)
	}
	return map[string]string{
		"ranges":    strings.Repeat("0.0.0.1-255.255.255.254\n", 40_000),
		"heading":   "ip," + strings.Repeat("a ", 250_000) + "\n" + strings.Repeat("192.0.2.1,a\n", 40_000),
		"columns":   "ip" + strings.Repeat(",a", 250_000) + "\n" + strings.Repeat("192.0.2.1\n", 40_000),
		"members":   "{" + members.String() + `"all": [` + strings.Repeat(`{"ip": "192.0.2.1"},`, 30_000) + "{}]}",
		"addresses": "{" + strings.ReplaceAll(members.String(), `"a"`, `"192.0.2.1"`) + `"a": 1}`,
		"numbers":   `{"a": [` + strings.Repeat("1,", 500_000) + "1]}",
	}
}

func TestABoundedListReadsTheLongestAndRefusesWhatIsDearer(t *testing.T) {
	l := NewAddressList()
	l.Bound()
	if err := l.ReadFile(fullList("198.118.%d.%d/32\n")); err != nil || len(l.Entries) != maximum.ListEntries {
		t.Error(len(l.Entries), err)
	}
	for name, text := range dear() {
		l := NewAddressList()
		l.Bound()
		if err := l.ReadFile(text); err == nil || !strings.Contains(err.Error(), "too large") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkReadFile(b *testing.B) {
	texts := dear()
	texts["one"], texts["lines"] = "192.0.2.1", fullList("198.118.%d.%d/32\n")
	texts["document"] = `{"prefixes": [` + fullList(`{"ip_prefix": "198.118.%d.%d/32", "region": "north"},`) + `{"ip_prefix": "192.0.2.1"}]}`
	for name, text := range texts {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				l := NewAddressList()
				if name != "document" {
					l.Bound()
				}
				_ = l.ReadFile(text) // The dear ones are refused.
			}
		})
	}
}
