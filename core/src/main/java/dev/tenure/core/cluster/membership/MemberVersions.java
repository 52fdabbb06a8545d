package dev.tenure.core.cluster.membership;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Bucket;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.PeerProtocol;
import dev.tenure.wire.SupportedVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a member's release supports, from the body of its key in {@code members/}.
 *
 * @param versions empty if the body is damaged, or is that of a release from before rolling
 *     upgrades
 */
public record MemberVersions(Member member, Optional<SupportedVersions> versions) {

  /** Reads the versions of every incarnation that is not yet drained. */
  public static void readAll(BucketClient bucket, Consumer<List<MemberVersions>> callback) {
    bucket.listAll(MemberKeys.PREFIX, entries -> readBodies(bucket, entries, callback));
  }

  /**
   * Reports the members that cannot run beside this release: those that share no peer protocol with
   * it, and those of release 0.3.0 or earlier, which state protocol 4 too but store no permit.
   */
  public static void findIncompatible(BucketClient bucket, Consumer<List<Member>> callback) {
    bucket.listAll(
        MemberKeys.PREFIX,
        entries ->
            findWithoutSharedProtocol(
                bucket,
                entries,
                foreign ->
                    findWithoutPermit(
                        bucket,
                        entries,
                        outdated ->
                            callback.accept(
                                Stream.concat(foreign.stream(), outdated.stream())
                                    .distinct()
                                    .toList()))));
  }

  private static void findWithoutPermit(
      BucketClient bucket, List<Bucket.Entry> entries, Consumer<List<Member>> callback) {
    List<Member> earlier =
        entries.stream()
            .flatMap(entry -> MemberKeys.parseKey(entry.key()).stream())
            .filter(member -> !member.peer().speaksProtocol(PeerProtocol.V5))
            .toList();
    if (earlier.isEmpty()) {
      callback.accept(earlier);
      return;
    }
    bucket.listAll(
        OwnershipPermit.PREFIX,
        permits -> {
          Set<String> keys = permits.stream().map(Bucket.Entry::key).collect(Collectors.toSet());
          callback.accept(
              earlier.stream()
                  .filter(member -> !keys.contains(OwnershipPermit.getKey(member.incarnation())))
                  .toList());
        });
  }

  /** Keys with one ETag have one body, so a fleet of one release takes one read. */
  private static void findWithoutSharedProtocol(
      BucketClient bucket, List<Bucket.Entry> entries, Consumer<List<Member>> callback) {
    findCompatibleEtags(
        bucket,
        entries,
        etags ->
            readBodies(
                bucket,
                entries.stream().filter(entry -> !etags.contains(entry.etag())).toList(),
                read ->
                    callback.accept(
                        read.stream()
                            .filter(each -> !each.isCompatible())
                            .map(MemberVersions::member)
                            .toList())));
  }

  private static void findCompatibleEtags(
      BucketClient bucket, List<Bucket.Entry> entries, Consumer<Set<String>> callback) {
    var samples = new TreeMap<String, Bucket.Entry>();
    entries.stream()
        .filter(entry -> !entry.etag().isEmpty())
        .forEach(entry -> samples.putIfAbsent(entry.etag(), entry));
    var etags = new HashSet<String>();
    Countdown.runAll(
        List.copyOf(samples.values()),
        (sample, onRead) ->
            readBodies(
                bucket,
                List.of(sample),
                read -> {
                  if (read.stream().anyMatch(MemberVersions::isCompatible)) {
                    etags.add(sample.etag());
                  }
                  onRead.run();
                }),
        () -> callback.accept(etags));
  }

  private static void readBodies(
      BucketClient bucket, List<Bucket.Entry> entries, Consumer<List<MemberVersions>> callback) {
    var results = new ArrayList<MemberVersions>();
    Countdown.runAll(
        entries.stream().flatMap(entry -> MemberKeys.parseKey(entry.key()).stream()).toList(),
        (member, onRead) ->
            bucket.get(
                MemberKeys.getKey(member),
                found -> {
                  found.ifPresent(stored -> results.add(decode(member, stored.body())));
                  onRead.run();
                }),
        () -> callback.accept(results));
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
