package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberVersions;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.node.ObjectNode;

/**
 * The mark in {@code cluster.json} that orders the enabling of a format with the joining of nodes.
 * The proposer stores a proposal, reads {@code members/}, and then enables the format on the
 * proposal's ETag. A node stores its member key, reads {@code cluster.json}, and withdraws a
 * proposal that it does not support. So either the proposer sees the node, or the node sees the
 * proposal.
 */
public final class FormatProposal {
  /** The proposed version that stands for no proposal. */
  public static final int NONE = 0;

  private static final String FIELD = "proposal";

  private FormatProposal() {}

  /**
   * Enables {@code formatVersion} if every member supports it. It reports the obstacles, or none
   * once the format is enabled. Concurrent callers share one proposal.
   */
  public static void enableFormat(
      BucketClient bucket,
      RandomGenerator random,
      int formatVersion,
      Consumer<List<String>> callback) {
    bucket.get(
        ClusterIdentity.KEY,
        found -> {
          byte[] body = found.map(Bucket.Found::body).orElse(new byte[0]);
          if (Json.findFormatVersion(body).orElse(NONE) >= formatVersion) {
            callback.accept(List.of());
            return;
          }
          ClusterIdentity identity;
          try {
            identity = ClusterIdentity.decode(body);
          } catch (MalformedDataException e) {
            callback.accept(List.of(String.valueOf(e.getMessage())));
            return;
          }
          byte[] nextBody =
              readProposedVersion(body) == formatVersion
                  ? Json.encode(identity, formatVersion)
                  : replaceProposal(body, formatVersion, RandomIds.createId(random));
          findObstacles(
              bucket,
              formatVersion,
              obstacles -> {
                if (obstacles.isEmpty()) {
                  new ConditionalWriter(bucket)
                      .write(
                          ClusterIdentity.KEY,
                          found.orElseThrow().etag(),
                          nextBody,
                          _ -> enableFormat(bucket, random, formatVersion, callback));
                } else {
                  callback.accept(obstacles);
                }
              });
        });
  }

  /**
   * Reports a sentence for each member that does not support {@code formatVersion}, unless its
   * lease is revoked. Such an incarnation never serves again.
   */
  public static void findObstacles(
      BucketClient bucket, int formatVersion, Consumer<List<String>> callback) {
    var obstacles = new TreeSet<String>();
    MemberVersions.readAll(
        bucket,
        members ->
            Countdown.runAll(
                members.stream()
                    .filter(entry -> !entry.supportsFormat(formatVersion))
                    .map(MemberVersions::member)
                    .toList(),
                (member, onRead) ->
                    bucket.get(
                        Lease.getKey(member.incarnation()),
                        found -> {
                          if (!isRevoked(member, found)) {
                            obstacles.add(
                                member.peer().name()
                                    + " does not support it, so stop that node, and later start it with this release and without --max-format");
                          }
                          onRead.run();
                        }),
                () -> callback.accept(List.copyOf(obstacles))));
  }

  private static boolean isRevoked(Member member, Optional<Bucket.Found> lease) {
    try {
      return Lease.decode(member.incarnation(), lease).state() != Lease.State.ACTIVE;
    } catch (MalformedDataException _) {
      return false;
    }
  }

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
