about: A sender that never saw the SYN-ACK can fill a VM's room for good.
tests:
  - package: internal/host/filter/userspace
    run: TestConformance/FloodsEvictNoConnectionAndRefuseNoFlow
    says: drops
edits:
  - file: internal/core/flow/tcp.go
    old: |
      && (p.Ack == r.ack || r.opened != 0)
    new: |

