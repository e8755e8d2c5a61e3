package blocklist

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// A selection picks entries by what their file says of them: a column of a table, or a member of an object around them.
type selection struct {
	// wanted has the values of each key, of which an entry needs one. seen has all that the file gives each key. Both are folded.
	wanted map[string][]string
	seen   map[string]map[string]bool
	// met has the wanted values that a picked entry had.
	met map[[2]string]bool
}

// Select makes the List take only some of a file's entries. Each choice is KEY=VALUE. An entry must match one choice of each key.
func (l *List) Select(choices []string) error {
	s := &l.selection
	*s = selection{wanted: map[string][]string{}, seen: map[string]map[string]bool{}, met: map[[2]string]bool{}}
	for _, choice := range choices {
		key, value, found := strings.Cut(choice, "=")
		if key = fold.Text(key); !found || key == "" {
			return fmt.Errorf("%.80q is not KEY=VALUE, such as service=CLOUDFRONT", choice)
		}
		s.wanted[key] = append(s.wanted[key], fold.Text(value))
	}
	return nil
}

// picks takes the cells that describe some entries.
func (s *selection) picks(cells []cell) bool {
	if len(s.wanted) == 0 {
		return true
	}
	var met [][2]string
	for _, c := range cells {
		key, value := fold.Text(c.heading), fold.Text(c.text)
		if key == "" {
			continue
		}
		if s.seen[key] == nil {
			s.seen[key] = map[string]bool{}
		}
		if s.wanted[key] != nil {
			s.seen[key][value] = true
		}
		if slices.Contains(s.wanted[key], value) {
			met = append(met, [2]string{key, value})
		}
	}
	for key := range s.wanted {
		if !slices.ContainsFunc(met, func(m [2]string) bool { return m[0] == key }) {
			return false
		}
	}
	for _, m := range met {
		s.met[m] = true
	}
	return true
}

// checkPassedOver refuses a row that is not picked unless its cells line up with the columns, so that it plainly has another value.
func (s *selection) checkPassedOver(cells []cell) error {
	keys := map[string]bool{}
	for _, c := range cells {
		keys[fold.Text(c.heading)] = true
	}
	delete(keys, "")
	for _, key := range slices.Sorted(maps.Keys(s.wanted)) {
		switch {
		case len(keys) == 0:
			return fmt.Errorf("--select %.40s: this row has no headings or members to select by", key)
		case !keys[key]:
			return fmt.Errorf("--select %.40s: this row has no such key, only %s", key, some(keys))
		}
	}
	if last := cells[len(cells)-1]; last.heading == "" && last.text != "" {
		return fmt.Errorf("%.40q is under no heading, so --select cannot tell which cell is in which column", last.text)
	}
	return nil
}

// check refuses a choice that has picked nothing, since a slip of the pen would otherwise cut a list short.
func (s *selection) check() error {
	keys := slices.Sorted(maps.Keys(s.wanted))
	for _, key := range keys {
		switch {
		case len(s.seen) == 0:
			return fmt.Errorf("--select %.40s: the file has no headings or members to select by", key)
		case s.seen[key] == nil:
			return fmt.Errorf("--select %.40s: the file has no such key, only %s", key, some(s.seen))
		}
		for _, value := range s.wanted[key] {
			if !s.seen[key][value] {
				return fmt.Errorf("--select %.40s=%.80s: no entry has that value, only %s", key, value, some(s.seen[key]))
			}
		}
	}
	for _, key := range keys {
		for _, value := range s.wanted[key] {
			if !s.met[[2]string{key, value}] {
				return fmt.Errorf("--select %.40s=%.80s: no entry has that value together with the other keys' values", key, value)
			}
		}
	}
	return nil
}

func some[T any](set map[string]T) string {
	const most = 30
	words := slices.Sorted(maps.Keys(set))
	for i := range words {
		words[i] = fmt.Sprintf("%.40q", words[i])
	}
	if len(words) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(words[:most], ", "), len(words)-most)
	}
	return strings.Join(words, ", ")
}

func (s *selection) asksFor(c cell) bool {
	return len(s.wanted) > 0 && slices.Contains(s.wanted[fold.Text(c.heading)], fold.Text(c.text))
}

func (s *selection) goesBy(c cell) bool { return s.wanted[fold.Text(c.heading)] != nil }
