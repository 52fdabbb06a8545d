# A table of over 12 MiB could not be dropped

- **Found by** an independent test.
- **Symptom.** A migration in a constructor reset its object at every request.
- **Cause.** SQLite zeroes freed pages, and the zeros were logged as changes, beyond the limit of a transaction.
- **Fix.** A page of zeros is logged as the deletion of its key. Earlier workers already read an absent page as zeros.
- **Cost.** SQLite holds the table twice in the worker's memory until the commit.
- **Test.** `database.test.ts`, and the scenario `dropLargeTable`.
