about: Hosts that only the witnesses keep lit get no patience.
tests:
  - package: internal/core/lease
    run: TestManyLateHostsGetThirtySeconds
    says: fenced [
edits:
  - file: internal/core/lease/patience.go
    old: |
      return !listed &&
    new: |
      return (true || !listed) &&
