# `rule add` could alter a rule with no note

Found by reading the command.

**How it showed.** Behind a proxy that answered the preview with 500 or 413, `rule add` went on with no note, though it may reset a rule's end. A 429 was suspected, but is tried again until the command gives the general note.

**Cause.** Any refusal of the preview was left for the write to repeat.

**Fix.** Only a verdict on the edits is. Every other failure gives the general note. It costs nothing.

**Test.** `TestAddingARuleSaysThatItsPreviewWasRefused`.
