# An import shared its former owner's mark

*Superseded by [Rule sets](../../decisions/rule-sets.md).*

The rest of [bug 60](../../bug-numbers.md). Found by a model tester of that fix.

**How it showed.** A `palisade_rules` was renamed with an `import` block, and the apply left the group with no rules. A workspace's destroy cleared rules that another had imported and then rewritten.

**Cause.** An import copied the group's mark, and updates kept it, so two resources had one mark.

**Fix.** An import gets a mark of its own, and owns the group under the former one until it has written that. An `import` block plans that write if the group has a mark.

**Test.** `TestImportedRulesOutlastTheirFormerOwner`.

**Cost.** Such an `import` block shows an update in place. If the former resource is destroyed first, the rules are absent until that update.

**Still open.** After `tofu import`, or an import of a group with no mark, nothing is written until the first update. Destroying the former resource before then clears the rules, and the next plan shows them missing.
Planning the write after every import was tried. It breaks the empty plan that an import gave in 0.3.0.
