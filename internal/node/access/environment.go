package access

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// LoadForUser is Load for a user's tools: $PALISADE_ENDPOINT and $PALISADE_TOKEN amend the file.
func LoadForUser(path string) (Access, error) {
	a, err := Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no config file at %s: set PALISADE_CONFIG to the file that your operator, `palisade init` or `palisade up` gave you", path)
	}
	if list := os.Getenv("PALISADE_ENDPOINT"); list != "" {
		a.Endpoints = strings.Split(list, ",")
	}
	if token := os.Getenv("PALISADE_TOKEN"); token != "" {
		a = a.WithToken(token)
	}
	return a, err
}
