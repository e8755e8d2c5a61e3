package client

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// HoldHeader comes with a 429 from the queue of writes. It says for how many milliseconds the tenant's
// further writes of that kind would be refused too. To refuse one costs a quarter of what it costs to serve it.
const HoldHeader = "Palisade-Hold-Ms"

// HoldAllHeader says that the hold covers the tenant's writes of every kind.
const HoldAllHeader = "Palisade-Hold-All"

// holds are the refusals that still stand. A write that one covers is not sent.
type holds struct {
	mu      sync.Mutex
	current map[holdKey]hold
	sweptAt time.Time
}

type holdKey struct {
	// A path may name the tenant only as Self, so the token is part of its name.
	token, tenant string
	// The refusal of a write that both revokes and grants says nothing of one that can only revoke.
	revokes, mayGrant bool
}

type hold struct {
	refusal Error
	until   time.Time
}

// holdKey is false for a call that is always sent: one that is no tenant's change, may have been applied, or is a quarantine.
// So is one that replaces a list, since only the controller can tell whether that revokes, grants or does both.
func (r *call) holdKey(authorization []string) (holdKey, bool) {
	change, ok := r.in.(ChangeRequest)
	if !ok || r.onlyReads || r.inDoubt || r.quarantines() || slices.ContainsFunc(change.Edits, Edit.replacesList) {
		return holdKey{}, false
	}
	tenant, _, _ := strings.Cut(r.path, "?")
	mayGrant := slices.ContainsFunc(change.Edits, func(e Edit) bool { return !e.onlyRevokes() })
	return holdKey{strings.Join(authorization, ""), tenant, r.revokes(), mayGrant}, true
}

// note takes a refusal's header.
func (h *holds) note(r *call, authorization []string, header http.Header, refusal *Error) {
	ms, err := strconv.Atoi(header.Get(HoldHeader))
	key, ok := r.holdKey(authorization)
	if err != nil || !ok {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if h.current == nil {
		h.current = map[holdKey]hold{}
	}
	if now.Sub(h.sweptAt) > time.Second {
		maps.DeleteFunc(h.current, func(_ holdKey, old hold) bool { return now.After(old.until) })
		h.sweptAt = now
	}
	held := hold{*refusal, now.Add(min(time.Duration(ms)*time.Millisecond, refusal.RetryAfter))}
	h.current[key] = held
	if header.Get(HoldAllHeader) != "" {
		for _, key.revokes = range [...]bool{false, true} {
			for _, key.mayGrant = range [...]bool{false, true} {
				h.current[key] = held
			}
		}
	}
}

// find returns a copy of the refusal that covers a call, or nil.
func (h *holds) find(r *call, authorization []string) *Error {
	key, ok := r.holdKey(authorization)
	if !ok {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := h.current[key]; time.Now().Before(held.until) {
		return &held.refusal
	}
	return nil
}
