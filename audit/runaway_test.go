package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestOnlyAListThatRenamesHaveOvertakenMayBeToldToStartAgain(t *testing.T) {
	at := time.Unix(100, 0)
	list := brokenList{error: errors.New("start again"), at: at, began: 10, ended: 20}
	others := writer{renames: slices.Repeat([]rename{{at, 15}}, 9_999)}
	for name, c := range map[string]struct {
		last    rename
		excused bool
	}{
		"just after the first page": {rename{at, 11}, true},
		"in the next read":          {rename{at, 20}, true},
		"in doubt":                  {rename{at, 0}, true},
		"in the first page":         {rename{at, 10}, false},
		"after the next read":       {rename{at, 21}, false},
		"sent after the refusal":    {rename{at.Add(1), 15}, false},
		"in doubt, and sent after":  {rename{at.Add(1), 0}, false},
	} {
		if err := list.unexplained([]writer{others, {renames: []rename{c.last}}}); (err == nil) != c.excused {
			t.Errorf("with the 10,000th rename %s: %v", name, err)
		}
	}
}

func TestABrokenListHasTheVersionsOfItsFirstPageAndOfTheNextRead(t *testing.T) {
	for _, code := range []client.Code{client.CodeConflict, client.CodeNotFound} {
		version := 0
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if version++; version == 3 {
				w.WriteHeader(http.StatusConflict)
				_, _ = fmt.Fprintf(w, `{"status": 409, "code": %q, "message": "no"}`, code)
				return
			}
			_, _ = fmt.Fprintf(w, `{"version": %d, "next": "more"}`, version)
		}))
		t.Cleanup(server.Close)
		api, err := client.New(client.Config{Endpoints: []string{server.URL}, HTTPClient: server.Client()})
		if err != nil {
			t.Fatal(err)
		}
		err = listGroups(t.Context(), api)
		if list, broke := errors.AsType[*brokenList](err); broke != (code == client.CodeConflict) || err == nil || broke && (list.began != 1 || list.ended != 4) {
			t.Errorf("%s gives %#v", code, err)
		}
	}
}
