package qemu

import (
	"bufio"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
)

func TestTheManualsRecipePatchesAFleetUnderTraffic(t *testing.T) {
	c := startTraffic(t)
	l := c.startLedger("host-1", "host-1")
	outside := c.call(l.scribe.float() + ":5000")

	t.Log("a third guest has two CPUs and a disk that was imported and then grown, and a fourth is stopped")
	odd, idle := c.createKeeper("red", "odd"), c.createKeeper("red", "idle")
	for _, g := range []*dataGuest{odd, idle} {
		g.hasItsData()
		g.do("stop")
	}
	c.run(c.run("", "-t red disk export odd -"), "-t red disk import odd -")
	odd.do("update --cpus 2")
	odd.do("start")
	odd.hasItsData()
	odd.do("update --disk 1G")

	manual, err := os.ReadFile("../../../../docs/operators/moves.md")
	must(t, err)
	recipe := regexp.MustCompile("(?s)## Patch a fleet.*?```sh\n(.*?)```").FindSubmatch(manual)[1]
	shell := exec.CommandContext(t.Context(), "sh", "-c", `palisade() { "$0" "$@"; }; patch_host() { echo "patch $1"; read -r _; }; `+string(recipe), programPath)
	var said strings.Builder
	shell.Env, shell.Stderr = append(os.Environ(), "PALISADE_CONFIG="+local.AccessPath(c.dir)), &said
	asked, err := shell.StdoutPipe()
	must(t, err)
	patched, err := shell.StdinPipe()
	must(t, err)
	must(t, shell.Start())
	done := 0
	for lines := bufio.NewScanner(asked); lines.Scan(); {
		name, isAsked := strings.CutPrefix(lines.Text(), "patch ")
		if !isAsked {
			continue
		}
		h := c.Hosts[slices.IndexFunc(c.Hosts, func(h *local.Host) bool { return h.Name == name })]
		if left := c.run("", "host vms -o json "+name); strings.TrimSpace(left) != "[]" {
			t.Fatalf("%s still has %s", name, left)
		}
		must(t, ShutDown(t.Context(), filepath.Join(h.Dir, "qemu"), slog.Default()))
		h.Kill()
		eventually(t, func() (bool, any) {
			away, err := c.Client.Host(t.Context(), client.HostID(name))
			return err == nil && away.Lease == client.LeaseNone, away
		})
		l.goesOn()
		outside.echoes()
		must(t, Resume(filepath.Join(h.Dir, "qemu")))
		must(t, h.Start())
		done++
		fmt.Fprintln(patched)
	}
	must(t, shell.Wait())
	if hosts := c.run("", "host list"); done != len(c.Hosts) || strings.Contains(hosts, "maintenance") {
		t.Fatalf("%d hosts were patched:\n%s\n%s", done, &said, hosts)
	}
	t.Log(&said)
	if boots := l.goesOn(); boots != 0 { // The peer's console is new on each host.
		t.Errorf("the guest has booted %d times", boots)
	}
	odd.do("reboot")
	odd.hasItsData()
	idle.do("start")
	idle.hasItsData()
}
