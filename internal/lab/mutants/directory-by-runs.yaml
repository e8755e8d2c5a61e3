about: The directory has only what differs between the two ends of a run of commands.
tests:
  - package: internal/controller/replica
    run: TestAHostInTheMiddleOfARunHearsOfTheRest
    says: still vouches for a fenced session
edits:
  - file: internal/controller/replica/replica.go
    old: |
      did.entries = r.entries.appendNews(did.entries, ledger)
    new: |
      if c == commands[len(commands)-1] { ledger.Events().Hosts = slices.Clone(did.events.Hosts) }
      if c == commands[len(commands)-1] { did.entries = r.entries.appendNews(did.entries, ledger) }
