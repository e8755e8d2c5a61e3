# An agent's end could fail an import that was uploaded whole

Found by a test of [the unconfirmed facts](../../decisions/confirmed-facts.md) on the real programs, with a drive that hangs at a chosen write. No release had it.

**How it showed.** The agent was killed while it synced the last rename of `disk import`. The command failed with "the host no longer has the uploaded file", and the VM kept its old disk. 0.6.0 finished the import.

**Cause.** The next agent rightly counts that folder as blank, and fills it again. A move or a restore reads its source again, but the upload had become the unconfirmed layer.

**Fix.** An import renames that layer back, and commits it anew. Only an import may: it writes nothing but the same mark, so the file is whole under either name after a power cut. A move or a restore would rewrite a file that the device may still know as the layer.

**Test.** `TestTheNextAgentFinishesAnImportWhoseLayerIsUnconfirmed`. The fix costs nothing.
