# The loss alert missed a node's first skipped message

- **Found by** an independent comparison of the alert rules with a node's metrics.
- **Cause.** `salvaged_message_skipped` had no series before its first event, and `increase` sees nothing in a first sample. Four other events of the rules were missing from the same list.
- **Fix.** All start at 0.
- **Test.** `OperationsTest` requires a series for every event that a rule names.
