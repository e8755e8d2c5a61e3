package wire

// GatewayProtocol is offered in the handshake on the hosts' port, by a host that passes on a VM's call to the API.
// The host sends the VM's id, as 8 bytes with the highest first. A controller that takes the call answers with one byte, and all the rest is the VM's own TLS.
const GatewayProtocol = "palisade-gateway/1"
