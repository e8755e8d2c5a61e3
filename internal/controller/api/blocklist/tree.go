package blocklist

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth is far beyond that of any published list.
const maxDepth = 32

// node is a JSON value that knows where it is in its file.
type node struct {
	// name is that of the member which it is, or in which it is listed.
	name string
	kind jsontext.Kind
	// text is tidy, and empty for null, an object or a list.
	text       string
	start, end int
	// parts are a list's items, or an object's members by name.
	parts []node
}

// parseJSON returns the values that follow one another, with the items of those that are lists.
func (l *List) parseJSON(text string) (all []node, _ error) {
	for d := jsontext.NewDecoder(strings.NewReader(text)); ; {
		n, err := l.parseNode(d, text, "")
		if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			return nil, atOffset(text, int(bad.ByteOffset), fmt.Errorf("the file begins as JSON does, and is not: %w", bad.Err))
		}
		switch {
		case errors.Is(err, io.EOF):
			return all, nil
		case err != nil:
			return nil, atOffset(text, int(d.InputOffset()), err)
		case n.kind == '[':
			all = append(all, n.parts...)
		default:
			all = append(all, n)
		}
	}
}

func (l *List) parseNode(d *jsontext.Decoder, text, name string) (node, error) {
	before := int(d.InputOffset())
	token, err := d.ReadToken()
	if err != nil {
		return node{}, err
	}
	n := node{name: name, kind: token.Kind(), start: len(text) - len(strings.TrimLeft(text[before:], " \t\n,:"))}
	switch n.kind {
	case 'n':
	case '{', '[':
		if d.StackDepth() > maxDepth {
			return n, fmt.Errorf("it is nested over %d deep", maxDepth)
		}
		err = l.parseParts(d, text, &n)
	default:
		n.text = tidy(token.String())
	}
	if n.end = int(d.InputOffset()); err != nil {
		return n, err
	}
	return n, l.spend(cell{heading: name})
}

func (l *List) parseParts(d *jsontext.Decoder, text string, n *node) error {
	for name := n.name; d.PeekKind() != '}' && d.PeekKind() != ']'; {
		if n.kind == '{' {
			token, err := d.ReadToken()
			if err != nil {
				return err
			}
			name = token.String()
		}
		part, err := l.parseNode(d, text, name)
		if err != nil {
			return err
		}
		n.parts = append(n.parts, part)
	}
	if n.kind == '{' {
		slices.SortFunc(n.parts, func(a, b node) int { return strings.Compare(a.name, b.name) })
	}
	_, err := d.ReadToken()
	return err
}

// values are a list's items, or else the node itself.
func (n node) values() []node {
	if n.kind == '[' {
		return n.parts
	}
	return []node{n}
}

func (n node) isScalar() bool { return n.kind != '{' && n.kind != '[' }

// isFlat reports whether it is a scalar, or a list of them.
func (n node) isFlat() bool {
	return n.kind != '{' && !slices.ContainsFunc(n.parts, func(item node) bool { return !item.isScalar() })
}

// has reports whether the node, or any within it, passes a test.
func (n node) has(test func(node) bool) bool {
	return test(n) || slices.ContainsFunc(n.parts, func(part node) bool { return part.has(test) })
}

// faultAt is an error that knows its place in the file.
type faultAt struct {
	error
	offset int
}

// fault gives an error the node's place, unless it has one.
func (n node) fault(err error) error {
	if _, placed := errors.AsType[faultAt](err); placed || err == nil {
		return err
	}
	return faultAt{err, n.start}
}
