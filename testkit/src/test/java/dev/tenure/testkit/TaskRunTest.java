package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Task;
import dev.tenure.api.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The run numbers of a task rise across retries and owners, while its attempts restart. */
class TaskRunTest {
  private static final List<Task> RUNS = new ArrayList<>();

  record FailingRunner() implements TaskRunner {
    @Override
    public byte[] run(Task task) throws IOException {
      RUNS.add(task);
      throw new IOException("the service is down");
    }
  }

  @ObjectType(value = "job", tasks = FailingRunner.class)
  record Job(ObjectContext context) implements DurableObject {
    @Override
    public Response onRequest(Request request) {
      if (request.method().equals("POST")) {
        context.startTask("render", new byte[0]);
      }
      return Response.noContent();
    }
  }

  @Test
  void raisesTheRunNumberAcrossRetriesAFailoverAndADeploy() {
    TestHost host = TestHost.start(Job.class);
    TestObject job = host.getObject("job", "a");
    job.sendRequest("POST", "/");
    host.advanceTime(Duration.ofSeconds(5));
    job.forceFailover();
    job.sendRequest("GET", "/");
    host.advanceTime(Duration.ofSeconds(5));
    host.deploy(Job.class);
    job.sendRequest("GET", "/");
    host.advanceTime(Duration.ofSeconds(5));

    assertThat(RUNS).extracting(Task::attempt).containsSubsequence(1, 2, 1, 2, 1, 2);
    assertThat(RUNS).extracting(Task::run).isSorted().doesNotHaveDuplicates();
    assertThat(RUNS.getLast().run()).isLessThan(1L << 53);
  }
}
