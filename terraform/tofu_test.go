package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// The tests run OpenTofu against one `palisade up`, each as a tenant of its own. Whatever else they share must not run out.

// floatingPool is the oldest, and so serves every take that names no pool. A released address rests for longer than the tests run.
const floatingPool = "198.18.0.0/16"

var (
	folder   string // of the programs and the cluster
	cluster  access.Access
	operator *client.Client

	tenantsMade, poolsMade atomic.Uint32
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestMain(m *testing.M) {
	must(exec.LookPath("tofu"))
	folder = must(os.MkdirTemp("", "tofu"))
	defer os.RemoveAll(folder)
	plugin := filepath.Join(folder, "plugins", address, release.Number, runtime.GOOS+"_"+runtime.GOARCH, "terraform-provider-palisade")
	for _, build := range [][]string{{"-o", plugin, "."}, {"-C", "..", "-o", folder, "./cmd/palisade"}} {
		if out, err := exec.Command("go", append([]string{"build"}, build...)...).CombinedOutput(); err != nil {
			log.Panicf("%v: %s", err, out)
		}
	}
	// With this as its only source of providers, OpenTofu asks no registry.
	check(os.WriteFile(filepath.Join(folder, "tofurc"), fmt.Appendf(nil, "provider_installation {\n filesystem_mirror { path = %q }\n}\n", filepath.Join(folder, "plugins")), 0o600))

	up := exec.Command(filepath.Join(folder, "palisade"), "up", "--hosts", "3", "--zones", "3", "--dir", filepath.Join(folder, "cluster"))
	up.Stderr, up.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	ready := bufio.NewReader(must(up.StdoutPipe()))
	check(up.Start())
	defer func() {
		check(up.Process.Signal(syscall.SIGTERM))
		check(up.Wait())
	}()
	must(ready.ReadString('\n'))
	cluster = must(access.Load(filepath.Join(folder, "cluster", "operator.json")))
	operator = must(cluster.Client())
	must(operator.AddPool(context.Background(), client.PoolSpec{CIDR: floatingPool, Floating: true}))
	for _, host := range must(client.All(operator.Hosts(context.Background()))) {
		must(operator.UpdateHost(context.Background(), host.ID, client.HostPatch{CPUs: 1000}))
	}
	m.Run()
}

// newTenant returns a tenant that no other test has, and its token.
func newTenant(t testing.TB) (_ *client.Tenant, secret string) {
	name := fmt.Sprint("tenant", tenantsMade.Add(1))
	tenant := must(operator.CreateTenant(t.Context(), client.TenantSpec{Name: name, Quota: client.Quota{RulesPerGroup: new(1000), Floating: new(4)}}))
	t.Cleanup(func() {
		ctx, its := context.Background(), operator.Tenant(tenant.ID)
		for _, v := range must(client.All(its.VMs(ctx, client.VMFilter{}))) {
			must(its.DeleteVM(ctx, v.ID))
		}
	})
	return tenant, must(operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Tenant: tenant.ID})).Secret
}

// poolOfOne adds a floating pool that no other test draws from, and returns its only address.
func poolOfOne(t testing.TB) string {
	n := poolsMade.Add(1)
	only := fmt.Sprintf("198.19.%d.%d", n/256, n%256)
	must(operator.AddPool(t.Context(), client.PoolSpec{CIDR: only + "/32", Floating: true}))
	return only
}

// workspace is a folder of configuration, and the tenant that it manages.
type workspace struct {
	*client.TenantClient
	t   testing.TB
	dir string
	access.Access
}

func newWorkspace(t testing.TB) *workspace {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	tenant, secret := newTenant(t)
	w := &workspace{TenantClient: operator.Tenant(tenant.ID), t: t, dir: t.TempDir()}
	w.use(cluster.WithToken(secret))
	w.write("")
	w.tofu("init")
	return w
}

// use gives the provider other endpoints, or another token.
func (w *workspace) use(a access.Access) {
	w.Access = a
	check(a.Save(filepath.Join(w.dir, "config.json")))
}

// write replaces the configuration.
func (w *workspace) write(config string) {
	head := fmt.Sprintf("terraform {\n required_providers {\n  palisade = { source = %q }\n }\n}\n", address)
	check(os.WriteFile(filepath.Join(w.dir, "main.tf"), []byte(head+config), 0o600))
}

func (w *workspace) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.t.Context(), "tofu", args...)
	cmd.Dir, cmd.Env = w.dir, []string{
		"HOME=" + w.dir, "TMPDIR=" + folder, "PALISADE_CONFIG=config.json", "TF_CLI_CONFIG_FILE=" + filepath.Join(folder, "tofurc"),
		"TF_CLI_ARGS=-no-color", "TF_INPUT=0", "TF_CLI_ARGS_apply=-auto-approve", "TF_CLI_ARGS_destroy=-auto-approve",
	}
	return cmd
}

func (w *workspace) tofu(args ...string) string {
	w.t.Helper()
	out, err := w.command(args...).CombinedOutput()
	if err != nil {
		w.t.Fatalf("tofu %s: %v\n%s", args, err, out)
	}
	return string(out)
}

// apply also requires that a second plan is empty.
func (w *workspace) apply(config string, says ...string) {
	w.t.Helper()
	w.write(config)
	w.says(w.tofu("apply"), says...)
	w.tofu("plan", "-detailed-exitcode")
}

func (w *workspace) fails(command, config string, says ...string) {
	w.t.Helper()
	w.write(config)
	out, err := w.command(strings.Fields(command)...).CombinedOutput()
	if err == nil {
		w.t.Fatalf("tofu %s succeeded:\n%s", command, out)
	}
	w.says(string(out), says...)
}

func (w *workspace) says(out string, words ...string) {
	w.t.Helper()
	for _, word := range words {
		if !strings.Contains(strings.Join(strings.Fields(out), " "), word) {
			w.t.Fatalf("%q is not in:\n%s", word, out)
		}
	}
}
