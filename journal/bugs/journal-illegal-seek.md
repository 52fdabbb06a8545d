# A journal operation failed with `Illegal seek`

- **Found by** `bin/memory-stress 780 4103` on `86a04c24`, once. An independent test found the likely cause.
- **Symptom.** One node logged `the journal cannot be written ... java.io.IOException: Illegal seek`. No loss was seen.
- **Wrong guess:** that other code had closed the descriptor, and a socket had got its number. Twenty minutes of that stress test with every `close` traced showed no second close.
- **Cause.** The JDK's native code reads `FileDescriptor.fd` with JNI's `GetIntField`. HotSpot's fast version of that accessor has no load barrier, so under ZGC a thread that is
  descheduled in native code can read the object's old address, which usually gives 0. With a delay injected into `pwrite0`, real nodes logged the same line in 3 of 3 runs.
  With a writable `/dev/null` as standard input, as containers have it, a journal write of 2 MB succeeded on descriptor 0. That the original failure had this cause is an inference; without the delay it has not recurred.
- **Fix.** `bin/tenure` passes `-XX:-UseFastJNIAccessors` to every command, and a node refuses ZGC without it. The test clusters had G1, which hides the bug, and now get the launcher's collector.
- **Noticing a misdirected write.** A node reopens a standard input of `/dev/null` read-only, so the likeliest such write fails. Two general checks were rejected without a measurement.
  Reading a block back adds a round trip to the device to each commit. Writing at the file's position and then checking that position costs little, but `write`, unlike `pwrite`, succeeds on a socket, so a wrong descriptor would leak the journal to a client.
- **Test.** `SafeDefaultsTest` checks the option, the refusal and descriptor 0. Showing the JVM's bug takes a native library, and is not part of the tests.
