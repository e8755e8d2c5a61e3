# A dead controller hid the others' reason for a refusal

Found by a model's test of 0.4.0 as an operator, in the case `dead-endpoint-hides-refusal`.

**How it showed.** With one controller dead, a removal that the others rightly refused ended with only "connection refused".

**Cause.** The client returned its last attempt's error.

**Fix.** It gives each controller's last reason, and then the last failure. A first try kept only one reason, and the case still failed: that was the answer of the controller to be removed, "ask another".

**Cost.** None.

**Test.** `TestADeadEndpointDoesNotHideAnothersReason`.
