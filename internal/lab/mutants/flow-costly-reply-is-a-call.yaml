about: A reply whose verdict is over its limit is taken for an initiator's packet.
tests:
  - package: internal/host/filter/userspace
    run: TestARefusedVerdictChangesNothing
    says: "want: "
edits:
  - file: internal/core/flow/flow.go
    old: |
      return false, packet.FlowLimit
    new: |
      return false, 0
