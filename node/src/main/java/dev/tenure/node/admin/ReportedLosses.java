package dev.tenure.node.admin;

import java.util.List;

/**
 * The reports under {@code losses/reported/}.
 *
 * @param clientReportCount positions that clients have presented, and that nothing verifies
 * @param damagedObjects the objects with a node's report that are still damaged
 * @param uncheckedCount further objects with a node's report, whose heads were not read
 */
public record ReportedLosses(
    int nodeReportCount,
    int clientReportCount,
    List<DamagedObject> damagedObjects,
    int uncheckedCount) {
  static final ReportedLosses NONE = new ReportedLosses(0, 0, List.of(), 0);

  /** {@code object} is the key of the head if the name is lost. */
  public record DamagedObject(String object, String message) {}
}
