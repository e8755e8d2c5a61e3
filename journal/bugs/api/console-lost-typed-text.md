# The console lost what was typed in a form

Found by a model tester of the console of 0.4.0.

**How it showed.** One rule was edited in two tabs. The second save was refused, and "Load the latest" replaced the form by an error. A session that ended took the open form with it too.

**Cause.** The button removed the form first, and then read the rule, which was gone. Any failed read did the same.

**Fix.** The form loads its successor while it is still shown, and stays, with the reason, if that fails. A form that a refused token interrupts is held in the page's memory, and comes back after a sign-in for the same tenant. Nothing of it is stored, and signing out keeps nothing.

**Cost.** None.

**Test.** `TestTypedTextOutlastsRefusalsAndFailedLoads`, in Chromium.
