package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// counter writes each number far into its disk, and then near the disk's start. So at any one instant the far one is the
// near one, or one more. A copy that reads the disk from its start while the guest runs finds it further ahead.
const counter = `
near=98304 far=2621440
get() { dd if=/dev/vda bs=512 skip=$1 count=1 2>/dev/null | head -n 1 | tr -d '\0'; }
put() { echo $n | dd of=/dev/vda bs=512 seek=$1 conv=sync,fsync,notrunc 2>/dev/null; }
n=$(get $near); m=$(get $far)
echo "found near ${n:-0}, far ${m:-0}, in boot $(wc -l </disk/boots)."
while n=$((n + 1)); put $far && put $near; do echo "counted $n."; sleep 0.05; done
`

const counted = `counted (\d+)\.`

// count waits until the guest has made two more rounds of writes.
func (g clusterGuest) count() int { return slices.Max(g.awaitMore(counted, 2)) }

// bootedFrom wants the second boot of a disk, which is of one instant between two counts.
func (g clusterGuest) bootedFrom(least, most int) {
	g.t.Helper()
	g.await("in boot 2.")
	near, far := g.numbers(`near (\d+),`)[0], g.numbers(`far (\d+),`)[0]
	if near < least || near > most || far != near && far != near+1 {
		g.t.Fatalf("%s found %d and %d, and its snapshot was taken between %d and %d", g.name, near, far, least, most)
	}
}

func (c *cluster) snapshot(line string) (s client.Snapshot) {
	c.t.Helper()
	must(c.t, json.Unmarshal([]byte(c.run("", "-t red -o json snapshot "+line)), &s))
	return s
}

// A gate stands between hosts and the S3 server, which listens only on loopback.
type gate struct {
	// Writes wait while it is shut, and are refused while it is full.
	shut, full atomic.Bool
	// writes counts those of snapshots' objects that have come.
	writes atomic.Int64
}

func (c *cluster) useBucket(at vm.Location) (_ *gate, secret string) {
	g := new(gate)
	address, _ := url.Parse(at.Address)
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = address.Scheme, address.Host }}
	host := c.serveHosts(func(w http.ResponseWriter, r *http.Request) {
		stores := r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/marks/")
		if stores {
			g.writes.Add(1)
		}
		for stores && g.shut.Load() && pause.For(r.Context(), 10*time.Millisecond) == nil {
		}
		if r.Method == http.MethodPut && g.full.Load() {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	})
	set := exec.Command(programPath, "snapshot-repository", "set", "http://"+host+address.Path)
	set.Env = []string{"PALISADE_CONFIG=" + local.AccessPath(c.dir), "AWS_ACCESS_KEY_ID=" + at.AccessKey, "AWS_SECRET_ACCESS_KEY=" + string(at.SecretKey)}
	if out, err := set.CombinedOutput(); err != nil || !strings.Contains(string(out), fmt.Sprint(len(c.Hosts), " reach it")) {
		c.t.Fatalf("%v: %s", err, out)
	}
	return g, string(at.SecretKey)
}

// holdsInstant waits until the guest's QEMU does, or does not.
func (g clusterGuest) holdsInstant(on *local.Host, want bool) {
	g.t.Helper()
	qemu := g.guestOn(on)
	eventually(g.t, func() (bool, any) {
		var nodes []node
		err := qemu.execute(g.t.Context(), patience, "query-named-block-nodes", object{"flat": true}, &nodes)
		return err == nil && slices.Contains(nodes, node{instantNode}) == want && slices.Contains(nodes, node{scratchNode}) == want, nodes
	})
}

func TestSnapshotsAreOfOneInstantAndOutliveTheirVM(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	c.run("", "tenant create blue")
	c.run(counter, "-t red vm create db --host host-1 --image tiny --memory 192 --disk 1500 --user-data -")
	db, red := clusterGuest{cluster: c, tenant: "red", name: "db"}, c.Client.Tenant("red")
	c.refuses("-t red snapshot create db", "no place for snapshots")
	bucket, secret := c.useBucket(repositorytest.Seaweed(t))
	wait := func(s client.Snapshot) error { _, err := red.WaitForSnapshot(t.Context(), &s); return err }

	t.Log("a full repository fails the snapshot")
	db.count()
	bucket.full.Store(true)
	c.refuses("-t red snapshot create db first", "cannot be written: its server answers QuotaExceeded")
	bucket.full.Store(false)

	t.Log("the guest writes on while the repository hangs, and while its agent is away")
	bucket.shut.Store(true)
	c.snapshot("create db doomed --no-wait")
	db.holdsInstant(c.Hosts[0], true)
	c.Hosts[0].Kill()
	c.run("", "-t red snapshot delete doomed --no-wait")
	must(t, c.Hosts[0].Start())
	db.holdsInstant(c.Hosts[0], false)
	c.run("", "status --wait 2m")
	least := db.count()
	first := c.snapshot("create db first --no-wait")
	db.holdsInstant(c.Hosts[0], true)
	most := db.count()
	db.count()
	bucket.shut.Store(false)
	must(t, wait(first))

	t.Log("later ones send only what has changed, after a live move and after a power cut")
	c.run("", "-t red vm move db host-2")
	second := c.snapshot("create db second")
	last := db.count()
	db.do("stop --force")
	third := c.snapshot("create db third")
	for _, s := range []client.Snapshot{second, third} {
		if s.StoredBytes < 5<<20 || s.SentBytes == 0 || s.SentBytes > 128<<10 { // The guest changes two chunks that are nearly all zeros, of about 50 kB each.
			t.Errorf("%s has %d bytes, and sent %d", s.Name, s.StoredBytes, s.SentBytes)
		}
	}

	t.Log("a restore gives the instant back, whichever other is deleted")
	c.run("", "-t red snapshot delete second")
	c.run("", "-t red vm restore db first")
	db.do("start")
	db.bootedFrom(least, most)

	t.Log("the last one needs neither its parents, its VM, its host nor its image")
	c.run("", "-t red snapshot delete first")
	db.do("delete")
	c.run("", "image remove tiny")
	c.refuses("-t blue vm create thief --from-snapshot "+string(third.ID), "there is no snapshot")
	c.run(counter, "-t red vm create twin --from-snapshot third --host host-1 --memory 192 --user-data -")
	twin := clusterGuest{cluster: c, tenant: "red", name: "twin"}
	twin.bootedFrom(last, math.MaxInt)
	c.run("", "-t red snapshot delete third")
	c.showsNowhere(secret)
	c.playFolder(twin)
}

func (c *cluster) showsNowhere(secret string) {
	said := c.run("", "audit -o json") + c.run("", "-t red audit -o json") + c.run("", "snapshot-repository show -o json")
	for _, p := range c.Processes() {
		log, err := os.ReadFile(p.LogPath())
		must(c.t, err)
		said += string(log)
	}
	if strings.Contains(said, secret) || !strings.Contains(said, "keep snapshots at") || !strings.Contains(said, "made of snapshot first") {
		c.t.Errorf("the secret key shows, or the trail lacks an entry:\n%s", said)
	}
}

// playFolder is for a cluster that has no snapshots left.
func (c *cluster) playFolder(g clusterGuest) {
	t, dir := c.t, filepath.Join(c.dir, "mount")
	c.refuses("snapshot-repository set "+dir, "no such file or directory")
	must(t, os.Mkdir(dir, 0o700))
	c.run("", "snapshot-repository set "+dir)
	g.do("stop --force")
	kept := c.snapshot("create twin kept")

	t.Log("a snapshot can be had without the cluster")
	if listed := c.run("", "snapshot-repository contents "+dir); !strings.Contains(listed, "red/kept of VM twin") {
		t.Errorf("the repository holds %q", listed)
	}
	c.run("", fmt.Sprintf("snapshot-repository extract %s %s %s/extracted", dir, kept.ID, c.dir))
	c.run("", "-t red disk export twin "+c.dir+"/exported")
	diskfiletest.Shell(t, c.dir, "qemu-img compare extracted exported")
	t.Run("Terraform", c.playTerraform)

	t.Log("a folder that is not mounted is noticed, and gets nothing")
	must(t, errors.Join(os.Rename(dir, dir+".real"), os.Mkdir(dir, 0o700)))
	c.refuses("-t red snapshot create twin lost", "not mounted")
	eventually(t, func() (bool, any) {
		out, _ := c.try("", "status")
		return strings.Contains(out, "no snapshot can be taken or restored on host-1"), out
	})
	must(t, errors.Join(os.Remove(dir), os.Rename(dir+".real", dir)))

	t.Log("a restore that finds damage leaves the old disk")
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 1<<19 {
			return os.Truncate(path, 1<<19)
		}
		return err
	}))
	disks := func() string {
		return strings.Join(regexp.MustCompile(`d-\w{16}`).FindAllString(c.run("", "-t red disk list"), -1), " ")
	}
	before := disks()
	c.refuses("-t red vm restore twin kept", "keeps the disk that it had: the snapshot is damaged")
	if after := disks(); after != before || before == "" {
		t.Errorf("the disks were %s, and are %s", before, after)
	}
	eventually(t, func() (bool, any) {
		out, _ := c.try("", "status")
		return strings.Contains(out, "has lost data, or cannot read it, such as that of snapshot kept"), out
	})
	c.run("", "snapshot-repository set "+dir)
	c.run("", "status --wait 2m")
	c.run("", "-t red snapshot delete lost")
	if fresh := c.snapshot("create twin fresh"); fresh.SentBytes != fresh.StoredBytes {
		t.Errorf("the next snapshot shares data with the damaged one: %+v", fresh)
	}

	t.Log("a deleted tenant leaves nothing")
	c.run("", "tenant delete red --with-vms")
	eventually(t, func() (bool, any) {
		left, _ := filepath.Glob(filepath.Join(dir, "t-*/*/*/*"))
		return left == nil, left
	})
}

// playTerraform is here, and not among the provider's tests, since their cluster has no disks.
func (c *cluster) playTerraform(t *testing.T) {
	if _, err := exec.LookPath("tofu"); err != nil {
		t.Skip(err)
	}
	const source = "palisade.internal/palisade/palisade"
	dir := t.TempDir()
	diskfiletest.Shell(t, "../../../../terraform", "go build -o "+dir+"/terraform-provider-palisade")
	settings := fmt.Sprintf("provider_installation {\n dev_overrides {\n %q = %q\n }\n}\n", source, dir)
	must(t, os.WriteFile(filepath.Join(dir, "tofurc"), []byte(settings), 0o600))
	apply := func(resources, says string) {
		t.Helper()
		config := fmt.Sprintf("terraform {\n required_providers {\n palisade = { source = %q }\n }\n}\n%s\n", source, resources)
		must(t, os.WriteFile(filepath.Join(dir, "main.tf"), []byte(config), 0o600))
		tofu := exec.Command("tofu", "apply", "-auto-approve", "-no-color")
		tofu.Dir, tofu.Env = dir, []string{"HOME=" + dir, "TF_CLI_CONFIG_FILE=tofurc", "PALISADE_CONFIG=" + local.AccessPath(c.dir), "PALISADE_TENANT=red"}
		if out, err := tofu.CombinedOutput(); !strings.Contains(strings.Join(strings.Fields(string(out)), " "), says) {
			t.Fatalf("tofu does not say %q: %v\n%s", says, err, out)
		}
	}
	both := func(ofVM string) string {
		return fmt.Sprintf(`
			resource "palisade_snapshot" "golden" {
				name = "golden"
				vm   = %s
			}
			resource "palisade_vm" "copy" {
				name          = "copy"
				memory_mib    = 192
				from_snapshot = palisade_snapshot.golden.id
			}`, ofVM)
	}
	apply(both(`"twin"`), "2 added")
	apply(both(`"twin"`), "No changes")
	apply(both(`"copy"`), "remove vm to keep the snapshot")
	apply(strings.Replace(both(`"twin"`), `= "golden"`, `= "not a name"`, 1), "cannot be renamed")
	apply(both("null"), "0 added, 1 changed, 0 destroyed")
	apply("", "2 destroyed")
}
