# A worker that was stopped, or could not start, stalled its objects

- **Found by** an independent test that sent SIGSTOP to a worker, and one that deleted the data directory's content and then ended a worker.
- **Symptom.** The node stayed ready and kept its claims, so the objects answered through no node.
- **Cause.** The only watchdog was a thread of the worker. A restart assumed that the code was still on disk, and was repeated without end.
- **Fix.** `WorkerSupervisor` pings each deployed worker once a second, with a message that the bundles of 0.3.0 answer too, and kills one that neither answers nor uses CPU time for 20 s beyond the handler timeout.
  It counts ticks, so a pause of the node ends no worker. Each start writes missing code again. After 20 failed starts in a row the node hands its objects over and exits with 1.
- **The first version had two bugs,** which an independent test found. It took only the ping's answer for progress, and so killed a worker with a backlog of 50 s again and again.
  It also counted failed pings as failed starts, so one client that repeated a request on which the entry timed out ended the node.
- **Also.** The reader of a new process could see its first answer before `ShardWorker` had stored the process. By reading; the field is now set first.
- **Test.** `WorkerSupervisorTest`, `WorkerReplacementTest`. No test runs the exit on a real node.
