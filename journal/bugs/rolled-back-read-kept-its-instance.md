# A rolled-back read lost its continuation and kept its instance

- **Found by** an independent test of [a fix for continuations](dropped-continuation-kept-its-instance.md) under load, by a model.
- **Symptom.** A GET attached a `whenDone`, set a field that both callbacks clear, and then lacked memory for a value of 8 MB. Neither callback ran, and the field stayed set.
- **Cause.** Every refusal by the host in a read-only transaction kept the instance, although the rollback dropped the continuation.
- **Fix.** Such a refusal discards the instance if the handler has attached a continuation that does not answer its request.
- **Cost.** That also drops the instance's other continuations, including those of writes.
- **Fixed later.** A handler that ends halfway [always discards its instance](../decisions/turn-allowance.md); the continuations that this drops are a row of the [fault model](../../docs/reference/promises.md#the-fault-model).
- **A later attempt** made handlers wait for memory, and [was undone](memory-shortage-discarded-instances.md).
- **Test.** `ReadShortageTest.fieldDoesNotOutliveTheContinuationOfARolledBackRead`. `fieldDoesNotOutliveARolledBackReadWithoutAContinuation` now passes.
