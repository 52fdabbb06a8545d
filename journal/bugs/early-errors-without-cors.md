# A page could not read an error that was raised while its request was read

**Found** by an independent test of browser clients, by a model. A body of 5 MB gave "Failed to fetch".

**Cause.** Only the replies to complete requests got CORS headers.

**Fix.** An error gets them once the request's headers are read and name an allowed origin.

**Cost.** None.

**Test.** `AccessTest.letsOnlyAnAllowedPageReadTheRefusalOfItsBody`.
