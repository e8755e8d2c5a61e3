package kernel

import (
	"time"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Tracking cannot move an echo that the host does not track, or has masqueraded for another, from the VMs' identifiers.
// So the rules flip one bit, which takes it out of both ranges, and flip it back in what answers.

const (
	flippedBit = 1 << 14
	// flippedLife is how long a reply may take.
	flippedLife = time.Minute
	// These count from the ICMP header.
	echoIDAt, quotedEchoIDAt = 4, 8 + ipLen + 4
)

func flipEchoID(offset uint32) rule {
	return rule{
		afterIP(offset, 2)(reg), &expr.Bitwise{SourceRegister: reg, DestRegister: reg, Len: 2, Mask: portBytes(0xffff), Xor: portBytes(flippedBit)},
		&expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2,
			CsumType: expr.CsumTypeInet, CsumOffset: icmpSumAt - ethLen - ipLen,
		},
	}
}

// flipRules see the echoes that leave, and are no VM's. If two of the host's differ only in that bit, the later gets the replies.
func flipRules() []rule {
	echo := calls[2]
	sourceKind := value(func(r uint32) expr.Any { return &expr.Fib{Register: r, FlagSADDR: true, ResultADDRTYPE: true} })
	rules := []rule{
		steps(sourceKind.isNot(native(unix.RTN_LOCAL)...), accept), // Its replies only pass through.
		steps(addressKind.isNot(native(unix.RTN_UNICAST)...), goBack),
		echo.key.removeFrom(flippedSet),
	}
	for _, ports := range natPorts {
		rules = append(rules, steps(echo.port.within(ports), flipEchoID(echoIDAt), echo.key.keepIn(flippedSet, flippedLife)))
	}
	return rules
}

// unflipRules must come after both tables have steered, and before tracking.
func unflipRules() []rule {
	reply, quoted := answers[2], quotedCalls[2]
	rules := []rule{
		steps(ipProto.isNot(unix.IPPROTO_ICMP), accept), steps(addressKind.isNot(native(unix.RTN_LOCAL)...), accept),
		steps(reply.is, reply.key.in(flippedSet), flipEchoID(echoIDAt)),
	}
	for _, kind := range errorTypes {
		rules = append(rules, steps(isICMP(kind), quoted.is, quoted.key.in(flippedSet), flipEchoID(quotedEchoIDAt)))
	}
	return rules
}
