# The entry answered overload with 500, and filled the logs

- **Found by** an independent test.
- **Symptom.** A burst of 3,000 joins got 23,000 answers of 500, and the nodes logged 42 MB.
- **Cause.** An entry that did not catch a stub's retryable error was treated like any other that throws, with a stack trace for each request.
- **Fix.** Such an error gives 503 with `Retry-After`. A worker logs at most 100 uncaught errors in 10 s, and then their count.
- **Test.** `entry-errors.test.ts`.
