# A half-closed request was applied and not answered

**Found** by an independent test of the client port, by a model. 

**Cause.** The end of the input closed the whole connection.

**Fix.** An HTTP connection stays open until its complete requests are answered.

**Cost.** A client that disconnects during a request looks the same, and holds its connection until the response.

**Test.** `PendingOutputTest`.
