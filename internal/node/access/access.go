// Package access holds what it takes to reach a cluster's API: as a file for the CLI, and as a join token for a new machine.
package access

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// Access is all that it takes to call a cluster's API and to be sure that it is that cluster.
type Access struct {
	Endpoints []string `json:"endpoints"`
	CA        string   `json:"ca,omitempty"` // PEM
	Token     string   `json:"token"`
	// SignIn is the rule under which `palisade login` has got the token, and may replace it.
	SignIn string `json:"sign_in,omitempty"`
}

// file is an Access on disk.
type file struct {
	Format int `json:"format"`
	Access
}

const format = 1

// DefaultPath is where the CLI looks for its Access: $PALISADE_CONFIG, or else in the user's own settings.
func DefaultPath() string {
	if path := os.Getenv("PALISADE_CONFIG"); path != "" {
		return path
	}
	dir, _ := os.UserConfigDir() // with no home, the present folder
	return filepath.Join(dir, "palisade", "config.json")
}

// Load reads what Save wrote.
func Load(path string) (Access, error) {
	var f file
	err := settings.Read(path, format, &f)
	return f.Access, err
}

// Save writes a file that only its owner can read.
func (a Access) Save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return settings.Write(path, file{format, a})
}

// WithToken returns the same cluster, reached with another token.
func (a Access) WithToken(token string) Access {
	a.Token, a.SignIn = token, ""
	return a
}

// Client returns a client that trusts the authority in CA and no other, or the system's authorities if there is none.
func (a Access) Client() (_ *client.Client, err error) {
	config := client.Config{Endpoints: a.Endpoints, Token: a.Token}
	if a.CA != "" {
		if config.TLS, err = client.ClusterTLS([]byte(a.CA)); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}

const (
	joinPrefix   = "palisade-join-1."
	maxJoinToken = 64 << 10
)

// JoinToken writes an Access whose token is for enrolment as one word. It holds the authority's whole
// certificate, so a joining machine checks the controller in the ordinary way before it shows the secret.
func (a Access) JoinToken() string {
	data, _ := json.Marshal(a) // strings always encode
	return joinPrefix + base64.RawURLEncoding.EncodeToString(data)
}

// ReadJoinToken reads what JoinToken wrote, even if an editor or a terminal has wrapped or re-encoded
// it. Its errors never quote the input, which is a secret.
func ReadJoinToken(r io.Reader) (Access, error) {
	text, err := settings.ReadText(io.LimitReader(r, maxJoinToken))
	if err != nil {
		return Access{}, err
	}
	body, ok := strings.CutPrefix(string(bytes.Join(bytes.Fields(text), nil)), joinPrefix)
	if !ok {
		return Access{}, errors.New("that is not a join token, which begins with " + joinPrefix + " and comes from `palisade join-token`")
	}
	var a Access
	if data, err := base64.RawURLEncoding.DecodeString(body); err != nil || json.Unmarshal(data, &a) != nil {
		return Access{}, errors.New("the join token is cut short or altered; copy the whole of it")
	}
	return a, nil
}

// IsJoinToken reports whether text begins as a join token does.
func IsJoinToken(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), joinPrefix) }
