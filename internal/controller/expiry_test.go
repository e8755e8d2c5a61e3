package controller_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// runAhead runs a lone controller for as long as use takes, with its time of day and its steady clock moved on.
func runAhead(t *testing.T, f home.Founder, operator access.Access, wall, steady time.Duration, use func(*client.Client)) {
	runInBoot(t, f, operator, "the only boot", wall, steady, use)
}

// runRebooted is runAhead on a machine that has just booted.
func runRebooted(t *testing.T, f home.Founder, operator access.Access, wall time.Duration, use func(*client.Client)) {
	runInBoot(t, f, operator, client.NewSecret(), wall, 0, use)
}

func runInBoot(t *testing.T, f home.Founder, operator access.Access, boot string, wall, steady time.Duration, use func(*client.Client)) {
	cfg := controller.Config{
		Boot: func() (string, error) { return boot, nil },
		Node: apitest.Must(home.OpenController(f.Dir)), Log: slog.New(slog.DiscardHandler),
		Wall: func() time.Time { return time.Now().Add(wall) }, Now: func() time.Time { return boottime.Now().Add(steady) },
	}
	defer cfg.Node.Close()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- controller.Run(ctx, cfg) }()
	defer func() {
		stop()
		apitest.Must(0, <-ended)
	}()
	c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
	apitest.Must(c.WhoAmI(ctx))
	use(c)
}

// A token of one hour ends while the only controller is down for two.
func TestARefusalOfAnExpiredTokenIsFinal(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	runAt := func(ahead time.Duration, use func(*client.Client)) { runRebooted(t, founders[0], operator, ahead, use) }
	var token *client.Token
	var ended, revived bool
	runAt(0, func(c *client.Client) { token = operatorToken(t, c, time.Hour) })
	runAt(2*time.Hour, func(c *client.Client) { ended = !works(t, c, token) })
	runAt(0, func(c *client.Client) { revived = works(t, c, token) })
	if !ended || revived {
		t.Errorf("it was refused: %v; it works again: %v", ended, revived)
	}
}

func TestABlockThatEndsWhileItsControllerIsDownIsLiftedAtItsStart(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	var tenant client.TenantID
	runAhead(t, founders[0], operator, 0, 0, func(c *client.Client) {
		tenant = apitest.Must(c.CreateTenant(t.Context(), client.TenantSpec{Name: "acme"})).ID
		apitest.Must(c.Tenant(tenant).AddBlocks(t.Context(), client.BlockList{Blocks: []client.Block{
			{CIDR: "192.0.2.1", Term: client.For(time.Second)}, {CIDR: "192.0.2.2", Term: client.For(time.Hour)}, {CIDR: "192.0.2.3", Term: client.For(3 * time.Hour)},
		}}))
		awaitBlocks(t, c.Tenant(tenant), 2) // so the controller has looked at them
	})
	// Two hours have passed, and the time of day says that four have.
	runAhead(t, founders[0], operator, 4*time.Hour, 2*time.Hour, func(c *client.Client) { awaitBlocks(t, c.Tenant(tenant), 1) })
}

func TestALoneControllerGoesByItsWallClockAfterAReboot(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	var brief, long *client.Token
	runRebooted(t, founders[0], operator, 0, func(c *client.Client) { brief, long = operatorToken(t, c, time.Hour), operatorToken(t, c, 3*time.Hour) })
	runRebooted(t, founders[0], operator, 2*time.Hour, func(c *client.Client) {
		if works(t, c, brief) || !works(t, c, long) {
			t.Errorf("the token that has ended works: %v; the other: %v", works(t, c, brief), works(t, c, long))
		}
	})
}

func TestAClockThatWentBackInARebootWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	var brief, long *client.Token
	runRebooted(t, founders[0], operator, 0, func(c *client.Client) { brief, long = operatorToken(t, c, time.Hour), operatorToken(t, c, 3*time.Hour) })
	runRebooted(t, founders[0], operator, -time.Hour, func(c *client.Client) {
		once := c.WithRetryFor(0)
		apitest.Must(c.CreateTenant(t.Context(), client.TenantSpec{Name: "acme"}))
		_, used := once.WithToken(long.Secret).WhoAmI(t.Context())
		_, made := once.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator, TTLSeconds: 60})
		if client.CodeOf(used) != client.CodeUnavailable || client.CodeOf(made) != client.CodeUnavailable {
			t.Errorf("to use a token that expires gives %v, and to make one %v", used, made)
		}
		if problems := apitest.Must(c.Status(t.Context())).Problems; !strings.Contains(fmt.Sprint(problems), "palisade clock start") {
			t.Errorf("the problems are %q", problems)
		}
		if apitest.Must(c.StartClock(t.Context(), time.Now().Add(2*time.Hour))).Stopped || works(t, c, brief) || !works(t, c, long) {
			t.Errorf("the token that has ended works: %v; the other: %v", works(t, c, brief), works(t, c, long))
		}
	})
}

// awaitBlocks waits until a tenant has only so many.
func awaitBlocks(t *testing.T, tenant *client.TenantClient, want int) {
	t.Helper()
	var blocks []client.Block
	eventually(t, "a block is lifted", func() bool {
		blocks = apitest.Must(client.All(tenant.Blocks(t.Context(), client.BlockFilter{})))
		return len(blocks) <= want
	})
	if len(blocks) != want {
		t.Fatalf("%d blocks are left, want %d", len(blocks), want)
	}
}

// A token of one hour is not used again until two have passed, and the only controller's clock has been set back by as much.
func TestATokenThatEndedUnusedStaysEnded(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	var token *client.Token
	runAhead(t, founders[0], operator, 0, 0, func(c *client.Client) {
		token = operatorToken(t, c, time.Hour)
		awaitLookAtTokens(t, c)
	})
	runAhead(t, founders[0], operator, 0, 2*time.Hour, func(c *client.Client) {
		if works(t, c, token) {
			t.Error("it works again")
		}
	})
}

func TestAClockThatIsSetBackRevivesNoSignInLink(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	var secrets []string
	runAhead(t, founders[0], operator, 0, 0, func(c *client.Client) {
		for range 2 {
			_, secret, _ := strings.Cut(apitest.Must(c.SignInLink(t.Context())), "sign-in=")
			secrets = append(secrets, secret)
		}
		awaitLookAtTokens(t, c)
		if status := signIn(t, operator, secrets[0], "session"); status >= 300 || !works(t, c, &client.Token{Secret: "session"}) {
			t.Fatalf("a new link gets %d", status)
		}
		awaitLookAtTokens(t, c)
	})
	runAhead(t, founders[0], operator, 0, 13*time.Hour, func(c *client.Client) {
		if status := signIn(t, operator, secrets[1], "another"); status != http.StatusUnauthorized {
			t.Errorf("an old link gets %d", status)
		}
		if works(t, c, &client.Token{Secret: "session"}) {
			t.Error("an old session works")
		}
	})
}

func awaitLookAtTokens(t *testing.T, c *client.Client) {
	brief := operatorToken(t, c, time.Second)
	eventually(t, "the controller has looked at its tokens", func() bool {
		return !slices.ContainsFunc(apitest.Must(client.All(c.Tokens(t.Context()))), func(t client.Token) bool { return t.ID == brief.ID })
	})
}

func signIn(t *testing.T, to access.Access, link, session string) (status int) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(to.CA))
	browser := http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	defer browser.CloseIdleConnections()
	body := strings.NewReader(fmt.Sprintf(`{"secret_sha256": "%x"}`, sha256.Sum256([]byte(session))))
	request := apitest.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+to.Endpoints[0]+"/v1/session", body))
	request.Header = http.Header{"Authorization": {"Bearer " + link}, "Content-Type": {"application/json"}}
	response, err := browser.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}
