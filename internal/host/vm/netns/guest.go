package netns

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/responder"
)

const (
	device = "eth0"
	// readyFD takes one byte when the VM is up.
	readyFD = 3
	// controlSocket is abstract, and so belongs to the VM's network namespace.
	controlSocket = "@palisade-guest"
)

type bootOrder struct {
	Name string
	ID   id.VM
	Addr policy.Addr
}

type reply struct {
	Answer vm.Answer
	Error  string
}

// Main is the first process of a VM. It answers probes, and returns when ctx ends, as at the host's
// shutdown, or when the VM's device is gone, as it is when the ports' namespace ends.
func Main(ctx context.Context) error {
	signal.Ignore(unix.SIGCHLD) // so that the kernel collects orphans
	var order bootOrder
	// Anywhere else, the steps below would alter the machine itself.
	if err := json.NewDecoder(os.Stdin).Decode(&order); err != nil || os.Getpid() != 1 {
		return errors.Join(errors.New("only an agent can start a VM's process"), err)
	}
	namespace.ForgetPins()
	lock, err := os.Create(lockFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := errors.Join(
		unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}),
		unix.Sethostname([]byte(order.Name)),
		namespace.LoopbackUp(),
		namespace.Configure(device, order.Addr.IP(), driver.Gateway, driver.GatewayMAC),
		hideProbes(),
	); err != nil {
		return err
	}
	wire, err := namespace.Tap(device, onlyProbes()...)
	if err != nil {
		return err
	}
	control, err := net.Listen("unix", controlSocket)
	if err != nil {
		return err
	}
	mac := order.ID.MAC()
	r := responder.New(order.Addr, func(b []byte) {
		_ = wire.Send(driver.GatewayMAC, mac[:], unix.ETH_P_IP, b) // or it is lost, as any packet may be
	})
	go serve(control, r)
	fmt.Printf("namespace VM up at %s\n", order.Addr)
	if _, err := os.NewFile(readyFD, "ready").Write([]byte{0}); err != nil {
		return err
	}
	go func() {
		for errors.Is(wire.Receive(r.Receive), unix.ENETDOWN) { // A program in the VM may bring it up again.
		}
	}()
	for range time.Tick(500 * time.Millisecond) {
		if ctx.Err() != nil || !wire.Attached() {
			break
		}
	}
	return nil
}

func serve(control net.Listener, r *responder.Responder) {
	for {
		conn, err := control.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			var call vm.Call
			if json.NewDecoder(conn).Decode(&call) != nil {
				return
			}
			answer, err := r.Call(context.Background(), call)
			result := reply{Answer: answer}
			if err != nil {
				result.Error = err.Error()
			}
			_ = json.NewEncoder(conn).Encode(result) // The caller may have given up.
		}()
	}
}

// probeStarts are where a probe's payload starts in its packet: after a UDP or ICMP header, or a TCP one.
var probeStarts = [2]uint32{28, 40}

// hideProbes keeps probes from the VM's own IP stack, which would reset them. The tap sees them first.
func hideProbes() error {
	var conn nftables.Conn
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "probes"})
	chain := conn.AddChain(&nftables.Chain{
		Table: table, Name: "hide", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFilter,
	})
	for _, start := range probeStarts {
		conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: start, Len: uint32(len(packet.ProbeMagic))},
			&expr.Cmp{Register: 1, Data: []byte(packet.ProbeMagic)},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	return conn.Flush()
}

// onlyProbes spares the first process nearly all of the VM's other traffic.
func onlyProbes() []bpf.Instruction {
	magic := uint32(packet.ProbeMagic[0])<<8 | uint32(packet.ProbeMagic[1])
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: namespace.EthernetLen + probeStarts[0], Size: 2},
		bpf.JumpIf{Val: magic, SkipTrue: 2},
		bpf.LoadAbsolute{Off: namespace.EthernetLen + probeStarts[1], Size: 2},
		bpf.JumpIf{Val: magic, SkipFalse: 1},
		bpf.RetConstant{Val: namespace.EthernetLen + packet.MTU},
		bpf.RetConstant{},
	}
}
