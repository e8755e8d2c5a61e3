package seed

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// A digest lets a caller who has a value learn whether a VM was given the same. It has a secret, so that nobody can
// try guesses at a password in user data without asking the API for each. The digest of nothing is empty.

// KeysDigest is the same for any two lists that let the same people in, whatever their form, order and comments.
// It also takes what Keys refuses, which earlier releases stored.
func KeysDigest(secret []byte, texts []string) string {
	var lines []string
	if keys, err := parseKeys(texts); err == nil {
		for _, k := range keys {
			lines = append(lines, k.access)
		}
	} else {
		for _, text := range texts {
			lines = append(lines, strings.TrimSpace(plainLines.Replace(text)))
		}
	}
	slices.Sort(lines)
	return digest(secret, "ssh keys", []byte(strings.TrimSpace(strings.Join(slices.Compact(lines), "\n"))))
}

// UserDataDigest is the same for any two texts that give the guest the same bytes.
func UserDataDigest(secret []byte, text string) string {
	return digest(secret, "user data", ForGuest(text))
}

func digest(secret []byte, kind string, data []byte) string {
	if len(data) == 0 {
		return ""
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(kind + "\x00"))
	mac.Write(data)
	return hex.EncodeToString(mac.Sum(nil)[:16])
}
