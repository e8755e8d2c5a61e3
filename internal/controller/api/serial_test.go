package api_test

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// withConsole has the guest db running. Its host calls guest for each session.
func withConsole(t *testing.T, guest func(*json.Decoder, *json.Encoder)) (*apitest.Cluster, *apitest.Tenant) {
	c, acme, host := withStoppedGuest(t)
	host.HandleFunc(bulk.ConsolePath, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		must(io.WriteString(conn, bulk.Switched))
		guest(json.NewDecoder(conn), json.NewEncoder(conn))
	})
	must(acme.Change(t.Context(), []client.Edit{{StartVM: "db"}}))
	return c, acme
}

func echoing(in *json.Decoder, out *json.Encoder) {
	for m := new(bulk.ConsoleMessage); in.Decode(m) == nil; {
		_, _ = out.Encode(bulk.ConsoleMessage{Taken: len(m.Data)}), out.Encode(m)
	}
}

func openDB(t *testing.T, by *client.TenantClient) (*client.Console, error) {
	console, err := by.OpenConsole(t.Context(), "db", client.ConsoleOptions{})
	if err == nil {
		t.Cleanup(func() { console.Close() })
	}
	return console, err
}

// awaitEntry follows a trail until an entry has the text.
func awaitEntry(t *testing.T, trail *client.TenantClient, text string) client.AuditEntry {
	for entry, err := range trail.Audit(t.Context(), client.AuditQuery{Follow: true}) {
		if strings.Contains(must(entry, err).Summary, text) {
			return entry
		}
	}
	panic("the trail has ended")
}

func TestAConsoleCarriesEveryByte(t *testing.T) {
	_, acme := withConsole(t, echoing)
	console, typed := must(openDB(t, acme.TenantClient)), strings.Repeat("\x00\xff\x1dé\r\n", 10_000)
	go func() { _, _ = io.WriteString(console, typed) }()
	if got := must(io.ReadAll(io.LimitReader(console, int64(len(typed))))); string(got) != typed || console.Pending() != 0 {
		t.Errorf("%d bytes came back, and %d are pending", len(got), console.Pending())
	}
	console.Close()
	if opened := awaitEntry(t, acme.TenantClient, "open session"); opened.Actor != acme.Token.ID {
		t.Errorf("the trail has %+v", opened)
	}
	awaitEntry(t, acme.TenantClient, "its viewer has left")
	if entries := must(client.All(acme.Audit(t.Context(), client.AuditQuery{VM: "db", NewestFirst: true}))); !strings.Contains(entries[0].Summary, "end session") {
		t.Errorf("the VM's trail has %+v", entries)
	}
}

func TestAConsoleEndsWithItsRight(t *testing.T) {
	for why, edit := range map[string]client.Edit{
		"not in those alone": {AddMember: &client.Member{Group: "default", VM: "db"}},
		"has been deleted":   {DeleteVM: "db"},
		"is off":             {StopVM: "db"},
	} {
		t.Run(why, func(t *testing.T) {
			c, acme := withConsole(t, echoing)
			console := must(openDB(t, limitedToDB(t, c, acme)))
			must(acme.Change(t.Context(), []client.Edit{edit}))
			_, _ = io.WriteString(console, "too late")
			if echo, err := io.ReadAll(console); len(echo) > 0 || !strings.Contains(err.Error(), why) {
				t.Errorf("the session gave %q, and ended with %v", echo, err)
			}
			awaitEntry(t, acme.TenantClient, why)
		})
	}
}

func TestAConsoleEndsWithItsTenant(t *testing.T) {
	c, acme := withConsole(t, echoing)
	console := must(openDB(t, c.Operator.Tenant(acme.ID)))
	if got := send(t, c, c.Access.Token, "DELETE /v1/tenants/acme?with_vms=true", ""); got.status != http.StatusOK {
		t.Fatal(got.body)
	}
	refusal(t, errOf(io.ReadAll(console)), client.CodeNotFound)
}

func TestAnIdleConsoleEndsWhenItsTokenExpires(t *testing.T) {
	c, acme := withConsole(t, echoing)
	token := must(acme.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, TTLSeconds: 3}))
	console, err := openDB(t, c.Operator.WithToken(token.Secret).Tenant(client.Self))
	if err == nil { // On a very slow machine the token has expired already.
		_, err = io.ReadAll(console)
	}
	refusal(t, err, client.CodeUnauthorized, "expired")
}

func TestAControllerThatIsCutOffEndsItsConsoles(t *testing.T) {
	c, acme := withConsole(t, echoing)
	console := must(openDB(t, acme.TenantClient))
	c.Set(apitest.Faults{NoQuorum: true})
	refusal(t, errOf(io.ReadAll(console)), client.CodeUnavailable, "no quorum")
	c.Set(apitest.Faults{})
	awaitEntry(t, acme.TenantClient, "no quorum")
}

func TestASessionThatIsLoggedUnansweredGetsItsEnd(t *testing.T) {
	c, acme := withConsole(t, echoing)
	c.Set(apitest.Faults{LoseAnswers: 1})
	refusal(t, errOf(openDB(t, acme.TenantClient)), client.CodeUnavailable)
	awaitEntry(t, acme.TenantClient, "it never began")
}

func TestATokensConsolesAreBounded(t *testing.T) {
	c, acme := withConsole(t, echoing)
	for _, made := range must(acme.Change(t.Context(), slices.Repeat([]client.Edit{{CreateVM: &client.VMSpec{Image: "debian"}}}, 128))).Results {
		console := must(acme.OpenConsole(t.Context(), made.VM, client.ConsoleOptions{}))
		defer console.Close()
		// A viewer that does not read answers no ping, and would lose its place before the last one opens on a slow machine.
		go func() { _, _ = io.Copy(io.Discard, console) }()
	}
	refusal(t, errOf(openDB(t, acme.TenantClient)), client.CodeInUse, "as many consoles")
	must(openDB(t, c.Operator.Tenant(acme.ID)))
}

func TestAViewerThatReadsNothingIsStillRevoked(t *testing.T) {
	hungUp := make(chan int)
	c, acme := withConsole(t, func(_ *json.Decoder, out *json.Encoder) {
		sent := 0
		for m := (bulk.ConsoleMessage{Data: make([]byte, 16<<10)}); out.Encode(m) == nil; {
			sent += len(m.Data)
		}
		hungUp <- sent
	})
	must(openDB(t, acme.TenantClient))
	time.Sleep(time.Second) // The buffers fill meanwhile. If they do not, the test is only weaker.
	must(0, c.Operator.RevokeToken(t.Context(), acme.Token.ID))
	if sent := <-hungUp; sent > 64<<20 {
		t.Errorf("the controller took %d bytes, which no sockets hold", sent)
	}
	awaitEntry(t, c.Operator.Tenant(acme.ID), "its token has been revoked")
}

func TestAConsoleIsRefusedWithTheCause(t *testing.T) {
	c, acme := withConsole(t, echoing)
	reader := must(acme.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, ReadOnly: true}))
	refusal(t, errOf(openDB(t, c.Operator.WithToken(reader.Secret).Tenant(client.Self))), client.CodeForbidden, "read-only")
	must(acme.Change(t.Context(), []client.Edit{{CreateVM: &client.VMSpec{Name: "plain"}}}))
	refusal(t, errOf(acme.OpenConsole(t.Context(), "plain", client.ConsoleOptions{})), client.CodeConflict, "no serial port")
}

func TestABrowserOffersItsTokenAsASubprotocol(t *testing.T) {
	c, acme := withConsole(t, echoing)
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.HTTP.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}}}
	dial := func(secret string) (*websocket.Conn, error) {
		conn, _, err := websocket.Dial(t.Context(), c.HTTP.URL+"/v1/tenants/self/vms/db/console", &websocket.DialOptions{ //nolint:bodyclose // Dial does
			HTTPClient: browser, Subprotocols: []string{client.ConsoleTokenPrefix + secret, client.ConsoleProtocol},
		})
		return conn, err
	}
	if _, err := dial(client.NewSecret()); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("a made-up token gave %v", err)
	}
	conn, first := must(dial(acme.Token.Secret)), new(client.ConsoleEvent)
	defer func() { _ = conn.CloseNow() }()
	must(0, wsjson.Read(t.Context(), conn, first))
	if !first.Opened || conn.Subprotocol() != client.ConsoleProtocol {
		t.Errorf("the browser got %q and %+v", conn.Subprotocol(), first)
	}
}
