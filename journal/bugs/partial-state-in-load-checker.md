# The load checker compared a state that was still arriving

- **Found by** a run of the load generator under overload, by a model.
- **Symptom.** It reported that a state differed, although the nodes were right.
- **Cause.** The digest of the first pieces of a state replaced that of the last whole state.
- **Fix.** The digest is replaced with the last piece.
- **Cost.** None.
- **Test.** `AnswerCheckerTest`.
