package dev.tenure.emulator.fault;

import dev.tenure.emulator.s3.Deviations;
import dev.tenure.emulator.s3.S3Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * One document of faults: its top-level fields are a rule, and {@code rules} holds further ones.
 *
 * <p>Thread: safe for any thread. With a seed, the same sequence of requests draws the same faults.
 */
public final class FaultSet {
  /** How one request is handled. A rule's latency adds up; the first rule's fault wins. */
  public record Plan(
      long latencyNanos,
      double nanosPerByte,
      Capacity capacity,
      Deviations deviations,
      @Nullable Fault fault) {}

  private final String json;
  private final Capacity capacity;
  private final List<FaultRule> rules = new ArrayList<>();

  /**
   * Parses {@code json}.
   *
   * @throws IllegalArgumentException naming the field that is unknown or invalid
   */
  public FaultSet(String json) {
    this.json = json;
    FaultFields fields;
    try {
      fields = new FaultFields(JsonMapper.shared().readTree(json));
    } catch (JacksonException e) {
      throw new IllegalArgumentException("malformed JSON: " + e.getOriginalMessage(), e);
    }
    var random = new Random(fields.readLong("seed", ThreadLocalRandom.current().nextLong()));
    capacity = Capacity.parse(fields.readObject("capacity"));
    List<FaultFields> furtherRules = fields.readObjects("rules");
    rules.add(new FaultRule(fields, random));
    furtherRules.forEach(ruleFields -> rules.add(new FaultRule(ruleFields, random)));
  }

  public Plan drawPlan(S3Request request) {
    long latencyNanos = 0;
    double nanosPerByte = 0;
    Deviations deviations = Deviations.NONE;
    Fault fault = null;
    for (FaultRule rule : rules) {
      if (rule.matches(request)) {
        latencyNanos += rule.drawLatencyNanos(request);
        nanosPerByte = Math.max(nanosPerByte, rule.getNanosPerByte());
        deviations = deviations.combine(rule.drawDeviations(request));
        fault = fault == null ? rule.drawFault(request) : fault;
      }
    }
    return new Plan(latencyNanos, nanosPerByte, capacity, deviations, fault);
  }

  public boolean hasDeviations() {
    return rules.stream().anyMatch(FaultRule::hasDeviations);
  }

  public String getJson() {
    return json;
  }
}
