package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.Json;
import java.util.UUID;
import tools.jackson.databind.node.ObjectNode;

/**
 * The mark in {@code cluster.json} that orders the enabling of a format with the joining of nodes.
 * The command stores a proposal, reads {@code members/}, and then enables the format on the
 * proposal's ETag. A node stores its member key, reads {@code cluster.json}, and withdraws a
 * proposal that it does not support. So either the command sees the node, or the node sees the
 * command.
 */
public final class FormatProposal {
  /** The proposed version that stands for no proposal. */
  public static final int NONE = 0;

  private static final String FIELD = "proposal";

  private FormatProposal() {}

  /** Returns the document with another proposal. {@code writeId} makes its ETag unique (R4). */
  public static byte[] replaceProposal(byte[] clusterBody, int formatVersion, UUID writeId) {
    var document = (ObjectNode) Json.MAPPER.readTree(clusterBody);
    document.putObject(FIELD).put("version", formatVersion).put("writeId", writeId.toString());
    return Json.MAPPER.writeValueAsBytes(document);
  }

  public static int readProposedVersion(byte[] clusterBody) {
    return Json.findInteger(clusterBody, "/" + FIELD + "/version").orElse(NONE);
  }
}
