package dev.tenure.simulation;

import org.junit.jupiter.api.Tag;

/** The same scenarios with 100 seeds, which take minutes. */
@Tag("long")
class LongOverloadScenarioTest extends OverloadScenarioTest {
  @Override
  int getSeedCount() {
    return 100;
  }
}
