package dev.tenure.core.cluster.membership;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.SupportedVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What a member's release supports, from the body of its key in {@code members/}.
 *
 * @param versions empty if the body is damaged, or is that of a release from before rolling
 *     upgrades
 */
public record MemberVersions(Member member, Optional<SupportedVersions> versions) {

  /** Reads the versions of every incarnation that is not yet drained. */
  public static void readAll(BucketClient bucket, Consumer<List<MemberVersions>> callback) {
    var results = new ArrayList<MemberVersions>();
    MemberKeys.listMembers(
        bucket,
        members ->
            Countdown.runAll(
                members,
                (member, onRead) ->
                    bucket.get(
                        MemberKeys.getKey(member),
                        found -> {
                          found.ifPresent(stored -> results.add(decode(member, stored.body())));
                          onRead.run();
                        }),
                () -> callback.accept(results)));
  }

  private static MemberVersions decode(Member member, byte[] body) {
    try {
      return new MemberVersions(
          member, Optional.of(Json.decode(MemberKeys.PREFIX, body, SupportedVersions.class)));
    } catch (MalformedDataException e) {
      return new MemberVersions(member, Optional.empty());
    }
  }

  public boolean isCompatible() {
    return versions.filter(SupportedVersions.LOCAL::sharesPeerProtocol).isPresent();
  }

  public boolean supportsFormat(int formatVersion) {
    return versions.filter(supported -> supported.maxFormat() >= formatVersion).isPresent();
  }
}
