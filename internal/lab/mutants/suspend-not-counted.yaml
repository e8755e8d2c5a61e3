about: Leases run on a clock that stops while the machine is suspended.
tests:
  - package: internal/node/boottime
    run: TestASuspendCounts
    says: moved the clock by
edits:
  - file: internal/node/boottime/boottime.go
    old: |
      unix.CLOCK_BOOTTIME
    new: |
      unix.CLOCK_MONOTONIC
