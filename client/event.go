package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
)

// BookmarkEvery is the longest that a stream of events stays silent.
const BookmarkEvery = 20 * time.Second

// Event is all that happened at one version. One that has only its Version is a bookmark: nothing has happened since the last.
type Event struct {
	Version  Version       `json:"version" doc:"Give it as after to resume."`
	At       time.Time     `json:"at,omitzero" doc:"Absent in a bookmark, which only says that nothing more has happened up to its version."`
	Changes  []EventChange `json:"changes,omitempty" doc:"The write at this version, as it was committed. There is one for each tenant that it concerns."`
	Outcomes []Outcome     `json:"outcomes,omitempty" doc:"Steps of earlier writes that have ended."`
	VMs      []VMEvent     `json:"vms,omitempty" doc:"VMs whose hosts have reported another state, or have been lost."`
	Hosts    []HostEvent   `json:"hosts,omitempty" doc:"For operators: hosts that have joined, or have been left with no lease."`
}

// IsBookmark reports whether the event only says how far the stream has come.
func (e *Event) IsBookmark() bool { return e.At.IsZero() }

// Step is something that a write waits for.
type Step string

// The steps. They end in either order.
const (
	// StepRollout ends when every host enforces the write's rules and addresses.
	StepRollout Step = "rollout"
	// StepVMs ends when its VMs have started or stopped, or have failed to.
	StepVMs Step = "vms"
)

// EventChange is a write's entry in the trail.
type EventChange struct {
	AuditEntry
	Awaits []Step `json:"awaits,omitempty" enum:"rollout,vms" doc:"The write has taken hold once each of these has had its outcome."`
}

// Outcome is the end of one step of a write.
type Outcome struct {
	Version Version `json:"version" doc:"The write's."`
	Step    Step    `json:"step" enum:"rollout,vms"`
	Failure string  `json:"failure,omitempty" doc:"Why a VM has not done as the write asks."`
}

// VMEvent is the state that a VM has come to. It is VMUnreachable once its host is lost.
type VMEvent struct {
	ID     VMID    `json:"id"`
	Name   string  `json:"name,omitempty"`
	State  VMState `json:"state"`
	Reason string  `json:"reason,omitempty"`
}

// HostEvent says that a host has joined, or is lost.
type HostEvent struct {
	ID    HostID `json:"id"`
	Name  string `json:"name"`
	State string `json:"state" enum:"joined,lost"`
}

// EventQuery says where a stream begins, and which changes it has. The filters are those of AuditQuery.
// A filter leaves out hosts and other VMs' states too, but no Outcome.
type EventQuery struct {
	// After is the version of a list, a write or an event. With nil the stream begins now, and its first bookmark says where that is.
	After   *Version
	Group   GroupID
	VM      VMID
	Token   TokenID
	Address string
	// OnOutage, if set, is told once each time that no controller has resumed the stream for RetryFor.
	OnOutage func(error)
}

// Events follows the tenant's events in order, with no gap and no repeat, until ctx ends.
// Once the stream has begun, it resumes by itself on any controller, however long all of them are away.
// It fails with CodeNoHistory if the history no longer reaches that far, or if a restore has undone that version: list afresh, and follow from there.
func (t *TenantClient) Events(ctx context.Context, q EventQuery) iter.Seq2[Event, error] {
	return t.c.events(ctx, t.path, q, false)
}

// Events follows the events of hosts, pools, tenants and tokens or, given a Token or an Address, the changes in all tenants too. Operators only.
func (c *Client) Events(ctx context.Context, q EventQuery) iter.Seq2[Event, error] {
	return c.events(ctx, "/v1", q, false)
}

// The headers of a stream of events. They give the ids that its names stood for, which a reader must use when it resumes.
const (
	EventsTenantHeader = "Palisade-Tenant"
	EventsGroupHeader  = "Palisade-Group"
	EventsVMHeader     = "Palisade-Vm"
)

func (c *Client) events(ctx context.Context, scope string, q EventQuery, begun bool) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		scope, q, begun := scope, q, begun
		for ctx.Err() == nil {
			query := url.Values{"group": {string(q.Group)}, "vm": {string(q.VM)}, "token": {string(q.Token)}, "address": {q.Address}}
			if q.After != nil {
				query.Set("after", formatVersion(*q.After))
			}
			var s stream
			err := c.getNext(ctx, withQuery(scope+"/events", query), &s, begun, q.OnOutage)
			if err == nil {
				if tenant := s.header.Get(EventsTenantHeader); tenant != "" {
					scope = c.Tenant(TenantID(tenant)).path
				}
				q.Group, q.VM = cmp.Or(GroupID(s.header.Get(EventsGroupHeader)), q.Group), cmp.Or(VMID(s.header.Get(EventsVMHeader)), q.VM)
				wanted := true
				s.readEvents(func(e Event) bool {
					if begun = true; q.After == nil || e.Version > *q.After {
						q.After, wanted = new(e.Version), yield(e, nil)
					}
					return wanted
				})
				if !wanted {
					return
				}
				// If it ended for a reason that lasts, the next attempt is told why.
				sleep(ctx, jitter(250*time.Millisecond))
			} else if ctx.Err() == nil {
				yield(Event{}, err)
				return
			}
		}
	}
}

// getNext is Get for one who follows. Once that has begun, it outlasts any outage, and the overload that may come after one.
func (c *Client) getNext(ctx context.Context, path string, out any, begun bool, onOutage func(error)) error {
	for {
		err := c.Get(ctx, path, out)
		passes := CodeOf(err) == CodeUnavailable || CodeOf(err) == CodeOverloaded && !c.cfg.NoRetryOverloaded
		if !begun || !passes || ctx.Err() != nil {
			return err
		}
		if onOutage != nil {
			onOutage(err)
			onOutage = nil
		}
		if refusal, _ := errors.AsType[*Error](err); !sleep(ctx, backOff(refusal, 1)) {
			return ctx.Err()
		}
	}
}

// stream is an answer of LinesType that has no end. It has taken over its attempt.
type stream struct {
	header http.Header
	body   io.Reader
	// cancel makes a read of the body fail, and end releases the attempt.
	cancel, end func()
}

// readEvents returns at the first line that is no event.
func (s *stream) readEvents(visit func(Event) bool) {
	defer s.end()
	const patience = 2 * BookmarkEvery
	silence := time.AfterFunc(patience, s.cancel)
	defer silence.Stop()
	for lines := bufio.NewReaderSize(s.body, 1024); ; silence.Reset(patience) {
		text, err := lines.ReadBytes('\n')
		silence.Stop()
		var e Event
		if err != nil || json.Unmarshal(text, &e, lenient) != nil || e.Version == 0 || !visit(e) {
			return
		}
	}
}
