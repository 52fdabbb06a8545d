# `tenure release` waited 60 s for an owner of 0.3.0

- **Found by** a reading of the change, and shown by an independent test on real processes.
- **Symptom.** The command ended with `outcome_unknown`, and the owner logged a malformed frame.
- **Cause.** The command's tag is new within peer protocol 4, and a node drops a frame that it cannot decode.
- **Fix.** The echo that precedes each command has one more byte. Without it, `release` and `restore --force` are refused at once, with the node's name.
- **Test.** `EarlierOwnerCommandTest`.
