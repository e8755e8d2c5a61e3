# A dot within a label put a name in a delegated zone

Found before the release, with `dig` and a resolver that logged its queries.

**How it showed.** With `corp.internal` delegated, the name `mirror\.corp.internal` went to the operator's resolver. It has one label before `.internal`, and so lies outside that zone.

**Cause.** Names were compared as text, and an escaped dot counted as the end of a label.

**Fix.** It no longer does.

**Test.** `TestOnlyTheOperatorsNamesGoUpstreamAndNoneNeedsAController`.
