# The whiteboard admitted tokens with overflowing times or a null audience

**Found** by an independent test of the whiteboard's tokens, by a model. 

**Cause.** The JWT library multiplies seconds by 1,000 without a check. It also uses null in the set of accepted audiences for "none", which a null in `aud` matched.

**Fix.** `TokenVerifier` checks the raw claims. It also refuses a subject that is no valid principal name.

**Cost.** The payload is parsed twice.

**Test.** `TokenVerifierTest.refusesValuesThatTheLibraryMisreads`.
