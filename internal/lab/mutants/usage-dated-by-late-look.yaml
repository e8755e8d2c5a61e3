about: A change is billed from when a stalled controller sees it.
tests:
  - package: internal/controller/usage
    run: TestAStallOfTheControllersChangesNoBill
    says: "is billed for"
edits:
  - file: internal/controller/usage/seconds.go
    old: |
      at < now && !overtaken
    new: |
      at < 0 && !overtaken
