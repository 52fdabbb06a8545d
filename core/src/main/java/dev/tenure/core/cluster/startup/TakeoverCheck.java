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

  /** Reports false if a log of {@code diskId} is still open, or if no other disk is a member. */
  public static void detectTakeover(BucketClient bucket, UUID diskId, Consumer<Boolean> callback) {
    MemberKeys.listMembers(
        bucket,
        members -> {
          List<Member> predecessors =
              members.stream().filter(member -> member.peer().diskId().equals(diskId)).toList();
          if (predecessors.size() == members.size()) {
            callback.accept(false);
            return;
          }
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
              () -> callback.accept(openMembers.isEmpty()));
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
