# A deletion dropped its request's large response

- **Found by** an independent test.
- **Symptom.** A request that returned a file of over 1 MiB and called `deleteObject` erased the file, and failed.
- **Cause.** A large response has a commit of its own, after the transaction's, and none follows a deletion.
- **Fix.** With a deletion, responses of any size are in the same commit, and those that wait are sent first.
- **Cost.** If the node refuses such a response, it refuses the deletion and replaces the instance.
- **Test.** `instance.test.ts`.
