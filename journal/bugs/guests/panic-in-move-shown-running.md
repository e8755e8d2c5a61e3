# A guest that panicked in a live move was let run on

Found by a model's review of what the code assumes of QEMU, and shown with real guests.

**How it showed.** A guest panicked just before its handover, and was `running` on the target for good. By reading, a move that failed did the same at the source.

**Cause.** QEMU lets `cont` leave `guest-panicked`, and the target sent that whatever the state. At the source, the last step of a migration replaces the state with `finish-migrate`, and then `postmigrate`.

**Fix.** Both hosts ask [`chooseCourse`](full-store-in-move-corrupted-guest.md). The target ends such a guest as crashed once it has been handed over. The source keeps to any ending that a state or an event has shown it, and looks at each event while it copies the memory.

**What is left.** QEMU sends no events while nobody holds its monitor. If the panic and the last step both fall between two of the agent's connections, which are about a millisecond apart, and the handover then fails too, the source lets the guest go on. This was reasoned, and not seen.

**Test.** `TestAGuestThatPanicsInAMoveHasCrashed` in `qemu`.
