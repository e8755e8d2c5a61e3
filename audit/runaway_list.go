package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// overtakenBy is how many renames must come in the course of a list before it may be told to start again.
const overtakenBy = 10_000

// rename is one that was accepted or, with no version, left in doubt.
type rename struct {
	sent    time.Time
	version client.Version
}

// brokenList is a list that was told to start again.
type brokenList struct {
	error
	at    time.Time
	began client.Version // of its first page
	ended client.Version // of the next read
}

// listGroups turns the pages itself, because the client's lists do not tell their versions.
func listGroups(ctx context.Context, api *client.Client) error {
	read := func(limit int, cursor string) (page client.Page[client.Group], err error) {
		err = api.Get(ctx, fmt.Sprintf("/v1/tenants/self/groups?limit=%d&cursor=%s", limit, url.QueryEscape(cursor)), &page)
		return page, err
	}
	page, err := read(client.MaxPage, "")
	if err != nil {
		return err
	}
	list := brokenList{began: page.Version}
	for err == nil && page.Next != "" {
		page, err = read(client.MaxPage, page.Next)
	}
	if client.CodeOf(err) != client.CodeConflict {
		return err
	}
	list.error, list.at = err, time.Now()
	page, err = read(1, "")
	for ctx.Err() == nil && transient(client.CodeOf(err)) {
		page, err = read(1, "")
	}
	if err != nil {
		return err
	}
	list.ended = page.Version
	return &list
}

// unexplained is nil if enough renames can have come between the list's first page and its refusal.
func (l *brokenList) unexplained(writers []writer) error {
	count := 0
	for _, w := range writers {
		for _, r := range w.renames {
			if !r.sent.After(l.at) && (r.version == 0 || l.began < r.version && r.version <= l.ended) {
				count++
			}
		}
	}
	if count >= overtakenBy {
		return nil
	}
	return fmt.Errorf("after at most %d renames: %w", count, l.error)
}
