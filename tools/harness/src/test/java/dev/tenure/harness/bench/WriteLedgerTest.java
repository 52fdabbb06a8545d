package dev.tenure.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteLedgerTest {
  private final WriteLedger ledger = new WriteLedger();
  private final LoadStatistics statistics = new LoadStatistics();

  @BeforeEach
  void confirmWritesOutOfOrder() {
    ledger.addWrite(5, 100, 7000);
    ledger.addWrite(2, 1, 70);
    ledger.addWrite(3, 10, 700);
  }

  @Test
  void acceptsStatesAndChangesAtAnyPosition() {
    ledger.addState(0, 0);
    ledger.addState(3, 11);
    ledger.addState(4, 11);
    ledger.addChanges(2, 5, 7700);
    ledger.checkReceived("board", statistics);

    assertThat(statistics.violationDescriptions).isEmpty();
    assertThat(statistics.getCount(Counter.STATES_CHECKED)).isEqualTo(3);
  }

  @Test
  void reportsAStaleStateAndAMissingChange() {
    ledger.addState(5, 11);
    ledger.addChanges(2, 5, 7000);
    ledger.checkReceived("board", statistics);

    assertThat(statistics.violationDescriptions)
        .containsExactly(
            "board: the state at sequence 5 differs from the confirmed writes",
            "board: the changes after sequence 2 through 5 differ from the confirmed writes");
  }
}
