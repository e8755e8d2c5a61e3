package api_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// careless is one tenant's client that does as it likes.
type careless struct {
	addr, token string
	tls         *tls.Config
	http        *http.Client

	mu      sync.Mutex
	answers map[int]int
}

// repeat has n clients send a request again and again.
func (c *careless) repeat(n int, request, body string) func(context.Context) {
	return c.vary(n, request, func() string { return body })
}

func (c *careless) vary(n int, request string, body func() string) func(context.Context) {
	method, path, _ := strings.Cut(request, " ")
	return many(n, func(ctx context.Context) {
		for ctx.Err() == nil {
			r := must(http.NewRequestWithContext(ctx, method, "https://"+c.addr+"/v1/tenants/self"+path, strings.NewReader(body())))
			r.Header.Set("Authorization", "Bearer "+c.token)
			if answer, err := c.http.Do(r); err == nil {
				_, _ = io.Copy(io.Discard, answer.Body)
				_ = answer.Body.Close()
				c.mu.Lock()
				c.answers[answer.StatusCode]++
				c.mu.Unlock()
			}
			time.Sleep(time.Duration(n) * 100 * time.Microsecond) // at most 10,000 a second in all
		}
	})
}

// hold opens n connections, at 2,000 a second, and says something on each. It never reads.
func (c *careless) hold(n int, say func(net.Conn)) func(context.Context) {
	return func(ctx context.Context) {
		var all sync.WaitGroup
		for i := 0; i < n && ctx.Err() == nil; i++ {
			all.Go(func() {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.addr); err == nil {
					context.AfterFunc(ctx, func() { _ = conn.Close() })
					_ = conn.(*net.TCPConn).SetReadBuffer(4096)
					say(conn)
				}
			})
			if i%20 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		all.Wait()
		<-ctx.Done()
	}
}

// askWithNoWindow sends many HTTP/2 requests, and leaves no room for their answers.
func (c *careless) askWithNoWindow(conn net.Conn) {
	config := c.tls.Clone()
	config.NextProtos = []string{"h2"}
	secure := tls.Client(conn, config)
	go func() { _, _ = io.Copy(io.Discard, secure) }()
	_, err := io.WriteString(secure, http2.ClientPreface)
	out := http2.NewFramer(secure, nil)
	err = cmp.Or(err, out.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	for stream := uint32(1); stream < 20_000 && err == nil; stream += 2 {
		block.Reset()
		for pair := range slices.Chunk([]string{":method", "GET", ":scheme", "https", ":authority", c.addr, ":path", "/v1/whoami", "authorization", "Bearer " + c.token}, 2) {
			_ = fields.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		err = out.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
		time.Sleep(time.Millisecond)
	}
}

func many(n int, each func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		var all sync.WaitGroup
		for range n {
			all.Go(func() { each(ctx) })
		}
		all.Wait()
	}
}

func listOf(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }

func applying(file string) string { return string(must(json.Marshal(client.ApplyRequest{File: file}))) }

func largestPolicy() string { return fullPolicy(strings.Repeat("d", 255)) }

// excesses are each ten times what a controller allows.
func excesses() map[string]func(*careless) func(context.Context) {
	const rule = `{"direction":"ingress","protocol":"tcp","ports":"1","cidr":"10.0.0.0/8"}`
	return map[string]func(*careless) func(context.Context){
		"nothing": func(*careless) func(context.Context) { return func(ctx context.Context) { <-ctx.Done() } },
		"empty edits": func(c *careless) func(context.Context) {
			return c.repeat(160, "POST /changes", `{"edits":`+listOf("{}", 1_390_000)+`}`)
		},
		"many rules": func(c *careless) func(context.Context) {
			return c.repeat(160, "POST /changes", `{"edits":`+listOf(`{"update_group":{"group":"default","rules":`+listOf(rule, 1000)+`}}`, 50)+`}`)
		},
		"user data": func(c *careless) func(context.Context) {
			return c.repeat(160, "POST /vms", `{"user_data":"`+strings.Repeat("x", 4_000_000)+`"}`)
		},
		"stored text": func(c *careless) func(context.Context) {
			var keys []string
			for n := range 16 {
				keys = append(keys, `"`+publicKey(n)+" "+strings.Repeat("k", 4000)+`"`)
			}
			text := `"ssh_keys":[` + strings.Join(keys, ",") + `],"user_data":"` + strings.Repeat("x", 32<<10) + `"`
			return c.vary(160, "POST /changes?wait=committed", func() string {
				return fmt.Sprintf(`{"edits":[{"create_vm":{"name":"%s",%s}},{"stop_vm":"%[1]s"}]}`, rand.Text(), text)
			})
		},
		"dense file": func(c *careless) func(context.Context) {
			return c.repeat(160, "PUT /policy", applying(listOf("a", policyfile.MaxMarks-1)))
		},
		"long file": func(c *careless) func(context.Context) {
			return c.repeat(160, "PUT /policy", applying(strings.Repeat("a", 60<<20)))
		},
		"plans": func(c *careless) func(context.Context) {
			return c.repeat(160, "POST /policy/plan", applying(largestPolicy()))
		},
		"exports": func(c *careless) func(context.Context) { return c.repeat(160, "GET /policy", "") },
		"history": func(c *careless) func(context.Context) { return c.repeat(160, "GET /audit", "") },
		"probes": func(c *careless) func(context.Context) {
			return c.repeat(640, "POST /probe", `{"from":"a","to":"192.0.2.1","traffic":"icmp","count":5,"interval_ms":1000}`)
		},
		"missing VM": func(c *careless) func(context.Context) { return c.repeat(30_000, "DELETE /vms/none", "") },
		"unknown token": func(c *careless) func(context.Context) {
			c.token = "pal_guess"
			return c.repeat(30_000, "GET /vms", "")
		},
		"idle connections": func(c *careless) func(context.Context) { return c.hold(15_000, func(net.Conn) {}) },
		"unread pages": func(c *careless) func(context.Context) {
			return c.hold(10_000, func(conn net.Conn) {
				fmt.Fprintf(tls.Client(conn, c.tls), "GET /v1/tenants/self/groups?limit=1000 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", c.token)
			})
		},
		"unfinished headers": func(c *careless) func(context.Context) {
			return c.hold(10_000, func(conn net.Conn) {
				fmt.Fprintf(tls.Client(conn, c.tls), "GET / HTTP/1.1\r\nX: %s", strings.Repeat("x", 120<<10))
			})
		},
		"unread small answers": func(c *careless) func(context.Context) { return c.hold(64, c.askWithNoWindow) },
	}
}

var (
	excess = flag.Bool("excess", false, "run TestACarelessClientStopsNoController, which takes minutes and many cores")
	orders = flag.String("careless", "", "be the careless client of that test, with these orders")
)

const excessTime = 15 * time.Second

type carelessOrders struct{ Excess, Addr, CA, Token string }

// TestACarelessClientStopsNoController gives one controller, on four cores and with its memory capped at 1 GiB above its
// idle size, each kind of excess, and times another tenant's revocations meanwhile.
func TestACarelessClientStopsNoController(t *testing.T) {
	if *orders != "" {
		beCareless(t)
		return
	}
	binary := buildForExcess(t)
	for _, name := range slices.Sorted(maps.Keys(excesses())) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			beside(t, binary, name)
		})
	}
}

// Seven excesses at once are held to the limits of each alone.
// The known issue is that they slow it by over half, which a calm run on a busy machine can hide.
func TestKnownAFloodThatFillsAControllersCoresMakesARevocationLate(t *testing.T) {
	binary := buildForExcess(t)
	calm := beside(t, binary, "nothing")
	flooded := beside(t, binary, "stored text", "long file", "plans", "history", "missing VM", "unread pages", "unread small answers")
	known.Race(t, flooded > calm*3/2)
}

func buildForExcess(t *testing.T) (binary string) {
	if !*excess {
		t.Skip("make test-excess runs it")
	}
	binary = filepath.Join(t.TempDir(), "palisade")
	must(exec.CommandContext(t.Context(), "go", "build", "-o", binary, "github.com/palisade-cloud/palisade/cmd/palisade").Output())
	return binary
}

// beCareless runs in a process of its own, or the other tenant would wait behind its goroutines.
func beCareless(t *testing.T) {
	var o carelessOrders
	must(0, json.Unmarshal([]byte(*orders), &o))
	c := &careless{addr: o.Addr, token: o.Token, tls: trusting(o.CA, o.Addr), answers: map[int]int{}}
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 64}}
	run := excesses()[o.Excess](c)
	ctx, stop := context.WithTimeout(t.Context(), excessTime)
	defer stop()
	run(ctx)
	fmt.Println(o.Excess, "got", c.answers)
}

func trusting(ca, addr string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(ca))
	host, _, _ := net.SplitHostPort(addr)
	return &tls.Config{RootCAs: roots, ServerName: host}
}

// restartCapped restarts a controller, so that no garbage counts as its idle size. It begins under a cap that leaves
// hugepages.Use nothing to map ahead, since a later cap would not count the use of what is mapped already.
func restartCapped(controller *local.Process) {
	must(0, controller.Stop())
	controller.Args = append([]string{fmt.Sprintf("--data=%d:", 512<<20), controller.Binary}, controller.Args...)
	controller.Binary = "prlimit"
	must(0, controller.Start())
}

// beside gives each excess a token of its own, all of one tenant. It returns the p95 of the other's revocations.
func beside(t *testing.T, binary string, names ...string) time.Duration {
	ctx := t.Context()
	c := must(local.Start(ctx, local.Config{Dir: t.TempDir(), Binary: binary, Env: []string{"GOMAXPROCS=4"}, Voters: 1, Hosts: 12, Pool: "10.64.0.0/16"}))
	defer func() { _ = c.Stop() }()
	token := func(tenant client.TenantID) string {
		return must(c.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: tenant})).Secret
	}
	for _, name := range []string{"loud", "quiet"} {
		must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: name}))
		must(c.Client.Tenant(client.TenantID(name)).CreateVM(ctx, client.VMSpec{Name: "a", Host: "host-1"}))
	}
	must(c.Client.Tenant("loud").Apply(ctx, largestPolicy()))

	controller := c.Controllers[0]
	addr := controller.Listen.API
	restartCapped(controller.Process)
	must(c.Client.Tenant("quiet").AddRule(ctx, "default", rule("ingress tcp/2 from default")))
	var clients []*exec.Cmd
	for _, name := range names {
		orders := must(json.Marshal(carelessOrders{Excess: name, Addr: addr, CA: c.Access.CA, Token: token("loud")}))
		clients = append(clients, exec.CommandContext(ctx, must(os.Executable()), "-test.run=^TestACarelessClientStopsNoController$", "-careless="+string(orders)))
	}
	quiet := must(client.New(client.Config{Endpoints: []string{addr}, Token: token("quiet"), TLS: trusting(c.Access.CA, addr), NoRetryOverloaded: true})).Tenant(client.Self)

	process := must(procfs.NewProc(controller.PID()))
	idle := must(process.NewStatus())
	most := idle.VmData + 1<<30
	must(0, unix.Prlimit(process.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: most, Max: most}, nil))
	during, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	defer all.Wait()
	for _, loud := range clients {
		all.Go(func() {
			said, err := loud.CombinedOutput()
			t.Logf("%s", bytes.TrimSuffix(said, []byte("\nPASS\n")))
			if err != nil {
				t.Error("the careless client:", err)
			}
		})
	}
	go func() { all.Wait(); stop() }()
	var took []time.Duration
	for during.Err() == nil {
		added, err := quiet.AddRule(ctx, "default", rule("ingress tcp/1 from default"))
		began := time.Now()
		if err == nil {
			_, err = quiet.RemoveRule(ctx, "default", added.Results[0].Rule)
		}
		took = append(took, time.Since(began))
		if err != nil {
			t.Fatalf("the other tenant got %v; the controller: %.300v", err, c.Err())
		}
		time.Sleep(20 * time.Millisecond)
	}
	slices.Sort(took)
	p95, slowest := took[len(took)*95/100], took[len(took)-1]
	peak := must(process.NewStatus())
	more := (peak.VmHWM - idle.VmRSS) >> 20
	t.Logf("%d MiB resident and %d mapped above an idle %d and %d; revocations took %v at the median, %v at p95, and %v at most",
		more, (peak.VmData-idle.VmData)>>20, idle.VmRSS>>20, idle.VmData>>20, took[len(took)/2], p95, slowest)
	if more >= 1024 {
		t.Errorf("the controller grew by %d MiB", more)
	}
	// The careless clients and the hosts may share the controller's cores, so this is well over what the bench allows.
	if slowest > 2*time.Second {
		t.Errorf("the other tenant's revocation took %v", slowest)
	}
	return p95
}
