about: A controller that restarts takes itself to have rebooted, and lifts blocks by its wall clock.
tests:
  - package: internal/controller
    run: TestABlockThatEndsWhileItsControllerIsDownIsLiftedAtItsStart
    says: "blocks are left"
edits:
  - file: internal/controller/time.go
    old: |
      fingerprint.Sum(node)
    new: |
      fingerprint.Sum(time.Now().UnixNano())
