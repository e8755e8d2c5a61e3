package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestUsageIsRefusedOrItsGapNamed(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme, rival := c.NewTenant("acme"), c.NewTenant("rival")
	from := time.Date(2020, 3, 1, 0, 0, 0, 0, time.UTC)
	to := from.AddDate(0, 1, 0)
	_, allErr := client.All(acme.Client.Usage(ctx, rival.ID, from, to))
	_, otherErr := client.All(acme.Client.Tenant(rival.ID).Usage(ctx, from, to))
	_, backwardsErr := client.All(acme.Usage(ctx, to, from))
	if got := fmt.Sprintln(client.CodeOf(allErr), client.CodeOf(otherErr), client.CodeOf(backwardsErr)); got != "forbidden not_found invalid\n" {
		t.Errorf("the refusals are %s", got)
	}
	pages := apitest.Must(client.All(acme.Usage(ctx, from, to)))
	if gaps := pages[0].Gaps; len(gaps) != 1 || !gaps[0].From.Equal(from) || !gaps[0].To.Equal(to) {
		t.Errorf("a cluster with no records names the gaps %+v", gaps)
	}
}

func TestUsageFromTheYearOneIsNotThisMonths(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	const path, first = "/v1/tenants/self/usage?", "0001-01-01T00:00:00Z"
	var page client.UsagePage
	if err := acme.Client.Get(ctx, path+"from="+first, &page); err != nil || page.From.Year() != 1 {
		t.Errorf("it starts at %v: %v", page.From, err)
	}
	for query, want := range map[string]string{"to=" + first: "after its end", "cursor=x": "cursor"} {
		if err := acme.Client.Get(ctx, path+query, &page); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", query, err)
		}
	}
	if pages := apitest.Must(client.All(acme.Usage(ctx, time.Time{}, time.Time{}))); pages[0].From.Year() == 1 {
		t.Error("the client sends a time that is absent")
	}
}

func TestUsageRefusesAYearThatItCouldNotState(t *testing.T) {
	acme := apitest.Start(t).NewTenant("acme")
	const path = "/v1/tenants/self/usage?"
	var page client.UsagePage
	for query, want := range map[string]string{
		"from=0000-01-01T00:00:00%2B01:00": "from is in the year -1",
		"to=9999-12-31T23:00:00-01:00":     "to is in the year 10000",
	} {
		refusal(t, acme.Client.Get(t.Context(), path+query, &page), client.CodeInvalid, want)
	}
	if err := acme.Client.Get(t.Context(), path+"from=0000-01-01T01:00:00%2B01:00&to=9999-12-31T22:59:59-01:00", &page); err != nil || page.From.Year() != 0 {
		t.Errorf("the longest period starts at %v: %v", page.From, err)
	}
}
