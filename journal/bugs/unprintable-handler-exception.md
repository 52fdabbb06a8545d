# Logging a handler's exception halted the node

**Found** by a review of the code, by a model. An exception with 6,000 causes, or whose `getMessage()` threw, made the node exit with 70.

**Cause.** The logger and `Refusal` called the methods of the application's exception outside any `try`, and the logger recursed over its causes.

**Fix.** `ApplicationException` converts it to bounded text first, for handlers and access rules.

**Cost.** A logged stack trace has at most 500 lines of 1,024 characters.

**Test.** `EdgeValuePropertyTest.survivesAHandlerWhoseExceptionCannotBePrinted`.
