package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// fitful has one change for each request, and then answers with the trouble for five minutes.
func fitful(trouble http.HandlerFunc) http.HandlerFunc {
	var back time.Time
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return
		}
		if time.Now().Before(back) {
			trouble(w, r)
			return
		}
		back = time.Now().Add(5 * time.Minute)
		after, _ := strconv.Atoi(r.URL.Query().Get("after"))
		entry := client.AuditEntry{Version: client.Version(after + 1)}
		switch {
		case strings.HasSuffix(r.URL.Path, "/audit"):
			_ = json.NewEncoder(w).Encode(client.AuditPage{Page: client.Page[client.AuditEntry]{Items: []client.AuditEntry{entry}, Version: entry.Version}})
		default:
			_ = json.NewEncoder(w).Encode(client.Event{Version: entry.Version, Changes: []client.EventChange{{AuditEntry: entry}}})
		}
	}
}

// A follower takes the first three versions.
type follower func(ctx context.Context, tenant *client.TenantClient, onOutage func(error)) ([]client.Version, error)

var followers = map[string]follower{
	"events": func(ctx context.Context, tenant *client.TenantClient, onOutage func(error)) (got []client.Version, _ error) {
		for e, err := range tenant.Events(ctx, client.EventQuery{OnOutage: onOutage}) {
			if err != nil {
				return got, err
			}
			if got = append(got, e.Version); len(got) == 3 {
				break
			}
		}
		return got, nil
	},
	"audit": func(ctx context.Context, tenant *client.TenantClient, onOutage func(error)) (got []client.Version, _ error) {
		for e, err := range tenant.Audit(ctx, client.AuditQuery{Follow: true, OnOutage: onOutage}) {
			if err != nil {
				return got, err
			}
			if got = append(got, e.Version); len(got) == 3 {
				break
			}
		}
		return got, nil
	},
}

func TestAFollowerOutlastsAnOutageOnceItHasBegun(t *testing.T) {
	revoked := answering(http.StatusUnauthorized, client.Error{Code: client.CodeUnauthorized})
	for name, follow := range followers {
		for _, c := range []struct {
			name       string
			controller http.HandlerFunc
			want       []client.Version
			outages    int
			code       client.Code
		}{
			{"with no quorum", fitful(noQuorum), []client.Version{1, 2, 3}, 2, ""},
			{"overloaded", fitful(overloaded), []client.Version{1, 2, 3}, 2, ""},
			{"revoked", fitful(revoked), []client.Version{1}, 0, client.CodeUnauthorized},
			{"down from the start", noQuorum, nil, 0, client.CodeUnavailable},
		} {
			synctest.Test(t, func(t *testing.T) {
				tenant, _ := connect(t, client.Config{RetryFor: 5 * time.Second}, c.controller)
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
				began, outages := time.Now(), make(chan error, 1<<16)
				got, err := follow(ctx, tenant, func(err error) { outages <- err })
				if cancel(); !slices.Equal(got, c.want) || client.CodeOf(err) != c.code || len(outages) != c.outages || err != nil && time.Since(began) > 6*time.Second {
					t.Errorf("%s, %s: got %v and %d outages in %v: %v", name, c.name, got, len(outages), time.Since(began), err)
				}
				time.Sleep(time.Minute) // until the client's checks end
			})
		}
	}
}
