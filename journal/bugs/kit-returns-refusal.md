# The test kit returned a refusal instead of throwing

**Found** by an independent test of the test kit, by a model. 

**Cause.** A refusal with a status of its own travels as a response with a problem document, which the kit passed on.

**Fix.** The kit recognizes the document, and throws its code.

**Cost.** A test that expected that response now gets `CallFailedException`.

**Test.** `CallFailureTest.throwsARefusalWithAStatusOfItsOwn`.
