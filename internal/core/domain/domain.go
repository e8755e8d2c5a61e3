// Package domain says which DNS names a rule's pattern covers. It does no I/O.
package domain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
)

// Mark comes before a pattern, where a rule names its peer. No group's name holds a colon.
const Mark = "dns:"

// A Pattern is a name, or "*." and a name, which covers those at any depth beneath it but not that name itself.
// It is in lower case, and has no final dot.
type Pattern string

// API is the peer by which a rule names the cluster's own API. It is held and sent as any pattern is, and covers no DNS name.
const API Pattern = ServiceMark + "api"

// ServiceMark begins such a peer, which has no Mark before it.
const ServiceMark = "service:"

const (
	wildcard = "*."
	// MaxLength and maxLabel are those of RFC 1035.
	MaxLength, maxLabel = 253, 63
	// MaxWildcardLabels is how many labels may follow a wildcard. It bounds the patterns that cover one name.
	MaxWildcardLabels = 15
	// MostCovering is that bound.
	MostCovering = 1 + MaxWildcardLabels
)

// PeerName is how a rule names the pattern.
func (p Pattern) PeerName() string {
	if p == API {
		return string(p)
	}
	return Mark + string(p)
}

// Named undoes PeerName, and reports false for any other peer.
func Named(peerName string) (Pattern, bool) {
	if peerName == string(API) {
		return API, true
	}
	pattern, is := strings.CutPrefix(peerName, Mark)
	return Pattern(pattern), is && Pattern(pattern) != API
}

// IsWildcard reports whether the pattern covers more than one name.
func (p Pattern) IsWildcard() bool { return strings.HasPrefix(string(p), wildcard) }

// Base is the name that the pattern has, without any wildcard.
func (p Pattern) Base() string { return strings.TrimPrefix(string(p), wildcard) }

// Includes reports whether the pattern covers every name that another does.
func (p Pattern) Includes(q Pattern) bool {
	return p == q || p.IsWildcard() && strings.HasSuffix(string(q), "."+p.Base())
}

// Check admits only the one spelling of each pattern. Its error reads on from the pattern.
func (p Pattern) Check() error {
	if len(p) > MaxLength {
		return fmt.Errorf("is longer than the %d characters that a DNS name can have", MaxLength)
	}
	labels := strings.Split(p.Base(), ".")
	for _, label := range labels {
		if err := checkLabel(label); err != nil {
			return err
		}
	}
	switch {
	case strings.Trim(labels[len(labels)-1], "0123456789") == "":
		return errors.New("ends in a number, as no DNS name does: give an address as a CIDR")
	case p.IsWildcard() && len(labels) > MaxWildcardLabels:
		return fmt.Errorf("has over %d labels after its wildcard", MaxWildcardLabels)
	}
	return nil
}

func checkLabel(label string) error {
	switch {
	case label == "":
		return errors.New("has an empty label: a dot goes between two labels")
	case len(label) > maxLabel:
		return fmt.Errorf("has a label of over %d characters", maxLabel)
	case strings.Contains(label, "*"):
		return errors.New("has a wildcard that is not its whole first label: write one as in *.example.com")
	}
	for _, c := range label {
		if (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' {
			return fmt.Errorf("holds %q, and a DNS name has only letters, digits, hyphens, underscores and dots", c)
		}
	}
	return nil
}

// A Digest stands for a pattern on hosts. It is long enough that no guest can find a name with that of a rule's pattern.
type Digest [12]byte

// Digest is the start of the pattern's SHA-256.
func (p Pattern) Digest() Digest {
	sum := sha256.Sum256([]byte(p))
	return Digest(sum[:])
}

// A Name is one that a guest has asked for, with every pattern that covers it.
type Name struct {
	// Text is spelt as a Pattern is, but may hold the escapes of RFC 1035.
	Text string
	// Covering has the digest of the name itself, and then those of the wildcards, the widest first.
	Covering []Digest
}

// NameOf takes a name as a zone file has it, in which a dot after a backslash is a part of its label.
func NameOf(text string) Name {
	text = strings.ToLower(text)
	var dots []int
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] == '\\':
			i++
		case text[i] == '.' && i == len(text)-1:
			text = text[:i]
		case text[i] == '.':
			dots = append(dots, i)
		}
	}
	n := Name{Text: text, Covering: []Digest{Pattern(text).Digest()}}
	for i := len(dots) - 1; i >= 0 && len(n.Covering) < MostCovering; i-- {
		n.Covering = append(n.Covering, Pattern("*"+text[dots[i]:]).Digest())
	}
	if Pattern(text).IsWildcard() || Pattern(text) == API { // A guest may ask for that very label, and its digest must not pass for a name's own.
		n.Covering[0] = Pattern(`\` + text).Digest()
	}
	return n
}
