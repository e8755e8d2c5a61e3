package blocklist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/maximum"
)

// These have the shapes of providers' files, with addresses that are for documentation.
const (
	byService = `{"syncToken": "17", "prefixes": [
		{"ip_prefix": "192.0.2.0/25", "region": "eu-west-1", "service": "EDGE"},
		{"ip_prefix": "192.0.2.128/25", "region": "us-east-1", "service": "EDGE"},
		{"ip_prefix": "198.51.100.0/24", "region": "eu-west-1", "service": "STORE"},
		{"ip_prefix": "192.0.2.0/25", "region": "eu-west-1", "service": "ALL"}],
		"ipv6_prefixes": [{"ipv6_prefix": "2001:db8::/32", "region": "eu-west-1", "service": "EDGE"}]}`
	byTag = `{"changeNumber": 24, "values": [
		{"name": "Mail", "properties": {"regionId": 16, "addressPrefixes": ["192.0.2.0/24", "2001:db8::/32"], "networkFeatures": ["API", "NSG"]}},
		{"name": "Store", "properties": {"regionId": 0, "addressPrefixes": ["198.51.100.7"], "networkFeatures": null}}]}`
	byRegion = `{"regions": [{"region": "north", "cidrs": [{"cidr": "192.0.2.0/24", "tags": ["OSN", "STORE"]}, {"cidr": "198.51.100.0/24", "tags": ["OCI"]}]}]}`
	byUse    = `{"password": false, "ssh_keys": ["ssh-ed25519 AAAA"], "hooks": ["192.0.2.0/24", "2001:db8::/32"], "web": ["198.51.100.0/24"], "domains": {"web": ["*.example.com"]}}`
	byCity   = `{"example.net": {"continent : EMEA": {"city : Oslo": [{"range": "192.0.2.0/24", "vpn": "vpn.example.net", "gre": "192.0.2.12", "latitude": "24"}]}}}`
	geofeed  = "192.0.2.0/24,US,US-NJ,North Bergen,07047\n198.51.100.0/24,NL,NL-NH,Amsterdam,1098 XH\n2001:db8::/32,US,US-CA,Fremont,\n"
	scanners = "# Columns\n#\nStart\tEnd\tNetblock\tAttacks\tName\tCountry\temail\n192.0.2.0\t192.0.2.255\t24\t6286\tNET No.31,Jin\tCN\tabuse@example.net\n"
	counted  = "# A feed\n#\n# IP\tnumber of (black)lists\n#\n192.0.2.4\t30\n192.0.2.8\t3"
)

var published = []struct {
	text, choices, want string
	ipv6                int
}{
	{byService, "", "192.0.2.0/25 192.0.2.128/25 198.51.100.0/24", 1},
	{byService, "Service=edge", "192.0.2.0/25 192.0.2.128/25", 1},
	{byService, "service=EDGE|region=us-east-1", "192.0.2.128/25", 0},
	{byService, "service=STORE|service=ALL", "198.51.100.0/24 192.0.2.0/25", 0},
	{byService, "service=EDGE|service=STOR", `!no entry has that value, only "all", "edge", "store"`, 0},
	{byService, "service=STORE|region=us-east-1", "!together with", 0},
	{byService, "product=EDGE", `!no such key, only "region", "section", "service"`, 0},
	{byService, "EDGE", "!not KEY=VALUE", 0},
	{byTag, "", "192.0.2.0/24 198.51.100.7/32", 1},
	{byTag, "name=Store", "198.51.100.7/32", 0},
	{byRegion, "tags=STORE|region=north", "192.0.2.0/24", 0},
	{byUse, "", "192.0.2.0/24 198.51.100.0/24", 1},
	{byUse, "section=web", "198.51.100.0/24", 0},
	{byCity, "section=city : Oslo", "192.0.2.0/24", 0},
	{geofeed, "", "192.0.2.0/24 198.51.100.0/24", 1},
	{geofeed, "country=NL", "198.51.100.0/24", 0},
	{scanners, "", "192.0.2.0/24", 0},
	{"192.0.2.0\t192.0.2.255\t24\t30\tNET\tCN\t-", "", "192.0.2.0/24", 0},
	{counted, "", "192.0.2.4/32 192.0.2.8/32", 0},
	{"ip,team\n192.0.2.1,red\n192.0.2.2,blue", "team=blue", "192.0.2.2/32", 0},
	{`[{"cidr": "192.0.2.1", "team": "red"}, {"cidr": "192.0.2.2"}]`, "team=red", "192.0.2.1/32", 0},
	{`[{"ip": "192.0.2.0", "prefix": 24}]`, "", "192.0.2.0/24", 0},

	{"192.0.2.1", "team=red", "!no headings", 0},
	{"192.0.2.0\t192.0.2.127\t24", "", "!several addresses", 0},
	{"192.0.2.0,US,US-NJ,Newark,24", "", `!"24" could be`, 0},
	{"# hosts, updated daily\n192.0.2.0,24", "", `!"24" could be`, 0},
	{"# IP,number of addresses\n192.0.2.0,256", "", `!"256" could be`, 0},
	{`{"ips": ["192.0.2.1", "example.com"]}`, "", "!is none", 0},
	{`{"ips": ["192.0.2.1/24"]}`, "", "!beyond its mask", 0},
	{`{"ips": ["192.0.2.1"], "more": ["192.0.2.2:80"]}`, "", "!among other words", 0},
	{`{"ips": ["192.0.2.1"], "version": "1.2.3.4"}`, "", "!may or may not", 0},
	{`{"ips": ["192.0.2.0/24"], "excludedIPs": ["192.0.2.1"]}`, "", "!--select section=", 0},
	{`{"ips": ["192.0.2.0/24"], "excludedIPs": ["192.0.2.1"]}`, "section=ips", "192.0.2.0/24", 0},
	{`{"ips": ["192.0.2.1"], "ports": "80,443"}`, "", `!under "ports"`, 0},
	{`{"ips": ["192.0.2.1"], "enabled": false}`, "", "!every row", 0},
	{`{"ips": {"192.0.2.1": "office"}}`, "", "!only values", 0},
	{`{"ip": "192.0.2.0", "size": 24}`, "", `!"24" could be`, 0},
	{`{"first_ip": "192.0.2.0", "last_ip": "192.0.2.9"}`, "", "!several addresses", 0},
	{`{"message": "rate limit exceeded"}`, "", "!no address within", 0},
	{byService[:len(byService)-1], "", "!begins as JSON", 0},
}

func TestListsAndBlocksReadPublishedFilesAlike(t *testing.T) {
	for _, c := range published {
		for _, l := range []*List{NewAddressList(), new(List)} {
			err := l.Select(strings.FieldsFunc(c.choices, func(c rune) bool { return c == '|' }))
			if err == nil {
				err = l.ReadFile(c.text)
			}
			got := NewAddressList()
			got.Entries = l.Entries
			_ = got.enter(l.Blocks) // If that fails, the entries differ.
			complaint, refused := strings.CutPrefix(c.want, "!")
			if refused != (err != nil) || refused && !strings.Contains(err.Error(), complaint) || !refused && (strings.Join(got.Entries, " ") != c.want || l.IPv6 != c.ipv6) {
				t.Errorf("%.60q with %q gives %v, %d of IPv6, and %v; want %s", c.text, c.choices, got.Entries, l.IPv6, err, c.want)
			}
		}
	}
}

func TestAListTakesOnlyAddressesThatAreMeantToBeAllowed(t *testing.T) {
	for text, want := range map[string]string{
		"192.0.2.1 # Berlin\n192.0.2.1/32\n192.0.2.2-192.0.2.3": "192.0.2.1/32 192.0.2.2/31",
		"ip,action\n192.0.2.1,allow":                            "192.0.2.1/32",
		"ip,action\n192.0.2.1,allow\n192.0.2.2,deny":            `line 3: it says "deny" under "action", and every row is put in the list`,
		"ip,blocked\n192.0.2.1,no\n192.0.2.2,yes":               `line 3: it says "yes"`,
		`{"allow": ["192.0.2.1"], "deny": ["192.0.2.2"]}`:       `under "deny"`,
		`{"now": ["192.0.2.1"], "revoked": ["192.0.2.2"]}`:      `under "revoked"`,
		`{"disallowed_ips": ["192.0.2.2"]}`:                     `under "disallowed_ips"`,
		"ip,status\n192.0.2.1,active\n192.0.2.2,Revoked":        `line 3: it says "Revoked"`,
		"ip,revoked\n192.0.2.1,no\n192.0.2.2,yes":               `line 3: it says "yes"`,
		"192.0.2.1,Berlin\n192.0.2.2,expired":                   `line 2: it says "expired"`,
		"tcp/22 from 192.0.2.1":                                 "is not an address",
		"192.0.2.1 until " + end:                                "is not an address",
		"example.com":                                           "is not an address",
		`{"cidr": "192.0.2.1", "protocol": "udp"}`:              "is not an address",
		"ip,port\n192.0.2.1,22":                                 "the rule that names the list",
	} {
		l := NewAddressList()
		if err := l.ReadFile(text); err == nil && strings.Join(l.Entries, " ") != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, %v; want %s", text, l.Entries, err, want)
		}
	}
}

func TestAListIsSelectedByTheDirectionThatItsProviderGives(t *testing.T) {
	l := NewAddressList()
	if err := l.Select([]string{"direction=egress"}); err != nil {
		t.Fatal(err)
	}
	err := l.ReadFile(`{"items": [{"cidr": "192.0.2.0/26", "direction": ["egress"]}, {"cidr": "192.0.2.64/26", "direction": ["ingress"]},
		{"cidr": "192.0.2.128/26", "direction": ["ingress", "egress"]}]}`)
	if got := strings.Join(l.Entries, " "); err != nil || got != "192.0.2.0/26 192.0.2.128/26" {
		t.Error(got, err)
	}
}

func TestAListPastTheLimitIsRefusedAtThatLine(t *testing.T) {
	var text strings.Builder
	for i := range maximum.ListEntries + 1 {
		fmt.Fprintf(&text, "198.18.%d.%d\n", i>>8, i&255)
	}
	if err := NewAddressList().ReadFile(text.String()); err == nil || !strings.HasPrefix(err.Error(), "line 50001: the list has over 50000 entries") {
		t.Error(err)
	}
}
