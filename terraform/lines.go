package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// Rules and blocks are both written as a map from lines to descriptions.

// lineValidator refuses a bad line with no cluster at hand.
type lineValidator[T any] struct {
	kind  string
	parse func(line string) (T, *ruletext.Error)
}

func (v lineValidator[T]) Description(context.Context) string { return "each key is a " + v.kind }

func (v lineValidator[T]) MarkdownDescription(ctx context.Context) string { return v.Description(ctx) }

func (v lineValidator[T]) ValidateMap(_ context.Context, in validator.MapRequest, out *validator.MapResponse) {
	for line := range in.ConfigValue.Elements() {
		if _, err := v.parse(line); err != nil {
			out.Diagnostics.AddAttributeError(in.Path.AtMapKey(line), fmt.Sprintf("Invalid %s %q", v.kind, line), err.Message)
		}
	}
}

// clusterLead is how far the controllers' clocks are ahead of this machine's. A process of the provider serves one cluster.
var clusterLead atomic.Int64

func (c *connection) readClock(ctx context.Context) error {
	e, err := c.Enforcement(ctx)
	if err == nil {
		clusterLead.Store(int64(time.Until(e.Now)))
	}
	return err
}

func isOver(t client.Term) bool {
	return !outlasts(t.Expires, time.Now().Add(time.Duration(clusterLead.Load())))
}

// outlasts compares two ends, of which the zero one is never.
func outlasts(a, b time.Time) bool { return !b.IsZero() && (a.IsZero() || a.After(b)) }

// shownLines gathers what the cluster holds, as the user wrote it where that means the same.
type shownLines struct {
	written, lines map[string]attr.Value
	termOf         func(line string) client.Term
}

// add takes one rule or block, and the written lines that name it. It returns the lines that then stand for it.
func (s *shownLines) add(lines []string, held, description string, term client.Term) []string {
	if !slices.ContainsFunc(lines, func(line string) bool { return s.termOf(line).Expires.Equal(term.Expires) }) {
		lines = nil
	}
	// A line that asks for longer than the cluster holds is drift, whatever its shorter twin says.
	lines = slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return outlasts(s.termOf(line).Expires, term.Expires) })
	asWritten := slices.ContainsFunc(lines, func(line string) bool {
		return strings.TrimSpace(s.written[line].(types.String).ValueString()) == description
	})
	if lines == nil {
		lines = []string{held}
	}
	for _, line := range lines {
		s.lines[line] = types.StringValue(description)
		if asWritten {
			s.lines[line] = s.written[line]
		}
	}
	return lines
}

// withExpired keeps the written lines whose time has passed. That they are gone is what the user asked for, and no drift.
func (s *shownLines) withExpired() types.Map {
	for line, description := range s.written {
		if isOver(s.termOf(line)) {
			s.lines[line] = description
		}
	}
	return types.MapValueMust(types.StringType, s.lines)
}

// orUnset is withExpired for an attribute that may be left out.
func (s *shownLines) orUnset(written types.Map) types.Map {
	if shown := s.withExpired(); len(s.lines) > 0 || !written.IsNull() {
		return shown
	}
	return written
}
