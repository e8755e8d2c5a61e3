package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", cmd.Args, err, &stderr)
	}
	return string(out), err
}

func run(args ...string) error {
	_, err := output(exec.Command(args[0], args[1:]...))
	return err
}

func ipBatch(format string, args ...any) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(format, args...))
	_, err := output(cmd)
	return err
}

// within runs f on a thread that has entered the namespaces, and ends with f.
func within(f func() error, namespaces ...*os.File) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		for _, ns := range namespaces {
			if err := unix.Setns(int(ns.Fd()), 0); err != nil {
				done <- err
				return
			}
		}
		done <- f()
	}()
	return <-done
}

// machine is a controller or a host: a folder, and while it has power, a
// network, a process and a mount namespace.
type machine struct {
	name, zone, address, dir string
	volume                   string   // the folder, if any, that is on a file system of its own
	api                      string   // a controller's
	command, helper          []string // its daemon, and a host's helper
	boot                     atomic.Pointer[boot]
	daemon                   *exec.Cmd
}

type boot struct {
	init     *exec.Cmd
	net, pid *os.File
	helper   *exec.Cmd
}

// initScript gives a machine the file systems that a real boot starts empty, and a new boot id. An init that ignores SIGCHLD reaps its orphans.
const initScript = `
mount -t proc proc /proc
mount -t tmpfs run /run
mount -t bpf bpf /sys/fs/bpf
cat /proc/sys/kernel/random/uuid >/run/boot_id
mount --bind /run/boot_id /proc/sys/kernel/random/boot_id
echo
exec env --ignore-signal=CHLD sleep infinity`

func (m *machine) powerOn() (err error) {
	b := &boot{init: exec.Command("sh", "-ec", initScript)}
	b.init.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
	b.init.Stderr = os.Stderr
	ready, err := b.init.StdoutPipe()
	if err = errors.Join(err, b.init.Start()); err != nil {
		return err
	}
	if _, err := ready.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("%s did not boot: %w", m.name, err)
	}
	pid := b.init.Process.Pid
	if b.net, err = os.Open(fmt.Sprintf("/proc/%d/ns/net", pid)); err != nil {
		return err
	}
	if b.pid, err = os.Open(fmt.Sprintf("/proc/%d/ns/pid", pid)); err != nil {
		return err
	}
	// Routes, not peer addresses: those answer no ARP where namespaces inherit arp_ignore.
	if err := ipBatch("link add %[1]s type veth peer name eth0 netns %[2]d\naddr add %[3]s dev %[1]s\nlink set %[1]s up\nroute add %[4]s dev %[1]s\n", m.name, pid, router, m.address); err != nil {
		return err
	}
	m.boot.Store(b)
	err = within(func() error {
		return ipBatch("link set lo up\naddr add %s dev eth0\nlink set eth0 up\nroute add %[2]s dev eth0\nroute add default via %[2]s\n", m.address, router)
	}, b.net)
	if err == nil && m.helper != nil {
		b.helper, err = m.launch(m.dir+".helper.log", m.helper...)
	}
	return err
}

// powerOff ends the daemon, the VMs and the filter, and closes no connection.
func (m *machine) powerOff() error {
	b := m.boot.Swap(nil)
	err := errors.Join(ipBatch("link del %s\n", m.name), b.init.Process.Kill(), m.kill())
	if b.helper != nil {
		_ = b.helper.Wait() // It died with its init, which waits for this.
	}
	_ = b.init.Wait() // it was killed
	return errors.Join(err, b.net.Close(), b.pid.Close())
}

// launch starts a program on the machine.
func (m *machine) launch(logPath string, args ...string) (*exec.Cmd, error) {
	b := m.boot.Load()
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command("unshare", append([]string{"--mount-proc"}, args...)...) // A controller's disk may be newer than its boot.
	if m.helper != nil {
		// The thread is in the machine's process namespace, but the child still sees the audit's /proc.
		cmd = exec.Command("nsenter", append([]string{fmt.Sprintf("--mount=/proc/%d/ns/mnt", b.init.Process.Pid)}, args...)...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A paused daemon would get SIGHUP when the audit's shell ends.
	return cmd, within(cmd.Start, b.net, b.pid)
}

func (m *machine) run(args ...string) error {
	return within(func() error { return run(args...) }, m.boot.Load().net)
}

func (m *machine) start() (err error) {
	m.daemon, err = m.launch(m.dir+".log", m.command...)
	return err
}

// kill ends the daemon. It is an error if that had ended by itself.
func (m *machine) kill() error {
	if m.daemon == nil {
		return nil
	}
	_ = m.daemon.Process.Kill() // Wait says what became of it
	if err := m.daemon.Wait(); m.daemon.ProcessState.Sys().(syscall.WaitStatus).Signal() != unix.SIGKILL {
		return errors.Join(fmt.Errorf("%s ended by itself; see %s.log", m.name, m.dir), err)
	}
	return nil
}

// stop ends the daemon as its service manager would. It is an error if that fails.
func (m *machine) stop() error {
	defer time.AfterFunc(patience, func() { _ = m.daemon.Process.Kill() }).Stop() // Wait says so.
	if err := errors.Join(m.daemon.Process.Signal(unix.SIGTERM), m.daemon.Wait()); err != nil {
		return fmt.Errorf("stopping %s: %w", m.name, err)
	}
	m.daemon = nil
	return nil
}

// execute runs a program on the machine, with the machine's own mounts and processes.
func (m *machine) execute(args ...string) error {
	cmd, err := m.launch(m.dir+".log", args...)
	if err != nil {
		return err
	}
	return cmd.Wait()
}

func (m *machine) stopGuests() error {
	asked := now()
	err := m.execute(m.command[0], "agent", "stop-guests", "--dir", m.dir)
	if *untimed && now()-asked >= guestPatience { // It fails if a guest takes too long.
		return nil
	}
	return err
}

func (m *machine) pause() error  { return m.daemon.Process.Signal(unix.SIGSTOP) }
func (m *machine) resume() error { return m.daemon.Process.Signal(unix.SIGCONT) }

// mountDisk puts the machine's volume on a file system of its own, so that it can lose power.
// That file system writes nothing back unasked for 30 s, and never commits its journal unasked.
func (m *machine) mountDisk() error {
	return errors.Join(run("mkfs.ext4", "-q", "-d", m.volume, m.disk(), "1G"), m.mount())
}

func (m *machine) disk() string { return m.dir + ".img" }
func (m *machine) mount() error { return run("mount", "-o", "loop,commit=3600", m.disk(), m.volume) }

func (m *machine) unmount() error {
	if m.volume == "" {
		return nil
	}
	return run("umount", "--lazy", m.volume)
}

// dropUnsynced carries on from a copy of the device, which lacks whatever was only in the page cache.
func (m *machine) dropUnsynced() error {
	if m.volume == "" {
		return nil
	}
	next := m.disk() + ".next"
	return errors.Join(run("cp", "--sparse=always", m.disk(), next), m.unmount(), os.Rename(next, m.disk()), m.mount())
}

func (m *machine) data() string { return filepath.Join(m.dir, "data") }
func (m *machine) wipe() error  { return os.RemoveAll(m.data()) }

// snapshot copies the disk of a machine that is frozen meanwhile.
func (m *machine) snapshot() error {
	return errors.Join(os.RemoveAll(m.dir+".old"), m.pause(), run("cp", "-a", m.data(), m.dir+".old"), m.resume())
}

func (m *machine) rollBack() error {
	return errors.Join(m.wipe(), run("cp", "-a", m.dir+".old", m.data()), run("find", m.dir, "-type", "f,d", "-exec", "sync", "{}", "+"))
}

func each(machines []*machine, steps ...func(*machine) error) error {
	for _, step := range steps {
		for _, m := range machines {
			if err := step(m); err != nil {
				return err
			}
		}
	}
	return nil
}
