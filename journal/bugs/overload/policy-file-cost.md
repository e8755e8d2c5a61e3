# A small policy file took gigabytes, or minutes

[Bug 41](../../bug-numbers.md). Found by a model tester of the clients.

**How it showed.** With a read-only token, a dry run of 0.5 MB took every controller past 2 GiB. Other files held a core for minutes, or got an answer of 271 MiB.

**Cause.** The YAML parser copies a `%TAG` prefix into every node, compares each such directive with all before it, and keeps a record for each comment. None of that was counted. A plan split each rule by each other rule's ports.
Reading the parser showed two more: it goes through recent comments at the end of each nested block, and one huge value became a list of words.

**Fix.** Before parsing, `%TAG` and indentation past 200 columns are refused by line, and comments count as marks, which are limited and charged for. A value may take 16 KiB. A plan splits rules into at most 10,000 more lines, and lists the rest whole.

**Tests.** `TestCostlyFilesAreRefusedByName`, `TestAPlanIsInProportionToItsRules`, and `FuzzCost`, which bounds what a parse allocates.

**Cost.** Those files are refused. A very large plan may overstate what opens or closes.
