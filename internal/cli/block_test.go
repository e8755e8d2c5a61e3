package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	utf "golang.org/x/text/encoding/unicode"
)

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func versionIn(output string) string {
	return regexp.MustCompile(`version (\d+)`).FindStringSubmatch(output)[1]
}

func TestABlockBeatsEveryRule(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("group create web ingress any from 0.0.0.0/0 egress any to 0.0.0.0/0", "enforced")
	acme.sees("vm create web -g web", "enforced")
	blocked := versionIn(acme.sees("block add tcp/22 from 198.51.100.0/24 --description scans", "enforced"))
	acme.sees("explain 198.51.100.7 web tcp/22", `^denied.*no rule counts against.*198.51.100.0/24.*scans`)
	acme.sees("explain 198.51.100.7 web tcp/80", `^allowed`)
	acme.sees("explain web 198.51.100.7 tcp/22", `^allowed`)
	acme.fails("block remove 198.51.100.7", "no block of exactly")
	lifted := versionIn(acme.sees("block remove tcp/22 from 198.51.100.0/24", "enforced"))
	acme.sees("explain 198.51.100.7 web tcp/22 --at "+blocked, `denied.*no rule counts against`)
	acme.sees("explain 198.51.100.7 web tcp/22 --at "+lifted, `allowed`)
	acme.sees("audit", `tcp/22 from 198.51.100.0/24.*tcp/22 from 198.51.100.0/24`)

	operator.sees("block add egress tcp/25 -t acme --description spam", "enforced")
	acme.sees("block list", `tcp/25[^\n]* operator [^\n]*spam`)
	acme.sees("explain web 198.51.100.7 tcp/25", `^denied.*operator`)
	acme.fails("block remove egress tcp/25", "only the operator")
	acme.fails("block add egress tcp/25 --default", "not open to")
	operator.sees("block add egress tcp/25 --default", "version")
	operator.sees("tenant create newer", "newer")
	operator.sees("block list -t newer", `tcp/25[^\n]* operator `)
}

func TestBlockListsAreReadAsPeopleSaveThem(t *testing.T) {
	_, _, acme := setUp(t)
	wide, _ := utf.UTF16(utf.LittleEndian, utf.UseBOM).NewEncoder().String("192.0.2.7\r\n198.51.100.0/24\r\n")
	for _, text := range []string{
		"\ufeff192.0.2.7 \r\n\r\n198.51.100.0/24\r\n192.0.2.7",
		wide,
		"; DROP list\n192.0.2.7/32 ; SBL1\n# more\n198.51.100.0/24\t# scans\n2001:db8::/32\n",
		"seen,ip,why\nMonday,192.0.2.7,\"scans, floods\"\nFriday,198.51.100.0/24,\n,,\n",
		"network,Prefix Length,hits\n192.0.2.7,32,8\n198.51.100.0,24,9\n",
		"ip;why\n192.0.2.7;a\n198.51.100.0/24;b\n",
		"192.0.2.7\n198.51.100.0 - 198.51.100.255\n",
		`["192.0.2.7", "198.51.100.0/24"]`,
		`{"cidr":"192.0.2.7/32","sblid":"SBL1"}` + "\n" + `{"cidr":"198.51.100.0/24"}` + "\n" + `{"type":"metadata"}`,
	} {
		acme.sees("block replace --set feed -f "+saved(t, text), "enforced")
		acme.sees("block replace --set feed -f "+saved(t, acme.sees("block list -o json", "")), "version")
		acme.sees("block list", `^BLOCK[^\n]*\n[^\n]*192.0.2.7[^\n]*\n[^\n]*198.51.100.0/24[^\n]*\n$`)
		acme.sees("block replace --set feed --empty", "enforced")
	}
	for text, complaint := range map[string]string{
		"":                                   "no block is given",
		"<html>\n<h1>Not Found</h1>":         "line 1",
		"192.0.2.7\n192.0.2.300\n":           "line 2",
		"192.0.2.7; 192.0.2.8; 192.0.2.9":    "several addresses",
		"192.0.2.0 /24":                      "in pieces",
		"192.0.2.10 - 20 # scans":            "in pieces",
		`["192.0.2.7", {"protocol": "tcp"}]`: `no "cidr"`,
		"192.0.2.0 255.255.255.0\n":          "several addresses",
	} {
		acme.fails("block replace --set feed -f "+saved(t, text), complaint)
	}
}

func TestPolicyFilesHaveBlocksAndEnds(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("group create web", "enforced")
	acme.sees("rule add web ingress tcp/22 from 192.0.2.9/32 --ttl 1h", "enforced")
	acme.sees("block add 192.0.2.7 --ttl 7d", "enforced")
	acme.sees("block add 192.0.2.8 --set feed", "enforced")
	acme.sees("rule list web", "until 20")
	file := acme.sees("export", `until.*blocks:.*192.0.2.7`)
	acme.sees("apply --dry-run --exit-code -f "+saved(t, file), "")

	past := time.Now().Add(-time.Hour).UTC().Format(time.RFC3339)
	old := saved(t, regexp.MustCompile(`20\d\d-[\dT:.-]+Z`).ReplaceAllString(file, past))
	acme.sees("apply -f "+old, "enforced")
	acme.sees("apply --dry-run --exit-code -f "+old, "")
	acme.sees("rule list web -o json", `^\[\]`)
	acme.sees("block list", `^BLOCK[^\n]*\n[^\n]*192.0.2.8[^\n]*\n$`)
}

func TestOnlyAlsoNarrowsAnAddressThatHasAnEnd(t *testing.T) {
	_, _, acme := setUp(t)
	end := time.Now().Add(24 * time.Hour).UTC().Format(time.RFC3339)
	acme.sees("block add --only ingress -f "+saved(t, "198.51.100.7 until "+end+"\n"), "enforced")
	acme.sees("block list", `ingress .*from 198.51.100.7\S* until`)
}

func TestBlocksThatCouldBeMisreadChangeNothing(t *testing.T) {
	_, _, acme := setUp(t)
	acme.sees("block replace --set feed 198.51.100.0/24", "enforced")
	acme.fails("block replace --set feed -f "+saved(t, "198.51.100.0,24\r\n"), "line 1")
	acme.fails("block add 192.0.2.7 ingress tcp/22", "one block or two")
	acme.fails("block add 192.0.2.7 until "+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)+" --ttl 3s", "not both")
	acme.sees("block list", `^BLOCK[^\n]*\n198.51.100.0/24[^\n]*\n$`)
}

func TestAPublicListThatCoversTheTenantsVMsIsRefusedUnlessAskedFor(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.sees("pool add 100.64.0.0/24", "enforced")
	const spared = "0.0.0.0/8\n192.0.2.0/24\n192.168.0.0/16\n100.64.0.7\n"
	for _, network := range []string{"100.64.0.0/10", "100.64.0.128/25"} {
		feed, file := saved(t, spared+network), saved(t, "groups: {}\nblocks: [192.0.2.0/24, "+network+"]")
		for _, line := range []string{"block add -f " + feed, "block replace --set feed --only tcp/22 -f " + feed, "apply --dry-run -f " + file, "apply -f " + file} {
			acme.fails(line, network)
		}
		operator.fails("block add --default -f "+feed, network)
		acme.sees("block list -o json", `^\[\]`)
		operator.sees("block add --default --cover-own-vms -f "+feed, "version")
		acme.sees("apply --dry-run --cover-own-vms -f "+file, network)
		acme.sees("apply --cover-own-vms -f "+file, "enforced")
		acme.sees("block replace --set feed -f "+feed, "version") // It is blocked already.
		acme.sees("block remove -f "+feed, "enforced")
		acme.sees("block add --cover-own-vms -f "+feed, "enforced")
		acme.sees("block remove -f "+feed, "enforced")
	}
	acme.fails("block add 100.64.0.0/10", "cover-own-vms")
	acme.sees("block add 100.64.0.128/25", "enforced")
	acme.sees("block add egress tcp/25 -f "+saved(t, spared), "enforced")
}
