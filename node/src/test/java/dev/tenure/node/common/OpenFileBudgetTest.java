package dev.tenure.node.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class OpenFileBudgetTest {
  /** Measured with 8 shards. */
  private static final int CONNECTIONS_PER_PEER = 68;

  @Test
  @ExpectedFailure(message = "the descriptors for peers")
  void reservesDescriptorsFor300Peers() {
    var budget = new OpenFileBudget(1 << 20);

    assertThat(budget.openFileLimit() - budget.getClientSocketLimit() - budget.getHandshakeLimit())
        .as("the descriptors for peers")
        .isGreaterThan(300L * CONNECTIONS_PER_PEER);
  }
}
