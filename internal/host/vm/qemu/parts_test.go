package qemu

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestTenantsTextStaysOffTheCommandLine(t *testing.T) {
	plain := vm.Spec{ID: 1, CPUs: 1, MemoryMB: 128}
	wordy := plain
	wordy.Name, wordy.UserData, wordy.SSHKeys = "a,b=c", "-S", []string{"key"}
	wordy.Image = &vm.Image{URL: "x,y", SHA256: "z"}
	if got := arguments(wordy, qcow2Base, model{accel: emulation, machine: newestMachine, cpu: "max"}, nil); !slices.Equal(got, arguments(plain, qcow2Base, model{accel: emulation, machine: newestMachine, cpu: "max"}, nil)) {
		t.Errorf("the arguments depend on the text: %q", got)
	}
}

func TestDHCPServesOnlyTheGuestsOwnAddress(t *testing.T) {
	mac, addr := net.HardwareAddr{2, 0, 0, 0, 0, 1}, net.IPv4(10, 0, 0, 5)
	s := &dhcpServer{mac: mac, addr: 0x0a000005, mtu: 1450}
	wanting := func(ip net.IP) dhcpv4.Modifier { return dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(ip)) }
	for name, c := range map[string]struct {
		kind, want dhcpv4.MessageType
		with       dhcpv4.Modifier
	}{
		"discover":            {dhcpv4.MessageTypeDiscover, dhcpv4.MessageTypeOffer, wanting(net.IPv4(10, 0, 0, 6))},
		"request":             {dhcpv4.MessageTypeRequest, dhcpv4.MessageTypeAck, wanting(addr)},
		"rebind":              {dhcpv4.MessageTypeRequest, dhcpv4.MessageTypeAck, dhcpv4.WithClientIP(addr)},
		"another's address":   {dhcpv4.MessageTypeRequest, dhcpv4.MessageTypeNak, wanting(net.IPv4(10, 0, 0, 6))},
		"another's MAC":       {dhcpv4.MessageTypeDiscover, dhcpv4.MessageTypeNone, dhcpv4.WithHwAddr(net.HardwareAddr{2, 0, 0, 0, 0, 2})},
		"nothing to agree to": {dhcpv4.MessageTypeRelease, dhcpv4.MessageTypeNone, dhcpv4.WithClientIP(addr)},
	} {
		request, err := dhcpv4.New(dhcpv4.WithHwAddr(mac), dhcpv4.WithMessageType(c.kind), c.with)
		must(t, err)
		b := s.answer(packet.Header{Proto: packet.UDP, SrcPort: 68, DstPort: 67}.Append(nil, request.ToBytes()))
		if (b == nil) != (c.want == dhcpv4.MessageTypeNone) {
			t.Errorf("%s: got %d bytes, want %v", name, len(b), c.want)
		}
		if b == nil {
			continue
		}
		p, err := packet.Parse(b)
		must(t, err)
		reply, err := dhcpv4.FromBytes(p.Payload)
		must(t, err)
		if reply.MessageType() != c.want || reply.YourIPAddr.Equal(addr) == (c.want == dhcpv4.MessageTypeNak) {
			t.Errorf("%s: got %s", name, reply.Summary())
		}
	}
}

func TestATalkativeGuestCannotFillTheDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), consoleFile)
	text := append(bytes.Repeat([]byte("noise\n"), 1<<20), "last words"...)
	must(t, os.WriteFile(path, text, 0o600))
	log, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer log.Close()
	must(t, trim(log))
	var st unix.Stat_t
	must(t, unix.Stat(path, &st))
	tail, err := readTail(path, vm.MaxConsole)
	must(t, err)
	if st.Blocks*512 > 2*vm.MaxConsole || !bytes.Equal(tail, text[len(text)-vm.MaxConsole:]) {
		t.Errorf("the log takes %d bytes, and its tail has %d", st.Blocks*512, len(tail))
	}
}
