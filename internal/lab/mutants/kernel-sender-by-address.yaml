about: The eBPF program does not check which VM the tunnel names as the sender.
tests:
  - package: internal/host/filter/kernel
    run: TestConformance/StaleHostCannotReachTheNextOwner
    says: wrongly allowed
edits:
  - file: internal/host/filter/kernel/program/arrive.go
    old: |
      xor(vmOf(&p.eth.from), &p.from.vm)))
    new: |
      and(&p.secrets().Send, uint64(1<<id.VMBits-1))))
