package console_test

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

var imagePath, programPath = os.Getenv("PALISADE_TEST_GUEST"), os.Getenv("PALISADE_TEST_PROGRAM")

func TestMain(m *testing.M) {
	if imagePath != "" {
		namespacetest.Main(m)
	}
	os.Exit(m.Run())
}

// startGuestCluster starts two hosts of real guests, with the image tiny and a place for snapshots.
func startGuestCluster(t *testing.T) *local.Cluster {
	if imagePath == "" {
		t.Skip("it boots a guest: run make test-qemu")
	}
	cluster, err := local.Start(t.Context(), local.Config{
		Dir: t.TempDir(), Binary: programPath, Voters: 1, Hosts: 2, Pool: "10.64.0.0/24", Kernel: true, AgentArgs: []string{"--vms", "qemu"}, Snapshots: true,
	})
	check(t, err)
	t.Cleanup(func() {
		check(t, cluster.Stop())
		for _, h := range cluster.Hosts {
			check(t, syscall.Unmount(filepath.Join(h.Dir, "qemu"), syscall.MNT_DETACH)) // The store's seal outlasts its agent.
		}
	})
	listener := apitest.Must(net.Listen("tcp", netip.AddrPortFrom(namespace.HubAddr(200), 0).String()))
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, imagePath) })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	image := client.Image{Name: "tiny", URL: fmt.Sprintf("http://%s/tiny.qcow2", listener.Addr()), SHA256: fmt.Sprintf("%x", sha256.Sum256(apitest.Must(os.ReadFile(imagePath))))}
	check(t, cluster.Client.Do(t.Context(), http.MethodPost, "/v1/images", image, nil))
	return cluster
}

func (b *browser) seeOnTerminal(text string) {
	b.t.Helper()
	var screen string
	defer func() { b.t.Logf("the terminal shows %q", screen) }()
	b.await(text+" on the terminal", func() bool {
		screen = evaluate[string](b, `frames[0]?.document.querySelector(".xterm-rows")?.textContent ?? ""`)
		return strings.Contains(screen, text)
	})
}

// asAKeyboard lets the browser decide whether a key gives a character. chromedp sends one even if a terminal has taken the key already.
func asAKeyboard(event *input.DispatchKeyEventParams) {
	switch {
	case event.Type == kb.KeyDown && len(event.Key) == 1:
		event.Text = event.Key
	case event.Type == kb.KeyChar:
		event.Type = kb.KeyUp
	}
}

func TestAGuestIsTypedAtSavedAndRestoredInABrowser(t *testing.T) {
	cluster := startGuestCluster(t)
	b, ctx := newBrowser(t), t.Context()
	apitest.Must(cluster.Client.CreateTenant(ctx, client.TenantSpec{Name: "acme"}))
	token := apitest.Must(cluster.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: "acme"}))
	b.do(chromedp.Navigate(apitest.Must(cluster.Client.WithToken(token.Secret).SignInLink(ctx))))
	b.click("New VM")
	b.fill("name", "db", "memory_mib", "192", "user_data", `PS1='ready> ' setsid sh -c 'exec sh </dev/ttyS0 >/dev/ttyS0 2>&1'`)
	b.photograph("guest-new")
	b.clickIn("dialog", "Review")
	b.finish("Create", "Enforced")
	b.click("db")
	b.click("Console")
	b.seeOnTerminal("ready>")
	b.click("Connect")
	b.see(".card-head", "connected")
	b.press("echo $((6 * 7))nd '"+markup+"'\r", asAKeyboard)
	b.seeOnTerminal("42nd " + markup)
	b.photograph("guest-console")
	b.press("]", chromedp.KeyModifiers(chromedp.ModifierCtrl))
	b.press("\r")
	b.see(".card-head", "output only")

	b.click("db")
	b.click("Take snapshot")
	b.fill("name", "before")
	b.finish("Take snapshot", "Done")
	b.see("td[data-title=State]", "ready")
	b.photograph("guest-snapshot")
	b.click("Stop")
	b.seeCount("[name=force]:focus", 1)
	b.press(" ")
	b.finish("Stop", "Enforced")
	b.click("Restore")
	b.fill("confirmation", "db")
	b.finish("Restore", "Enforced")
	b.clickIn("td", "New VM")
	b.fill("name", "copy", "memory_mib", "192")
	b.clickIn("dialog", "Review")
	b.finish("Create", "Enforced")
	b.click("Snapshots")
	b.clickIn("td", "Delete")
	b.fill("confirmation", "before")
	b.finish("Delete", "Done")
	b.see("main", "has no snapshots")

	acme := cluster.Client.Tenant("acme")
	apitest.Must(acme.Change(ctx, []client.Edit{{MoveVM: &client.MoveVM{VM: "db", DiscardDisk: true}}}))
	b.click("VMs")
	b.click("db")
	b.see("main", "its data is gone")
	b.click("Blank disk")
	b.finish("Blank disk", "Enforced")
	want(t, "that its disk is lost", apitest.Must(acme.VM(ctx, "db")).DiskLost, false)
}
