package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

type request struct {
	name, method, path, secret string
	body                       []byte
	status                     int
}

const flow = "traffic=tcp/443&from=a0&to="

// queries has, for some routes, those to try. Every list is also asked for its longest page, in each order.
var queries = map[string][]string{
	"explain":             {flow + "a1", flow + "{address}", flow + "a1&at={early}", flow + "a1&at={version}", flow + "20.0.0.2", flow + "20.0.0.2&at={version}"},
	"get-address-owner":   {"", "at={early}"},
	"list-address-lists":  {"", "address=20.0.0.2"},
	"list-all-disks":      {"", "host=host-1"},
	"list-audit":          {"", "address={address}"},
	"list-blocks":         {"", "address=1.2.3.4", "set=none"},
	"list-tenant-audit":   {"", "order=newest", "after={early}", "group=g0&after={early}", "vm=a0", "vm=v5000&group=g0", "address={address}"},
	"list-vms":            {"", "label=no=such", "state=failed", "spread_group=none"},
	"read-time":           {"text=yesterday&as=since&zone=Europe/Berlin"},
	"search":              {"q=v", "q={address}"},
	"wait-for-any-change": {"wait=committed"},
	"wait-for-change":     {"wait=committed"},
}

// statuses has the answers other than 200. The tenant has no real guest, so it is refused whatever needs one.
var statuses = map[string]int{
	"health": 204, "ready": 204,
	"begin-login": 404, "export-disk": 422, "export-kept-disk": 404, "get-api-certificate": 404, "get-snapshot": 404, "get-snapshot-repository": 404, "open-console": 409,
}

// writes are the routes that a read-only token may call though they change something.
var writes = []string{"revoke-token", "create-sign-in-link", "sign-in", "sign-out", "login"}

func changes() map[string]any {
	of := func(n int, edit func(int) client.Edit) any { return client.ChangeRequest{Edits: many(n, edit)} }
	named := func(i int) client.GroupID { return client.GroupID(group(i).Name) }
	addRule := func(i int) client.Edit {
		return client.Edit{AddRule: &client.AddRule{Group: named(i), Rule: client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "1", PeerGroup: "g0"}}}
	}
	return map[string]any{
		"add-rule":  of(1, addRule),
		"add-rules": of(fullGroups, addRule),
		"delete-sets": of(700, func(i int) client.Edit {
			return client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: named(i), Set: client.RuleSetID(set(i / fullGroups))}}
		}),
		"empty-groups": of(fullGroups, func(i int) client.Edit {
			return client.Edit{UpdateGroup: &client.UpdateGroup{Group: named(i), GroupPatch: client.GroupPatch{Rules: &[]client.Rule{}}}}
		}),
		"lift-blocks": of(1, func(int) client.Edit {
			return client.Edit{SetBlocks: &client.BlockList{Set: "feed", Blocks: []client.Block{}}}
		}),
		"swap-list": of(1, func(int) client.Edit {
			entries := many(longList, func(i int) string { return fmt.Sprintf("23.%d.%d.1", i>>8, i&255) })
			return client.Edit{PutAddressList: &client.PutAddressList{Name: "feed", AddressListSpec: client.AddressListSpec{Entries: entries}}}
		}),
		"empty-list": of(1, func(int) client.Edit {
			return client.Edit{PutAddressList: &client.PutAddressList{Name: "feed", AddressListSpec: client.AddressListSpec{Entries: []string{}}}}
		}),
		"create-vms": of(1000, func(i int) client.Edit {
			return client.Edit{CreateVM: &client.VMSpec{Name: fmt.Sprint("n", i), Groups: []client.GroupID{"g0"}}}
		}),
		"delete-vms": of(1000, func(i int) client.Edit { return client.Edit{DeleteVM: client.VMID(fmt.Sprint("a", i))} }),
	}
}

// bodies has those to try for each read that takes one.
func (r *reader) bodies() map[string]map[string]any {
	emptied := "groups:\n  default: {}\n" + strings.Join(many(fullGroups, func(i int) string { return "  " + group(i).Name + ": {}\n" }), "")
	return map[string]map[string]any{
		"check-change": changes(), "preview-change": changes(),
		"digest-seed": {"longest": map[string]string{"user_data": "#!/bin/sh\n" + strings.Repeat("true\n", 6000)}},
		"plan-policy": {
			"same":    client.ApplyRequest{File: apitest.Must(r.Operator.Tenant("acme").Export(context.Background())).File},
			"emptied": client.ApplyRequest{File: emptied},
		},
	}
}

func queriesOf(o *huma.Operation) []string {
	all := []string{""}
	if some, ok := queries[o.OperationID]; ok {
		all = slices.Clone(some)
	}
	for _, p := range o.Parameters {
		for i, q := range all {
			if p.Name == "limit" {
				all[i] += fmt.Sprint("&limit=", client.MaxPage)
			} else if slices.Contains(p.Schema.Enum, "natural") {
				all = append(all, q+"&order=natural")
			}
		}
	}
	return all
}

// tryReads takes every GET of the API's own description, and every other route that does not forbid a read-only token.
func tryReads() {
	r := newReader()
	paths, bodies := r.API.OpenAPI().Paths, r.bodies()
	viewer := apitest.Must(r.Operator.CreateToken(context.Background(), client.TokenSpec{Role: client.RoleOperator, ReadOnly: true}))
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		item := paths[path]
		for _, o := range []*huma.Operation{item.Get, item.Post, item.Put, item.Patch, item.Delete} {
			if o == nil || slices.Contains(writes, o.OperationID) {
				continue
			}
			try := func(variant, query string, body []byte) {
				secret := r.secret
				if fmt.Sprint(o.Extensions["x-palisade-access"]) == "operator" {
					secret = r.Access.Token
				}
				name := o.OperationID + "?" + strings.ReplaceAll(variant, "/", "-")
				r.try(request{name, o.Method, path + "?" + query, secret, body, cmp.Or(statuses[o.OperationID], http.StatusOK)})
			}
			switch {
			case o.OperationID == "backup" || o.OperationID == "get-digest": // only operators', and of the whole state by their nature
			case strings.HasSuffix(path, "/events"): // It has no end, and reads the history as the trail does.
			case o.Method == http.MethodGet:
				for _, query := range queriesOf(o) {
					try(query, query, nil)
				}
			case bodies[o.OperationID] != nil:
				for variant, body := range bodies[o.OperationID] {
					try(variant, "", apitest.Must(json.Marshal(body)))
				}
			case r.send(request{method: o.Method, path: path, secret: viewer.Secret}).Code != http.StatusForbidden:
				log.Fatalf("nothing tries the read %s", o.OperationID)
			}
		}
	}
}
