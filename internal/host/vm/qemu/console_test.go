package qemu

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// shellOnConsole is user data that leaves a shell on the serial port.
const shellOnConsole = `PS1='ready> ' setsid sh -c 'exec sh </dev/ttyS0 >/dev/ttyS0 2>&1'`

// screen gathers all that a console shows, and then why it ended.
type screen struct {
	t    *testing.T
	keys io.Writer
	mu   sync.Mutex
	text string // that no await has passed
}

func watch(t *testing.T, console io.ReadWriter) *screen {
	s := &screen{t: t, keys: console}
	go func() {
		_, err := io.Copy(s, console)
		fmt.Fprint(s, "ended: ", err)
	}()
	return s
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.text += string(p)
	return len(p), nil
}

func (s *screen) await(texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		eventually(s.t, func() (bool, any) {
			s.mu.Lock()
			defer s.mu.Unlock()
			_, rest, found := strings.Cut(s.text, text)
			if found {
				s.text = rest
			} else if strings.Contains(s.text, "ended: ") {
				s.t.Fatalf("no %q in %q", text, s.text)
			}
			return found, fmt.Sprintf("no %q in %q", text, s.text)
		})
	}
}

func (s *screen) enter(line string, answers ...string) {
	s.t.Helper()
	_, err := io.WriteString(s.keys, line+"\r")
	must(s.t, err)
	s.await(answers...)
}

// openConsole tries until it has a session, since an agent may be starting.
func (g clusterGuest) openConsole(by *client.Client) *screen {
	var console *client.Console
	eventually(g.t, func() (_ bool, err any) {
		console, err = by.Tenant(client.TenantID(g.tenant)).OpenConsole(g.t.Context(), client.VMID(g.name), client.ConsoleOptions{})
		return err == nil, err
	})
	g.t.Cleanup(func() { console.Close() })
	return watch(g.t, console)
}

func openTerminal(t *testing.T) (keyboard, terminal *os.File) {
	fd, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	must(t, err)
	keyboard = os.NewFile(uintptr(fd), "keyboard")
	must(t, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(fd, unix.TIOCGPTN)
	must(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	must(t, err)
	t.Cleanup(func() { keyboard.Close(); terminal.Close() })
	return keyboard, terminal
}

func (g clusterGuest) worksAtATerminal() {
	keyboard, terminal := openTerminal(g.t)
	mode := func() unix.Termios {
		m, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS)
		must(g.t, err)
		return *m
	}
	cooked := mode()
	cmd := exec.CommandContext(g.t.Context(), programPath, "-t", g.tenant, "vm", "console", g.name)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = []string{"PALISADE_CONFIG=" + local.AccessPath(g.dir)}, terminal, terminal, terminal
	must(g.t, cmd.Start())
	s := watch(g.t, keyboard)
	s.await("Ctrl-] to leave")
	eventually(g.t, func() (bool, any) { return mode() != cooked, "the terminal is not raw" })
	s.enter(`sh -c 'echo as"leep"; exec sleep 1000'`, "asleep")
	s.enter("\x03", "ready> ")
	s.enter("\x1d")
	must(g.t, cmd.Wait())
	if mode() != cooked {
		g.t.Error("the terminal was left raw")
	}
}

func TestAGuestIsTypedAtAndRescued(t *testing.T) {
	c := startCluster(t)
	c.run("", "tenant create red")
	c.run(shellOnConsole, "-t red vm create db --host host-1 --image tiny --memory 192 --user-data -")
	db := clusterGuest{cluster: c, tenant: "red", name: "db"}
	db.await("ready> ")

	t.Log("piped input reaches the guest, and so does Ctrl-C at a terminal")
	c.run("echo $((6 * 7)) >/disk/note; echo wrote $(cat /disk/note)\n", "-t red vm console db --quiet-for 100ms")
	db.await("wrote 42")
	db.worksAtATerminal()

	t.Log("a second viewer, a revocation, an agent's restart and a live move each end a session")
	token, err := c.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Tenant: "red"})
	must(t, err)
	first, s := db.openConsole(c.Client), db.openConsole(c.Client.WithToken(token.Secret))
	first.await("taken the console over")
	s.enter("secret=sesame; echo $((1 + 1))nd", "2nd")
	must(t, c.Client.RevokeToken(t.Context(), token.ID))
	s.await("revoked")
	s = db.openConsole(c.Client)
	c.Hosts[0].Kill()
	s.await("agent may be restarting")
	must(t, c.Hosts[0].Start())
	s = db.openConsole(c.Client)
	s.enter("echo open $secret", "open sesame")
	db.do("move")
	s.await("has been moved")
	s = db.openConsole(c.Client)
	s.enter("echo still $secret", "still sesame")

	t.Log("a guest that has been moved can reset its network card, as it does when it reboots")
	s.enter("rmmod virtio_net && echo re'set'", "reset")

	s = db.goesThroughRescue(s)

	db.do("delete")
	s.await("has been deleted")
	eventually(t, func() (bool, any) {
		trail := c.run("", "-t red audit")
		return strings.Contains(trail, "has been deleted") && strings.Contains(trail, "its token has been revoked") && !strings.Contains(trail, "sesame"), trail
	})
}

// goesThroughRescue rescues a guest from its own image while a session watches, and returns the last session.
func (g clusterGuest) goesThroughRescue(s *screen) *screen {
	t := g.t
	const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8g"
	keyFile := filepath.Join(t.TempDir(), "key.pub")
	must(t, os.WriteFile(keyFile, []byte(key), 0o600))

	t.Log("a rescue system starts without the VM's own disk, and then gets it, even in a quarantine")
	g.do("quarantine")
	g.run(shellOnConsole, "-t red vm rescue db --image tiny --user-data - --ssh-key "+keyFile)
	s.await("guest: shutting down", "guest: disks /dev/vda /dev/vdb.", "-rescue-", key, "boot 1 is up", "ready> ")
	s.enter("mkdir /own; until mount -t vfat /dev/vdc /own; do sleep 0.1; done; echo $(cat /sys/block/vdc/serial) has $(cat /own/note)", "palisade-disk has 42")
	s.enter("echo mended >/own/note; umount /own; echo un'mounted'", "unmounted")

	t.Log("a snapshot is of the own disk, which nothing may replace meanwhile")
	repository, extracted := t.TempDir(), filepath.Join(g.dir, "extracted")
	g.run("", "snapshot-repository set "+repository)
	g.run("", "-t red snapshot create db mended")
	var taken client.Snapshot
	must(t, json.Unmarshal([]byte(g.run("", "-t red snapshot show mended -o json")), &taken))
	g.run("", fmt.Sprint("snapshot-repository extract ", repository, " ", taken.ID, " ", extracted))
	if content, _ := os.ReadFile(extracted); !strings.Contains(string(content), "mended\n\x00") {
		t.Error("the snapshot lacks what the rescue system wrote to the own disk")
	}
	for _, line := range []string{"-t red vm move db", "host drain host-2", "-t red disk reset db"} {
		g.refuses(line, "is in rescue")
	}

	t.Log("a reboot from within does not start the rescue system beside the own disk")
	s.enter("reboot -f", "VM db is off")
	g.awaitState(client.VMStopped)
	g.refuses("-t red vm restore db mended", "is in rescue")

	t.Log("a cold move takes the rescue along")
	g.do("move --cold")
	g.do("start")
	g.await("ready> ")
	s = g.openConsole(g.Client)

	t.Log("its end boots the own disk, for only the second time, and deletes the rescue disk")
	folder := filepath.Join(g.Hosts[0].Dir, "qemu", "guests", string(g.show().ID), "rescue")
	if missing(folder) || !strings.Contains(g.run("", "-t red vm list"), ",rescue") {
		t.Errorf("the VM is not in rescue: %+v", g.show())
	}
	g.do("unrescue")
	s.await("boot 2 is up", "ready> ")
	s.enter("echo it is $(cat /disk/note)", "it is mended")
	if !missing(folder) || g.show().Rescue != nil {
		t.Errorf("the VM is still in rescue: %+v", g.show())
	}
	return s
}

func TestARescueImageThatDoesNotBootLeavesTheOwnDiskUnbooted(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x73, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, h.CutPower(t.Context(), spec.ID))
	// This boot sector prints "#" and the firmware's count of disks, and then hands back to the firmware.
	dud := make([]byte, 1<<20)
	copy(dud, "\xba\xf8\x03\xb0#\xee"+ // mov dx, 0x3f8; mov al, '#'; out dx, al
		"\xa0\x75\x04\x04\x30\xee"+ // mov al, [0x475]; add al, '0'; out dx, al
		"\xcd\x18") // int 0x18
	copy(dud[510:], "\x55\xaa")
	spec.Boot, spec.Rescue = 2, &vm.Rescue{ID: 1, Image: serve(t, dud), AttachAtBoot: true}
	must(t, h.MakeRescue(t.Context(), spec))
	must(t, h.Start(t.Context(), spec))
	if text := h.awaitConsole(spec.ID, "No bootable device"); !strings.Contains(text, "#1") {
		t.Errorf("the boot loader could see the own disk:\n%s", text)
	}
}
