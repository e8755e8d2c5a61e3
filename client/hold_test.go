package client_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestAHoldKeepsBackOnlyTheLikeOfWhatWasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := 0
		tenant, _ := connect(t, client.Config{NoRetryOverloaded: true}, func(w http.ResponseWriter, r *http.Request) {
			sent++
			w.Header().Set("Retry-After", "1")
			w.Header().Set(client.HoldHeader, "200")
			answering(http.StatusTooManyRequests, client.Error{Code: client.CodeOverloaded})(w, r)
		})
		for _, try := range []struct {
			what  string
			after time.Duration
			edit  client.Edit
			sent  bool
		}{
			{"a start", 0, client.Edit{StartVM: "a"}, true},
			{"another", 100 * time.Millisecond, client.Edit{StartVM: "b"}, false},
			{"a set of rules", 0, client.Edit{PutRuleSet: &client.PutRuleSet{}}, true},
			{"another set", 0, client.Edit{PutRuleSet: &client.PutRuleSet{}}, true},
			{"a list of blocks", 0, client.Edit{SetBlocks: &client.BlockList{}}, true},
			{"a group's rules", 0, client.Edit{UpdateGroup: &client.UpdateGroup{GroupPatch: client.GroupPatch{Rules: &[]client.Rule{}}}}, true},
			{"a VM's groups", 0, client.Edit{UpdateVM: &client.UpdateVM{VMPatch: client.VMPatch{Groups: &[]client.GroupID{}}}}, true},
			{"a set's deletion", 0, client.Edit{DeleteRuleSet: &client.DeleteRuleSet{}}, true},
			{"a move", 0, client.Edit{MoveVM: &client.MoveVM{}}, true},
			{"another move", 0, client.Edit{MoveVM: &client.MoveVM{}}, false},
			{"a block", 0, client.Edit{AddBlocks: &client.AddBlocks{}}, true},
			{"another revocation", 0, client.Edit{DeleteVM: "b"}, false},
			{"a quarantine", 0, client.Edit{Quarantine: &client.AddQuarantine{}}, true},
			{"a start after the hold", 100 * time.Millisecond, client.Edit{StartVM: "b"}, true},
			{"a deletion after its hold", 100 * time.Millisecond, client.Edit{DeleteVM: "a"}, true},
		} {
			time.Sleep(try.after)
			before := sent
			_, err := tenant.Change(t.Context(), []client.Edit{try.edit})
			if client.CodeOf(err) != client.CodeOverloaded || (sent > before) != try.sent {
				t.Errorf("%s was sent %d times, and got %v", try.what, sent-before, err)
			}
		}
	})
}

func TestAHoldKeepsBackNoOtherTokensWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, played := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") == "Bearer quiet" {
				enforced(w, r)
				return
			}
			w.Header().Set(client.HoldHeader, "200")
			answering(http.StatusTooManyRequests, client.Error{Code: client.CodeOverloaded})(w, r)
		})
		portal, err := client.New(client.Config{Endpoints: []string{"c0.test:7443"}, HTTPClient: &http.Client{Transport: played}, NoRetryOverloaded: true})
		if err != nil {
			t.Fatal(err)
		}
		for _, token := range []string{"busy", "quiet"} {
			if _, err := portal.WithToken(token).Tenant(client.Self).DeleteVM(t.Context(), "a"); (err == nil) != (token == "quiet") {
				t.Errorf("the %s tenant gets %v", token, err)
			}
		}
	})
}

func TestAHoldCanCoverEveryKindButAQuarantine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := 0
		tenant, _ := connect(t, client.Config{NoRetryOverloaded: true}, func(w http.ResponseWriter, r *http.Request) {
			sent++
			w.Header().Set("Retry-After", "1")
			w.Header().Set(client.HoldHeader, "200")
			w.Header().Set(client.HoldAllHeader, "true")
			answering(http.StatusTooManyRequests, client.Error{Code: client.CodeOverloaded})(w, r)
		})
		for _, edit := range []client.Edit{{StartVM: "a"}, {MoveVM: &client.MoveVM{}}, {DeleteVM: "a"}, {Quarantine: &client.AddQuarantine{}}} {
			if _, err := tenant.Change(t.Context(), []client.Edit{edit}); client.CodeOf(err) != client.CodeOverloaded {
				t.Errorf("%+v got %v", edit, err)
			}
		}
		if sent != 2 {
			t.Errorf("%d were sent, and not only the first and the quarantine", sent)
		}
	})
}
