# A Refresh for another principal was reported as forbidden

**Found** by an independent test of the client libraries, by a model. 

**Cause.** Only the libraries produced `principal_changed`, from a Welcome. A Refresh has none.

**Fix.** The gateway closes the socket with that code.

**Cost.** A client without a library sees a new code.

**Test.** `AccessTest.closesASocketAtExpiryUnlessItRefreshes`.
