package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// mark says which palisade_rules a group's rules belong to. Terraform may give a group to a second resource before it destroys the first.
// It is the resource's name for itself and, after an @, the cluster's version just before the write.
type mark string

func markOf(name string, date client.Version) mark { return mark(fmt.Sprintf("%s@%d", name, date)) }

// handover joins two marks while rules pass from one resource to another. On a group, both resources own the rules,
// since the new one may never reach a state. In a state, it is an import that has not been refreshed.
const handover = ">"

// own is the mark of the resource that is taking over.
func (m mark) own() mark {
	own, _, _ := strings.Cut(string(m), handover)
	return mark(own)
}

// former is the mark of the resource that is being taken over from. Outside a handover, it is the only one.
func (m mark) former() mark { return m[strings.LastIndex(string(m), handover)+1:] }

func (m mark) after(former mark) mark { return m + handover + former }

// failedMark is a group's mark once its owner's create has failed. Terraform will replace that resource, and tells the replacement's create nothing of it.
// It holds a digest of the rules, so that it says nothing of those that someone else writes later.
func failedMark(g *client.Group) mark {
	var lines []string
	for _, r := range g.Rules {
		r.PeerName = "" // a peer may be renamed
		lines = append(lines, ruletext.Format(r))
	}
	slices.Sort(lines)
	held := mark(g.RulesOwner)
	return held.own().after(mark("failed-" + digest(strings.Join(lines, "\n"))).after(held.former()))
}

func hasFailed(g *client.Group) bool { return mark(g.RulesOwner) == failedMark(g) }

func (m mark) name() string {
	name, _, _ := strings.Cut(string(m.own()), "@")
	return name
}

// date is zero if no palisade_rules left the mark.
func (m mark) date() client.Version {
	_, digits, _ := strings.Cut(string(m.own()), "@")
	date, _ := strconv.ParseUint(digits, 10, 64)
	return client.Version(date)
}

// marks is what this run knows of the tenant's marks.
type marks struct {
	creating sync.Map // the names of the resources that it creates
	mu       sync.Mutex
	earlier  map[string]client.GroupID
}

// owners returns the marks of the resources that own a group's rules.
func (c *connection) owners(g *client.Group) []mark {
	held := mark(g.RulesOwner)
	if _, byThisRun := c.marks.creating.Load(held.name()); byThisRun {
		return []mark{held.own()}
	}
	return []mark{held.own(), held.former()}
}

// markedGroups lists the groups by the names in their marks.
func (c *connection) markedGroups(ctx context.Context) (map[string]client.GroupID, error) {
	marked := map[string]client.GroupID{}
	for g, err := range c.Groups(ctx) {
		if err != nil {
			return nil, err
		}
		for _, m := range c.owners(&g) {
			marked[m.name()] = g.ID
		}
	}
	return marked, nil
}

// markedEarlier returns the group on which an earlier run left a name, if any.
func (c *connection) markedEarlier(ctx context.Context, name string) (_ client.GroupID, err error) {
	c.marks.mu.Lock()
	defer c.marks.mu.Unlock()
	if c.marks.earlier == nil {
		c.marks.earlier, err = c.markedGroups(ctx)
	}
	return c.marks.earlier[name], err
}

// mark has a name that follows from the state alone, since a run may die before it saves another.
// Release 0.3.0 left none, so there it is the id of the group in that state.
func (s *ruleSet) mark() mark { return mark(cmp.Or(s.Owner.ValueString(), s.ID.ValueString())) }

func (s *ruleSet) hasMarked(c *connection, g *client.Group) bool {
	return slices.ContainsFunc(c.owners(g), func(m mark) bool { return m.name() == s.mark().name() })
}

// find returns the group whose rules are this resource's. The one in the state will do if no other resource has written it
// since: it may have been imported, or restored from a backup.
func (s *ruleSet) find(ctx context.Context, c *connection) (*client.Group, error) {
	if s.ID.IsNull() {
		return nil, errMissing
	}
	g, err := c.Group(ctx, client.GroupID(s.ID.ValueString()))
	if err != nil && !isMissing(err) {
		return nil, err
	}
	exists := err == nil
	if exists && s.hasMarked(c, g) {
		return g, nil
	}
	movedTo, err := c.markedEarlier(ctx, s.mark().name()) // by an update that failed
	if err != nil {
		return nil, err
	}
	if movedTo != "" {
		if other, err := c.Group(ctx, movedTo); err == nil && s.hasMarked(c, other) {
			return other, nil
		} else if err != nil && !isMissing(err) {
			return nil, err
		}
	}
	if exists && slices.ContainsFunc(c.owners(g), func(m mark) bool { return m.date() <= s.mark().date() }) {
		return g, nil
	}
	return nil, errMissing
}
