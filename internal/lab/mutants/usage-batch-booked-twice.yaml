about: The leader books a host's batch of bytes, though it may be in an earlier sheet.
tests:
  - package: internal/controller/usage
    run: TestABatchThatIsOfferedAgainIsBookedOnce
    says: the bytes
edits:
  - file: internal/controller/usage/collect.go
    old: |-
      if o.asked.Book != h.Book || o.asked.Booked != h.Booked[host] {
    new: |-
      if false {
