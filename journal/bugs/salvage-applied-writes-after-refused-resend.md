# Salvage applied writes that were computed from a refused one

- **Found by** an independent test of a cluster under load and faults, by a model.
- **Symptom.** An account with a balance of 1 lost +100, -100 and +5. The -100 was resent and refused. After the disk's return the balance was 6,
  and the statement `+1 +100 +5`.
- **Cause.** The stored refusal changed no key, so the object counted as unchanged. Salvage skipped the -100 as a repeat, and applied the later values.
- **Fix.** If the object is unchanged and a repeated write has key operations, or sets an alarm that no newer write has decided, its repeat did something else. That write and the later ones are kept for the operator.
- **Test.** `KeptSalvageTest.keepsTheWritesFromOneWhoseResendHasChangedNoKey`, and `appliesNoLostRunOfAnAlarmThatWasResent` for the alarm, which a second independent test found.
