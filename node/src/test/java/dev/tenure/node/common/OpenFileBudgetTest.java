package dev.tenure.node.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenFileBudgetTest {
  /** Measured with 8 shards. */
  private static final int CONNECTIONS_PER_PEER = 68;

  private static final int SYSTEMD_HARD_LIMIT = 524_288;

  @Test
  void reservesDescriptorsFor300Peers() {
    var budget = new OpenFileBudget(SYSTEMD_HARD_LIMIT);

    assertThat(budget.openFileLimit() - budget.getClientSocketLimit() - budget.getHandshakeLimit())
        .as("the descriptors for peers")
        .isGreaterThan(300L * CONNECTIONS_PER_PEER);
  }
}
