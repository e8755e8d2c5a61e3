package blocklist

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

const end = "2030-03-01T14:00:00Z"

func canonical(t *testing.T, b client.Block) string {
	flows, bad := ruletext.CompileBlock(b)
	if bad != nil {
		t.Fatalf("%+v was accepted: %v", b, bad)
	}
	described := ruletext.DescribeBlock(flows)
	described.Term = b.Term
	return ruletext.FormatBlock(described)
}

// expect takes the blocks with " + " between them, or "!" and a part of the refusal.
func expect(t *testing.T, input, want string, l *List, err error) {
	t.Helper()
	var lines []string
	for _, b := range l.Blocks {
		line := canonical(t, b)
		if b.Description != nil {
			line += " # " + *b.Description
		}
		lines = append(lines, line)
	}
	got := strings.Join(lines, " + ")
	if complaint, refused := strings.CutPrefix(want, "!"); refused != (err != nil) || refused && !strings.Contains(err.Error(), complaint) || !refused && got != want {
		t.Errorf("%q gives %q, %v; want %q", input, got, err, want)
	}
}

var files = map[string]string{
	"ip,why\n10.64.0.1,\"hit\nlike 10.64.0.2,too\"":             "10.64.0.1/32 # hit like 10.64.0.2,too",
	"ip,note\n10.64.0.1,\"a\n10.64.0.2,b\n10.64.0.3,c\"\n":      `!line 2: it opens a quote that takes in "10.64.0.2,b"`,
	"10.64.0.1,\"a\n10.64.0.2,b\"":                              "!takes in",
	"10.64.0.1 # a\u202810.64.0.2 # b\v10.64.0.3":               `!line 1: "10.64.0.2" follows a soft line break`,
	"\f\n# never:\u202810.64.0.9\n10.64.0.1":                    `!line 2: "10.64.0.9" follows a soft`,
	"ip,note\n10.64.0.1,hit our\v10.64.0.9":                     "!follows a soft",
	"\f10.64.0.1 # a\vlike 10.64.0.9\u2028":                     "10.64.0.1/32 # a like 10.64.0.9",
	"ip,status\n10.64.0.9,not active":                           "!every row is blocked",
	"ip,disabled\n10.64.0.1,false\n10.64.0.9,true":              `!line 3: it says "true" under "disabled"`,
	"ip,allow\n10.64.0.9,yes":                                   "!every row is blocked",
	"10.64.0.1;deny\n10.64.0.9;allow":                           `!line 2: it says "allow"`,
	"ip,reporter ip\nbad.example,10.64.0.9":                     `!under "reporter ip"`,
	"ip,ip range,why\n,10.64.0.0/24,a":                          "10.64.0.0/24 # a",
	"ip,active\n10.64.0.1,TRUE\n10.64.0.2,FALSE":                `!line 3: it says "FALSE" under "active"`,
	`{"cidr": "10.64.0.1", "enabled": false}`:                   "!every row is blocked",
	"10.64.0.1,scanned port 22":                                 "10.64.0.1/32 # scanned port 22",
	"10.64.0.1\tSSH brute force on tcp/22":                      "10.64.0.1/32 # SSH brute force on tcp/22",
	"10.64.0.1,scanner: only port 22":                           `!"scanner: only port 22" could be`,
	"10.64.0.1,scanned port 22 until 2030-01-01":                "!could be",
	"10.64.0.1,scanned tcp 10.64.0.2":                           "!several addresses",
	"10.64.0.1,1799491200":                                      "10.64.0.1/32 # 1799491200",
	"10.64.0.1;1799491200123":                                   "10.64.0.1/32 # 1799491200123",
	"ip,updated\n10.64.0.1,1799491200":                          "10.64.0.1/32 # 1799491200",
	"ip,valid to\n10.64.0.1,1799491200":                         `!under "valid to"`,
	"ip,End Date\n10.64.0.1,2030-01-01":                         `!under "End Date"`,
	"ip,action\n10.64.0.1,deny\n10.64.0.2,Allow":                `!line 3: it says "Allow"`,
	"ip,reported by\nbad.example,10.64.0.9":                     `!under "reported by"`,
	"network,number of bits\n10.64.0.0,24":                      `!"24" could be`,
	"network,netmask bit count\n10.64.0.0,24":                   `!"24" could be`,
	"ip,mask no\n10.64.0.0,24":                                  `!"24" could be`,
	`[{"cidr":"10.64.0.0","bitCount":24}]`:                      `!"24" could be`,
	"start,count\n10.64.0.0,256":                                `!"256" could be`,
	"ip,count\n10.64.0.0,256":                                   "10.64.0.0/32 # 256",
	"network,count\n10.64.0.0/24,7":                             "10.64.0.0/24 # 7",
	"10.64.0.0\t24,scanner":                                     `!"24,scanner" could be`,
	"10.64.0.0\tscanner,24":                                     `!"scanner,24" could be`,
	"10.64.0.0;24,scanner":                                      `!"24,scanner" could be`,
	"10.64.0.0;24 scanner":                                      `!"24 scanner" could be`,
	"10.64.0.0,24 bits":                                         `!"24 bits" could be`,
	"10.64.0.0,24 scanner":                                      `!"24 scanner" could be`,
	"10.64.0.0,prefix 24":                                       `!"prefix 24" could be`,
	"10.64.0.1,24 failed logins":                                "10.64.0.1/32 # 24 failed logins",
	"10.64.0.0 ; 24 failed logins":                              "10.64.0.0/32 # 24 failed logins",
	"10.64.0.0 ; 4711":                                          "10.64.0.0/32 # 4711",
	"10.64.0.0 ; port 22":                                       "10.64.0.0/32 # port 22",
	"10.64.0.0 ; 24":                                            `!"24" could be`,
	"10.64.0.0 ; /24 office":                                    "!in pieces",
	"10.64.0.0 ; 255.255.255.0":                                 "!several addresses",
	"egress tcp/25 ; 587":                                       `!"587" could be`,
	"ip,bits\n10.64.0.0,":                                       `!has nothing under "bits"`,
	`{"cidr": "10.64.0.1", "description": "a\nb"}`:              "!line 1: a description",
	"10.64.0.0,24\r\n":                                          `!line 1: "24" could be`,
	"10.64.0.0;24":                                              `!"24" could be`,
	`"10.64.0.0";"24"`:                                          `!"24" could be`,
	"10.64.0.0\t24":                                             `!"24" could be`,
	"10.64.0.0 24":                                              `!"24" could be`,
	"10.64.0.0,24 # office":                                     `!"24" could be`,
	"# network,prefix\n10.64.0.0,24":                            "!line 2",
	"Netz;Maske\n10.64.0.0;24":                                  "!line 2",
	"start,address count\n10.64.0.0,256":                        "!line 2",
	"network,length\n10.64.0.0,24":                              "10.64.0.0/24",
	"prefix,length\n10.64.0.0,24.0":                             "10.64.0.0/24",
	"IP Address,CIDR Prefix\n10.64.0.0,/24":                     "10.64.0.0/24",
	"netmask,ip\n255.255.255.0,10.64.0.0":                       "10.64.0.0/24",
	"ip\tcomment\tprefix\n10.64.0.0\t\t24":                      "10.64.0.0/24",
	"comment\tip\tprefix\n\t10.64.0.0\t24":                      "10.64.0.0/24",
	"Our list,,\n,,\nip,bits,hits\n10.64.0.0,24,8":              "10.64.0.0/24 # 8",
	"ip,bits\n10.64.0.0/24,16":                                  "!size once",
	"ip,bits\n10.64.0.0,wide":                                   "!not a prefix length",
	"ip,bits\n2001:db8::,32\n10.64.0.1,":                        "10.64.0.1/32",
	"ip,port\n10.64.0.1,22":                                     `!"22" under "port"`,
	"ip,expires\n10.64.0.1," + end:                              `!under "expires"`,
	"ticket,ip\n#4711,10.64.0.1":                                "!line 2: it could be a comment",
	"ip,why\n#10.64.0.1,old\n10.64.0.2,see #7":                  "10.64.0.2/32 # see #7",
	"ip,why\n10.64.0.1,\"hit\n10.64.0.2,too\"":                  "!could be a row of its own",
	"ip,why\n10.64.0.1,\"open\n10.64.0.2,b":                     "!line 2: its quotes",
	"tcp/22 from 10.64.0.1, 10.64.0.2":                          "!several addresses",
	"tcp/22 from 10.64.0.1; udp to 10.64.0.2":                   "!several addresses",
	"10.64.0.1,and 10.64.0.2":                                   "!several addresses",
	"2001:db8::/32 10.64.0.1":                                   "!line 1",
	"tcp/22 from 10.64.0.1,scans":                               "ingress tcp/22 from 10.64.0.1/32 # scans",
	"egress tcp/25,587":                                         `!"587" could be`,
	"10.64.0.1 tcp/22":                                          `!"tcp/22" could be`,
	"10.64.0.1,tcp,22":                                          `!"tcp" could be`,
	"10.64.0.1 # tcp/22 of 10.64.0.8 - 10.64.0.9":               "10.64.0.1/32 # tcp/22 of 10.64.0.8 - 10.64.0.9",
	"10.64.0.1 ; tried tcp/22 of 10.64.0.9":                     "10.64.0.1/32 # tried tcp/22 of 10.64.0.9",
	"10.64.0.1,2027-01-09 10:00,ticket 4711":                    "10.64.0.1/32 # 2027-01-09 10:00 ticket 4711",
	"10.64.0.0 - 10.64.0.2 until " + end:                        "10.64.0.0/31 until " + end + " + 10.64.0.2/32 until " + end,
	"IP address\n10.64.0.1":                                     "10.64.0.1/32",
	"web\n10.64.0.1":                                            "!line 1",
	"host.example,spam\n10.64.0.1,scans":                        "!line 1",
	`[{"cidr": "10.64.0.0", "prefix": 24}]`:                     "10.64.0.0/24",
	`[{"cidr": "10.64.0.0", "size": 24}]`:                       `!"24" could be`,
	"[\n\"10.64.0.1\",\n{\"cidr\": \"1.2.3.4\", \"port\": 22}]": `!line 3: "22" under "port"`,
	`{"cidr": "10.64.0.1", "cidr": "10.64.0.2"}`:                "!duplicate",
	`{"cidr": "10.64.0.1", "CIDR": "10.64.0.2"}`:                "!twice",
	`{"cidr": "10.64.0.1", "last": "10.64.0.9"}`:                "!several addresses",
	`{"cidr": "10.64.0.1", "expires": "0001-01-01T00:00:00Z"}`:  "!not a time",
	`{"cidr": "10.64.0.1", "expires": "` + end + `"}`:           "10.64.0.1/32 until " + end,
	`["10.64.0.1", {"ip": 171966466}]`:                          `!no "cidr"`,
	`[["10.64.0.0", 24]]`:                                       "!neither",
	`["10.64.0.1", "10.64.0.2"`:                                 "!begins as JSON",
}

func TestAFileIsReadWholeOrRefused(t *testing.T) {
	for text, want := range files {
		l := new(List)
		expect(t, text, want, l, l.ReadFile(text))
	}
}

func TestOnlyNarrowsEveryEntryThatGivesNoTraffic(t *testing.T) {
	const text = `[{"cidr": "10.64.0.1", "description": "scans"}, {"cidr": "2001:db8::/32", "description": "too"}, {"cidr": "10.64.0.2", "protocol": "udp"}]`
	l := &List{only: "ingress tcp/22"}
	expect(t, text, "ingress tcp/22 from 10.64.0.1/32 # scans + udp with 10.64.0.2/32", l, l.ReadFile(text))
	if l.IPv6 != 1 {
		t.Errorf("%d entries count as IPv6", l.IPv6)
	}
}

// arguments has "|" between them.
var arguments = map[string]string{
	"from|10.64.0.1|ingress|tcp/22":    "!one block or two",
	"from 10.64.0.1 ingress tcp/22":    "!one block or two",
	"udp from 10.64.0.1 to 10.64.0.2":  "!one block or two",
	"from 10.64.0.1 udp to 10.64.0.2":  "!one block or two",
	"from 10.64.0.1 to 10.64.0.9":      "!one block or two",
	"10.64.0.1|to|10.64.0.9":           "!one block or two",
	"udp to 10.64.0.1, to 10.64.0.2":   "!share the traffic",
	"to|10.64.0.1|to|10.64.0.2":        "egress any to 10.64.0.1/32 + egress any to 10.64.0.2/32",
	"from 10.64.0.1|to 10.64.0.2":      "ingress any from 10.64.0.1/32 + egress any to 10.64.0.2/32",
	"egress tcp/25|10.64.0.1":          "egress tcp/25 to 0.0.0.0/0 + 10.64.0.1/32",
	"egress|tcp/25,|10.64.0.1":         "egress tcp/25 to 0.0.0.0/0 + 10.64.0.1/32",
	"10.64.0.1|egress tcp/25":          "10.64.0.1/32 + egress tcp/25 to 0.0.0.0/0",
	"10.64.0.1, 10.64.0.2|10.64.0.3":   "10.64.0.1/32 + 10.64.0.2/32 + 10.64.0.3/32",
	"udp|to|10.64.0.1|egress|tcp/25":   "egress udp to 10.64.0.1/32 + egress tcp/25 to 0.0.0.0/0",
	"udp to 10.64.0.1|10.64.0.2":       "egress udp to 10.64.0.1/32 + 10.64.0.2/32",
	"udp to 10.64.0.1|until|" + end:    "egress udp to 10.64.0.1/32 until " + end,
	"egress|tcp/25|10.64.0.1":          "!one block or two",
	"10.64.0.1|ingress|tcp/22":         "!one block or two",
	"10.64.0.1 ingress tcp/22":         "!one block or two",
	"ingress tcp/22|from|10.64.0.1":    "!one block or two",
	"tcp/22|from|10.64.0.1,|10.64.0.2": "!share the traffic",
	"10.64.0.1|10.64.0.2|until|" + end: "!share the end",
	"10.64.0.0|24":                     "!not a block",
	"10.64.0.1|tcp/22":                 "!not a block",
}

func TestArgumentsAreNeitherMergedNorSplitOnAGuess(t *testing.T) {
	for args, want := range arguments {
		l := new(List)
		expect(t, args, want, l, l.ReadArguments(strings.Split(args, "|")))
	}
}

// drawFile writes some blocks in a form that may be clear or not.
func drawFile(r *rand.Rand) (text string, meant []string) {
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	type column struct{ heading, form string }
	address, length := pick("ip", "Network", "cidr", "prefix"), pick("prefix length", "Bits", "len", "size", "Maske", "n")
	layouts := []struct {
		meant   string
		columns []column
	}{
		{"A/L", []column{{address, "A/L"}}},
		{"A/L", []column{{address, "A"}, {length, pick("L", "/L", "L.0")}}},
		{"ingress tcp/P from A/L", []column{{"block", pick("tcp/P from A/L", "ingress tcp/P from A/L")}}},
		{"tcp/P with A/L", []column{{address, "A/L"}, {pick("port", "dstPort", "service"), pick("P", "tcp/P", "P/tcp", "port P")}}},
	}
	layout := layouts[r.IntN(len(layouts))]
	columns := layout.columns
	if r.IntN(2) == 0 {
		columns = append(columns, column{pick("why", "Grund"), pick("", "scans", "seen twice")})
	}
	r.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	separator, quote, newline, asJSON := pick(",", ", ", ";", "\t", " ", "|"), pick("", "", `"`), pick("\n", "\r\n", "\n\n"), r.IntN(5) == 0
	write := func(of func(column) string) {
		var cells, members []string
		for _, c := range columns {
			cells, members = append(cells, quote+of(c)+quote), append(members, fmt.Sprintf("%q: %q", c.heading, of(c)))
		}
		if asJSON {
			text += "{" + strings.Join(members, ",") + "}" + newline
		} else {
			text += strings.Join(cells, separator) + newline
		}
	}
	if !asJSON && r.IntN(3) > 0 {
		write(func(c column) string { return c.heading })
	}
	for range 1 + r.IntN(3) {
		p := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(1 + r.IntN(223)), byte(r.Uint32()), byte(r.Uint32()), byte(r.Uint32())}), 8+r.IntN(25)).Masked()
		values := strings.NewReplacer("A", p.Addr().String(), "L", fmt.Sprint(p.Bits()), "P", fmt.Sprint(1+r.IntN(2000)))
		write(func(c column) string { return values.Replace(c.form) })
		meant = append(meant, values.Replace(layout.meant))
	}
	return text, meant
}

func TestEveryAddressLengthAndPortOfAnAcceptedFileIsInItsBlocks(t *testing.T) {
	const seeds = 5000
	accepted := 0
	for seed := range uint64(seeds) {
		text, meant := drawFile(rand.New(rand.NewPCG(seed, 0)))
		l := new(List)
		if l.ReadFile(text) != nil || len(l.Blocks) == 0 { // the command refuses an empty list
			continue
		}
		accepted++
		if !slices.EqualFunc(l.Blocks, meant, func(b client.Block, line string) bool { return canonical(t, b) == line }) {
			t.Fatalf("seed %d: %q gives %+v, and means %q", seed, text, l.Blocks, meant)
		}
	}
	if accepted < seeds/3 {
		t.Errorf("only %d of %d files were accepted", accepted, seeds)
	}
}

// checkAddresses requires that each address of an accepted text is blocked, or is in a description.
func checkAddresses(t *testing.T, text string, l *List) {
	for _, b := range l.Blocks {
		canonical(t, b)
	}
	for _, word := range regexp.MustCompile(`[\w.:]+`).FindAllString(text, -1) {
		address, err := netip.ParseAddr(word)
		isMask := strings.HasPrefix(word, "255.")
		if err == nil && address.Is4() && !isMask && !slices.ContainsFunc(l.Blocks, func(b client.Block) bool {
			network, _ := ruletext.ParseCIDR(b.CIDR)
			return netip.MustParsePrefix(network.String()).Contains(address) || b.Description != nil && strings.Contains(*b.Description, word)
		}) {
			t.Errorf("%q gives %+v, without %s", text, l.Blocks, word)
		}
	}
}

func FuzzReadFile(f *testing.F) {
	for text := range files {
		f.Add(text)
	}
	commentLines := regexp.MustCompile(`(^|[\r\n])[\s\v\x{85}\pZ]*[#;][^\r\n]*`)
	f.Fuzz(func(t *testing.T, text string) {
		text = strings.ReplaceAll(strings.ToValidUTF8(text, ""), "\ufeff", "")
		l := new(List)
		if err := l.ReadFile(text); err == nil && l.Abridged == 0 {
			checkAddresses(t, commentLines.ReplaceAllString(text, ""), l)
		} else if err != nil && (!strings.HasPrefix(err.Error(), "line ") || len(err.Error()) > 2000) {
			t.Errorf("%q is refused with %q", text, err)
		}
	})
}

func FuzzReadArguments(f *testing.F) {
	for args := range arguments {
		f.Add(args)
	}
	f.Fuzz(func(t *testing.T, args string) {
		if l := new(List); l.ReadArguments(strings.Split(args, "|")) == nil {
			checkAddresses(t, args, l)
		}
	})
}
