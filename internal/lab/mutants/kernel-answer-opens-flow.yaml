about: What comes to the host's address may open a flow to a VM.
tests:
  - package: internal/host/filter/kernel
    run: TestAnAnswerToTheHostsAddressOpensNothing
    says: with its egress revoked
edits:
  - file: internal/host/filter/kernel/program/program.go
    old: |
      p.If(all(eq(&p.reply, 0), p.wasMasqueraded()), func() { try(packet.NoFlow) })
    new: |
      _ = p.reply
  - file: internal/host/filter/kernel/program/flow.go
    old: |
      p.ReturnIf(p.wasMasqueraded(), reason)
    new: ""
