# A stray quote left rows of a list unblocked

**Found by** a model tester of clients, as a lead.

**How it showed.** A quote that opened in one row's note and closed in a later one made the rows between a description, with no error. So did a Unicode line separator after a comment. A row with `FALSE` under `active` was blocked.

**Cause.** Such a quote is valid CSV, only CR and LF ended a line, and a cell that no rule knew was a description.

**Fix.** A quoted cell may span lines only if no later one could be a row. The same holds for what follows one of Unicode's other line ends. A row that is switched off is refused, as one that says `allow` is.

**What failed.** At first each of those line ends ended a line, and a model tester showed that an address in a comment then became a block. That tester also found rows that were still blocked: `not active`, `true` under `disabled`, `ADDRESS;allow`, and an address only under `reporter ip`. They are refused now. The reader knows a list of English words, so a row that is switched off in others is still blocked.

**Test.** `TestAFileIsReadWholeOrRefused`.
