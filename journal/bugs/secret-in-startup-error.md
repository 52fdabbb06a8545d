# A malformed secret option was printed

**Found** by an independent test of the operator's commands, by a model. A PEM key in `TENURE_SECRET` appeared in the node's standard error.

**Cause.** The parser's messages quote the input that they reject.

**Fix.** `ArgumentErrors` replaces the message for `--secret` and `--secret-file`. In commands that take secrets it also hides unmatched values, which a misspelled option or missing quotes produce.

**Cost.** Those errors no longer show the value.

**Test.** `InvalidArgumentsTest`.
