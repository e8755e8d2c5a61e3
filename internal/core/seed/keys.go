// Package seed reads what a tenant gives cloud-init: SSH keys and user data, in the forms in which people keep them.
// The API, the CLI, the Terraform provider and the hosts all use it, so they agree on what is valid and on what it means.
//
// No error quotes its input, which may be a secret that was given by mistake.
package seed

import (
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/crypto/ssh"
)

// The limits on one VM's keys.
const (
	MaxKeys      = 16
	MaxKeyLength = 4096 // as a line of authorized_keys

	// maxKeyText leaves room for comments and armour around the most keys of the greatest length.
	maxKeyText = 2 * MaxKeys * MaxKeyLength
	// minRSABits is the least that sshd accepts.
	minRSABits = 1024
)

// privateMarks show a private key: PEM's armour, PuTTY's header, and the first bytes of OpenSSH's form in base64, which a paste may have without its armour.
var privateMarks = []string{"PRIVATE KEY", "PuTTY-User-Key-File", "b3BlbnNzaC1rZXktdjE"}

var errPrivateKey = errors.New("that is a private key; give the public one, from the .pub file or from `ssh-keygen -y`")

// Keys returns a line of authorized_keys for each distinct public key in the texts.
// A text is a key or a whole file, in OpenSSH's form, in RFC 4716's or in PEM. A file may also be split into its lines.
func Keys(texts ...string) ([]string, error) {
	keys, err := parseKeys(texts)
	var lines []string
	for _, k := range keys {
		lines = append(lines, k.line())
	}
	return lines, err
}

// key is a line of authorized_keys. Its access is all but the comment, and so says who gets in and on what terms.
type key struct{ access, comment string }

func (k key) line() string { return strings.TrimSpace(k.access + " " + k.comment) }

var plainLines = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "", "\u00a0", " ")

func parseKeys(texts []string) ([]key, error) {
	text := strings.Join(texts, "\n")
	if len(text) > maxKeyText {
		return nil, fmt.Errorf("the SSH keys are over %d KiB long, which is the limit", maxKeyText>>10)
	}
	text = plainLines.Replace(text)
	if slices.ContainsFunc(privateMarks, func(mark string) bool { return strings.Contains(text, mark) }) {
		return nil, errPrivateKey
	}
	lines := strings.Split(text, "\n")
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
	}
	var keys []key
	for i := 0; i < len(lines); {
		if lines[i] == "" || lines[i][0] == '#' {
			i++
			continue
		}
		k, used, err := parseKey(lines[i:])
		if err != nil {
			return nil, fmt.Errorf("line %d of the SSH keys %w", i+1, err)
		}
		if !slices.ContainsFunc(keys, func(other key) bool { return other.access == k.access }) {
			keys = append(keys, k)
		}
		if len(keys) > MaxKeys {
			return nil, fmt.Errorf("a VM can have at most %d SSH keys", MaxKeys)
		}
		i += used
	}
	if len(keys) == 0 && strings.TrimSpace(text) != "" {
		return nil, errors.New("the SSH keys hold only comments")
	}
	return keys, nil
}

// parseKey reads the key that begins at the first line, and says how many lines it takes. Its errors follow the line's number.
func parseKey(lines []string) (k key, used int, err error) {
	var public ssh.PublicKey
	var options []string
	used = 1
	if isArmour(lines[0], "BEGIN") {
		used += slices.IndexFunc(lines, func(line string) bool { return isArmour(line, "END") })
	}
	switch {
	case used == 0:
		err = errors.New("begins a key that has no END line")
	case used == 1:
		public, k.comment, options, err = parseOpenSSH(lines[0])
	case strings.Contains(lines[0], "SSH2 PUBLIC KEY"):
		public, k.comment, err = parseRFC4716(lines[1 : used-1])
	default:
		public, err = parsePEM(lines[:used])
	}
	if err == nil {
		err = checkUsable(public)
	}
	if err != nil {
		return k, 0, err
	}
	k.access = strings.TrimSpace(strings.Join(options, ",") + " " + string(ssh.MarshalAuthorizedKey(public)))
	k.comment = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(k.comment, "?"), isBlank), " ")
	switch {
	case strings.ContainsFunc(k.access, unicode.IsControl):
		err = errors.New("has a tab or another control character in its options")
	case len(k.line()) > MaxKeyLength:
		err = fmt.Errorf("is %d bytes long; the limit is %d", len(k.line()), MaxKeyLength)
	}
	return k, used, err
}

func isBlank(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) }

func isArmour(line, word string) bool {
	return strings.HasPrefix(line, "----") && strings.HasPrefix(strings.TrimLeft(line, "- "), word)
}

func parseOpenSSH(line string) (public ssh.PublicKey, comment string, options []string, _ error) {
	public, comment, options, _, err := ssh.ParseAuthorizedKey([]byte(line))
	if err != nil {
		return nil, "", nil, errors.New(`is not a whole public key: give the contents of a .pub file, such as "ssh-ed25519 AAAA… name", with each key on one line`)
	}
	if err := checkOptions(options, public.Type()); err != nil {
		return nil, "", nil, err
	}
	// A file that lacks its last newline, joined to another, makes the second key a comment of the first.
	for word := range strings.FieldsSeq(comment) {
		if _, err := parseBlob(word); err == nil {
			return nil, "", nil, errors.New("has two keys: give each a line of its own")
		}
	}
	return public, comment, options, nil
}

func parseBlob(text string) (ssh.PublicKey, error) {
	blob, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	return ssh.ParsePublicKey(blob)
}

var errDamaged = errors.New("begins a key that is damaged, or of a kind that SSH does not use")

// parseRFC4716 takes the lines between the markers: headers, which a backslash continues, and then the key in base64.
func parseRFC4716(lines []string) (_ ssh.PublicKey, comment string, _ error) {
	var body strings.Builder
	for line := range strings.SplitSeq(strings.ReplaceAll(strings.Join(lines, "\n"), "\\\n", ""), "\n") {
		tag, value, isHeader := strings.Cut(line, ":")
		if !isHeader {
			body.WriteString(line)
		} else if strings.EqualFold(tag, "Comment") {
			comment = strings.Trim(value, ` "`)
		}
	}
	public, err := parseBlob(body.String())
	if err != nil {
		return nil, "", errDamaged
	}
	return public, comment, nil
}

func parsePEM(lines []string) (ssh.PublicKey, error) {
	block, _ := pem.Decode([]byte(strings.Join(lines, "\n")))
	var parsed any
	var err error
	switch {
	case block == nil:
		return nil, errDamaged
	case block.Type == "PUBLIC KEY":
		parsed, err = x509.ParsePKIXPublicKey(block.Bytes)
	case block.Type == "RSA PUBLIC KEY":
		parsed, err = x509.ParsePKCS1PublicKey(block.Bytes)
	default:
		return nil, errors.New("begins a certificate, a PGP key or another block that is no SSH public key")
	}
	if err != nil {
		return nil, errDamaged
	}
	public, err := ssh.NewPublicKey(parsed)
	if err != nil {
		return nil, errDamaged
	}
	return public, nil
}

// checkUsable refuses a well-formed key with which sshd would let nobody in.
func checkUsable(public ssh.PublicKey) error {
	if _, isCertificate := public.(*ssh.Certificate); isCertificate {
		return errors.New("is a certificate: give the key itself, or the signer's key after the option cert-authority")
	}
	if public.Type() == "ssh-dss" {
		return errors.New("is a DSA key, which OpenSSH no longer accepts: make another with `ssh-keygen -t ed25519`")
	}
	if standard, ok := public.(ssh.CryptoPublicKey); ok {
		if k, isRSA := standard.CryptoPublicKey().(*rsa.PublicKey); isRSA && k.N.BitLen() < minRSABits {
			return fmt.Errorf("is an RSA key of %d bits, and OpenSSH needs %d", k.N.BitLen(), minRSABits)
		}
	}
	return nil
}
