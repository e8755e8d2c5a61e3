package cli

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/seed"
)

// readKeys parses the files here, so that a private key never leaves this machine.
func (s *Session) readKeys(paths []string) (all []string, _ error) {
	for _, path := range paths {
		text, err := s.readInput(path)
		if err != nil {
			return nil, err
		}
		keys, err := seed.Keys(string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(keys) == 0 {
			return nil, fmt.Errorf("%s is empty, so it would let nobody in", path)
		}
		all = append(all, keys...)
	}
	return all, nil
}

func (s *Session) readUserData(path string) (string, error) {
	file, err := s.readInput(path)
	if err != nil {
		return "", err
	}
	text, err := seed.PackUserData(file)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
