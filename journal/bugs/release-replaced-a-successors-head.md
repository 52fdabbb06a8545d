# An unanswered release overwrote a successor's damaged head

- **Found by** a review of the fix for damaged heads, by a model, and shown in the simulation.
- **Symptom.** Reads lacked the successor's confirmed write, instead of failing.
- **Cause.** An owner took any damaged head for its own, although the bucket may have applied its release.
- **Fix.** It first reads the witness. If that shows a successor, it leaves the head, and reports and salvages its last records.
- **What remains.** A successor whose witness was never written is not seen.
- **Cost.** One GET, only after damage.
- **Test.** `ReplacedHeadTest.unansweredReleaseDoesNotReplaceTheDamagedHeadOfASuccessor`.
