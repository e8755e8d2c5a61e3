# Floating addresses: details

These points are too fine for [the manual's page](../../docs/tenants/floating-addresses.md).

## The rest

- A released address rests for an hour before another tenant can take it, since callers may still use it. The hour counts from when every host with a lease has dropped it. Its last tenant can take it back meanwhile, and it counts towards that tenant's quota. The operator sets the time with `palisade network set --floating-rest`.
- An address rests just as long when it changes its purpose: from a host's [NAT address](../../docs/operators/nat.md#the-nat-address), for which the rest is at least 190 s, or between a floating pool and a pool for VMs.
- A rest counts on [the cluster's clock](../../docs/operators/time.md), so no step of a machine's clock changes it.

## Calls from inside the cloud

- Every host learns of a new NAT address before it may call a floating pool. That takes a moment, or as long as a dead host holds up a revocation. Meanwhile such calls are dropped as `no_route`, and `explain` says why.
  An address that a host gives up stays closed to all VMs until 15 s after the last lease that could use it, since packets from it may still be on their way.
- Between two hosts, a packet from one floating address to another travels inside a UDP datagram with the same addresses and port 7704. That adds 36 bytes, with a proof that is made from [the tunnel's secret](../../docs/operators/network.md#the-tunnels-secret). A host drops, uncounted, what lacks the proof, so nobody outside can match a rule for a floating address by forging it.
  Your routers and the sender's firewall see only that datagram, and must pass it. The receiver's firewall does not see it.
  No router may fragment it. On a narrow path the first long packet is lost, and the router's ICMP error tells the VM and its host to send smaller ones, so let those errors through.
- A forged NAT address matches only a rule that admits anyone. An answer to a masqueraded VM can be forged by whoever guesses its port, as any answer from the outside can, so your edge should still drop packets from the Internet that have your own addresses as their source.
- A call between two hosts leaves by the uplink, so your routers must carry it, and its answer to the NAT address. A call within a host never leaves it, and does not pass the host's firewall. While a VM moves live to or from a host, what its floating address sends to that host's VMs bypasses the firewall too. So strict `rp_filter` does no harm.

## Routes

The routes outlast a restart of the agent,
and go within two seconds of the lease's end, even if the agent is dead. The devices `palisade-lease` and `palisade-idle` exist for this.

## After a restore

An address that must rest leaves its VM as the host rejoins, and returns to it by itself, unless the tenant has detached it meanwhile. Until then, `floating list` and the API's `returns_to` name that VM. The tenant's trail shows each of these steps.

If the backup is of 0.4.0, a host's floating addresses also rest if it has gained one since. If one of them was attached before 0.3.1, they rest if any VM has left that host.
