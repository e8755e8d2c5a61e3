# A corrected date locked a state, and left a removed address attached

Found by a test of the provider of 0.6.0 on the real programs.

**How it showed.** After a step of 3 s in the time of day, every plan said "This state is another tenant's". If only a floating address's date had moved, an apply that removed it said "No changes", and the VM stayed public.

**Cause.** The provider told tenants apart by `created`, and holdings by `taken`. `Calendar.Date` dates a time anew when a recent setting is replaced. The conditions `if_taken` and `if_quarantine` compared such dates too, and refused for no reason.

**Fix.** Tenants, holdings, quarantines and suspensions show their stored time as an opaque `mark`. The provider and the console use only that, and a command carries only the stored time. The API turns a date in a condition into that time as the request arrives. An older state is accepted if its date is the present one or the mark's own. If an address's date differs from both by whole seconds, the provider refuses, since either guess could do harm.

**Test.** `TestAMarkOutlastsCorrectionsOfTheDate` on the API, `TestACorrectedDateCostsNoStateAndNoAddress`, `TestAStateThatHasDatesIsReadOrRefusedAndNeverForgetsAnAddress`, and the provider's random histories, which move the date at each step.

**Cost.** No stored format changes. Where the date was set back after a setting had stood for a day, two times share a date, and only a mark reaches the earlier one. A state that the new provider has written is refused by that of 0.6.0.
