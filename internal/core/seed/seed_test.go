package seed_test

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/palisade-cloud/palisade/internal/core/seed"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func privateKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func lineOf(public any) string {
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(must(ssh.NewPublicKey(public)))))
}

func line(n byte) string { return lineOf(privateKey(n).Public()) }

func armoured(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func rfc4716(line string) string {
	blob := strings.Fields(line)[1]
	return "---- BEGIN SSH2 PUBLIC KEY ----\r\nSubject: me\r\nComment: \"my \\\r\nlaptop\"\r\n" + blob[:40] + "\r\n" + blob[40:] + "\r\n---- END SSH2 PUBLIC KEY ----\r\n"
}

func TestKeysAreReadInEveryForm(t *testing.T) {
	a, b, old := line(1), line(2), &must(rsa.GenerateKey(rand.Reader, 1024)).PublicKey
	limited := `from="192.0.2.1",command="echo \"a b\"",No-Pty,environment="A=1",environment="B=",expiry-time="203012312359Z",cert-authority,principals="me" ` + a
	for name, c := range map[string]struct{ given, want []string }{
		"nothing":             {[]string{"", " \n"}, nil},
		"a file from Windows": {[]string{"\ufeff" + a + "\tme@pc \r\n\r\n# old\r\n" + b + "\r\n"}, []string{a + " me@pc", b}},
		"a web page":          {[]string{"  " + strings.ReplaceAll(a, " ", "\u00a0")}, []string{a}},
		"copies":              {[]string{a + " one", a + " two"}, []string{a + " one"}},
		"options":             {[]string{limited}, []string{limited}},
		"RFC 4716":            {[]string{rfc4716(a) + b}, []string{a + " my laptop", b}},
		"RFC 4716 by lines":   {strings.Split(rfc4716(a), "\r\n"), []string{a + " my laptop"}},
		"PKIX":                {[]string{armoured("PUBLIC KEY", must(x509.MarshalPKIXPublicKey(privateKey(1).Public())))}, []string{a}},
		"PKCS 1":              {[]string{armoured("RSA PUBLIC KEY", x509.MarshalPKCS1PublicKey(old))}, []string{lineOf(old)}},
	} {
		got, err := seed.Keys(c.given...)
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
		if again, err := seed.Keys(got...); err != nil || !slices.Equal(again, got) {
			t.Errorf("%s: reading the result gave %q, %v", name, again, err)
		}
	}
}

func TestAKeyThatLetsNobodyInIsRefusedWithoutBeingQuoted(t *testing.T) {
	a, private := line(1), string(pem.EncodeToMemory(must(ssh.MarshalPrivateKey(privateKey(1), ""))))
	signer := must(ssh.NewSignerFromKey(privateKey(1)))
	certificate := &ssh.Certificate{Key: signer.PublicKey(), CertType: ssh.UserCert, ValidPrincipals: []string{"me"}}
	must(0, certificate.SignCert(rand.Reader, signer))
	var many string
	for n := range byte(seed.MaxKeys + 1) {
		many += line(n) + "\n"
	}
	for given, want := range map[string]string{
		private: "private key",
		a + " " + strings.ReplaceAll(private, "\n", " "):                   "private key",
		"PuTTY-User-Key-File-3: ssh-ed25519\nPrivate-Lines: 1\nAAAAsecret": "private key",
		strings.Join(strings.Split(private, "\n")[1:4], "\n"):              "private key",
		a + " " + strings.Join(strings.Split(private, "\n")[1:4], ""):      "private key",
		a + "\n\n" + line(2)[:50] + "\n" + line(2)[50:]:                    "line 3 of the SSH keys is not a whole public key",
		"~/.ssh/id_ed25519.pub":                                            "the contents of a .pub file",
		"example.com " + a:                                                 "no option of authorized_keys",
		"from=192.0.2.1 " + a:                                              "straight quotes",
		"from=“192.0.2.1” " + a:                                            "straight quotes",
		"command " + a:                                                     `like command="uptime"`,
		`expiry-time="2030-12-31" ` + a:                                    `like expiry-time="20301231"`,
		`no-pty="yes" ` + a:                                                "takes none",
		`from="a",from="b" ` + a:                                           "twice",
		`principals="me" ` + a:                                             "only with cert-authority",
		a + " me@pc" + line(2):                                             "two keys",
		"# " + a:                                                           "only comments",
		"---- BEGIN SSH2 PUBLIC KEY ----\nAAAA":                            "no END line",
		strings.Replace(rfc4716(a), "AAAA", "", 1):                         "damaged",
		armoured("CERTIFICATE", []byte("x")):                               "no SSH public key",
		string(ssh.MarshalAuthorizedKey(certificate)):                      "is a certificate",
		a + " " + strings.Repeat("c", seed.MaxKeyLength):                   "the limit is 4096",
		many:                       "at most 16",
		strings.Repeat("x", 1<<20): "the limit",
	} {
		got, err := seed.Keys(given)
		if got != nil || err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "AAAAC") {
			t.Errorf("%.60q gave %q, %v; want %q", given, got, err, want)
		}
	}
}

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write([]byte(text)))
	must(0, w.Close())
	return out.String()
}

func b64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestUserDataArrivesInEveryForm(t *testing.T) {
	const script, mime = "#!/bin/sh\necho hello\n", "Content-Type: multipart/mixed; boundary=x\n\n--x--\n"
	const batch = "rem cmd\r\necho hello\r\n"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(script, ""), "\x00") + "\x00"
	large, binary, packed := script+strings.Repeat("true\n", 20_000), script+"\xe9\x00", b64(gzipped(script))
	for file, want := range map[string]string{
		"": "", script: script, "\ufeff" + script: script, binary: binary,
		gzipped(script): script, gzipped(large): large, gzipped("echo plain"): "echo plain", gzipped("\ufeff" + script): script,
		packed: script, b64(packed): script, "  " + packed[:20] + "\r\n  " + strings.TrimRight(packed[20:], "=") + "\n": script,
		b64(utf16): script, gzipped(utf16): script, b64(batch): batch,
		b64(script): script, b64(mime): mime,
		"echo hello": "echo hello", "I like it": "I like it", "xxxxxxxxxxxxxxxx": "xxxxxxxxxxxxxxxx",
	} {
		text, err := seed.PackUserData([]byte(file))
		if got := string(seed.ForGuest(text)); err != nil || got != want {
			t.Errorf("%.60q gave %.60q, %v", file, got, err)
		}
	}
}

func TestUserDataThatCannotArriveIsRefused(t *testing.T) {
	packed := gzipped("#!/bin/sh\necho hello\n")
	for file, want := range map[string]string{
		strings.Repeat("x", seed.MaxUserData+1):          "the limit is 32768",
		gzipped(strings.Repeat("x", seed.MaxUnpacked+1)): "unpacks to over 256 KiB",
		packed[:len(packed)-3]:                           "cut short",
		b64(packed)[:20] + "…":                           "cut short",
		strings.ToValidUTF8(packed, "\ufffd")[:4]:        "in base64",
		"\xfd7zXZ\x00":                                   "xz",
		b64("PK\x03\x04 and so on"):                      "zip",
		"\x89PNG":                                        "not UTF-8 text",
		gzipped(gzipped(gzipped(gzipped(packed)))):       "packed over",
	} {
		if _, err := seed.PackUserData([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q gave %v, want %q", file, err, want)
		}
	}
}

func TestDigestsGoByMeaning(t *testing.T) {
	secret, a, b := []byte("secret"), line(1), line(2)
	keys := func(texts ...string) string { return seed.KeysDigest(secret, texts) }
	if keys(a+" me", b) != keys(b+"\n", rfc4716(a), "") || keys("junk", "more") != keys("more\n", "", "junk") || keys("") != "" {
		t.Error("the same keys differ")
	}
	if keys(a) == keys(b) || keys(a) == keys("restrict "+a) || keys(a) == seed.KeysDigest([]byte("other"), []string{a}) {
		t.Error("other keys, or another secret, give the same digest")
	}
	data := func(text string) string { return seed.UserDataDigest(secret, text) }
	if data("#cloud-config") != data(b64(gzipped("#cloud-config"))) || data("one") == data("two") || data("") != "" {
		t.Error("the digest of user data does not follow what the guest gets")
	}
}
