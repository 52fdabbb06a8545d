package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class BatchChannelTest {
  @Test
  void reportsAFailedCallAndRunsTheRestOfItsBatch() {
    var deferredTasks = new ArrayDeque<Runnable>();
    var events = new ArrayList<Object>();
    var failure = new IllegalStateException("thrown on purpose");
    var channel = new BatchChannel(deferredTasks::add, Runnable::run, events::add);
    channel.add(events::add, "first");
    channel.add(
        () -> {
          throw failure;
        });
    channel.add(events::add, "last");

    deferredTasks.remove().run();

    assertThat(events).containsExactly("first", failure, "last");
  }
}
