package dev.tenure.core.cluster.startup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Tells a starting node whether other nodes may be serving the objects of its disk's previous
 * process. It only reads, and its answer decides only where clients wait.
 */
public final class TakeoverCheck {
  private TakeoverCheck() {}

  public enum Result {
    /** A log of the disk is still open, so no node serves its objects. */
    LOG_OPEN,

    /** The disk's logs are closed, and no other disk is a member. */
    NO_OTHER_NODE,

    TAKEN_OVER
  }

  public static void detectTakeover(BucketClient bucket, UUID diskId, Consumer<Result> callback) {
    MemberKeys.listMembers(
        bucket,
        members -> {
          List<Member> predecessors =
              members.stream().filter(member -> member.peer().diskId().equals(diskId)).toList();
          Result resultIfClosed =
              predecessors.size() == members.size() ? Result.NO_OTHER_NODE : Result.TAKEN_OVER;
          var openMembers = new ArrayList<Member>();
          Countdown.runAll(
              predecessors,
              (member, onDone) ->
                  bucket.get(
                      Lease.getKey(member.incarnation()),
                      found -> {
                        if (isLogOpen(member, found)) {
                          openMembers.add(member);
                        }
                        onDone.run();
                      }),
              () -> callback.accept(openMembers.isEmpty() ? resultIfClosed : Result.LOG_OPEN));
        });
  }

  private static boolean isLogOpen(Member member, Optional<Bucket.Found> found) {
    try {
      return !Lease.decode(member.incarnation(), found).isClosed();
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
