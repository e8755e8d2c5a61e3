about: A host that asks shows life, though it hears no answer.
tests:
  - package: internal/core/lease
    run: TestManyLateHostsThatAsk
    says: deaf is true
edits:
  - file: internal/core/lease/book.go
    old: |
      n.came.Add(-n.Unanswered)
    new: |
      n.came
