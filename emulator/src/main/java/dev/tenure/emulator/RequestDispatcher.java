package dev.tenure.emulator;

import dev.tenure.emulator.fault.Fault;
import dev.tenure.emulator.fault.FaultSet;
import dev.tenure.emulator.fault.FaultSet.Plan;
import dev.tenure.emulator.s3.Backend;
import dev.tenure.emulator.s3.S3Request;
import dev.tenure.emulator.s3.S3Response;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves the control endpoints, and passes S3 requests through the active faults to the backend.
 *
 * <p>Thread: each request's own virtual thread.
 */
final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

  private final Backend backend;
  private final RequestStats stats = new RequestStats();
  private final RequestTrace trace = new RequestTrace();
  private volatile FaultSet faults = new FaultSet("{}");

  RequestDispatcher(Backend backend) {
    this.backend = backend;
  }

  void setFaults(String json) {
    var parsed = new FaultSet(json);
    if (parsed.hasDeviations() && !backend.supportsDeviations()) {
      throw new IllegalArgumentException(
          "preconditions, missingKeyStatus, maxListKeys, emptyListPageRate, ignoreRange and"
              + " deleteMarkers need --data-dir: the upstream would reject an altered request's signature");
    }
    faults = parsed;
    LOGGER.info("faults: {}", json.replaceAll("\\s+", " "));
  }

  String getStatsJson() {
    return stats.toJson();
  }

  void dispatch(S3Request request, ClientConnection connection)
      throws IOException, InterruptedException {
    // No valid bucket name starts with an underscore.
    if (request.bucket().startsWith("_")) {
      connection.send(handleControl(request));
      return;
    }
    Instant startTime = Instant.now();
    stats.recordRequest(request);
    Plan plan = faults.drawPlan(request);
    if (!connection.waitForUpload(request.body().length, plan.capacity())) {
      return;
    }
    // The request takes effect in the middle of its latency, after its body has arrived.
    long uploadNanos = (long) (request.body().length * plan.nanosPerByte());
    TimeUnit.NANOSECONDS.sleep(uploadNanos + plan.latencyNanos() / 2);
    Fault fault = plan.fault();
    if (fault == null) {
      S3Response response = backend.execute(request, plan.deviations());
      respond(request, response, plan, connection);
      trace.recordRequest(request, startTime, response.body().length);
      return;
    }
    stats.recordFault(fault.field());
    switch (fault.action()) {
      case Fault.Reject reject -> respond(request, reject.response(), plan, connection);
      case Fault.Hang _ -> {}
      case Fault.Reset _ -> connection.reset();
      case Fault.TruncateBody _ ->
          connection.sendTruncated(backend.execute(request, plan.deviations()));
      case Fault.ExecuteThenReject reject -> {
        backend.execute(request, plan.deviations());
        respond(request, reject.response(), plan, connection);
      }
      case Fault.ExecuteSilently silent -> {
        Thread.sleep(silent.delay());
        backend.execute(request, plan.deviations());
      }
    }
  }

  private void respond(
      S3Request request, S3Response response, Plan plan, ClientConnection connection)
      throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(plan.latencyNanos() / 2);
    stats.recordResponse(request, response.body().length);
    connection.send(response, plan.nanosPerByte(), plan.capacity());
  }

  private S3Response handleControl(S3Request request) {
    switch (request.method() + " /" + request.bucket() + request.key()) {
      case "GET /_stats" -> {
        return createJson(200, stats.toJson());
      }
      case "DELETE /_stats" -> {
        stats.reset();
        return S3Response.createEmpty(204);
      }
      case "PUT /_trace" -> {
        trace.start();
        return S3Response.createEmpty(204);
      }
      case "DELETE /_trace" -> {
        return createJson(200, trace.stop());
      }
      case "GET /_faults" -> {
        return createJson(200, faults.getJson());
      }
      case "PUT /_faults" -> {
        try {
          setFaults(new String(request.body(), StandardCharsets.UTF_8));
          return createJson(200, faults.getJson());
        } catch (IllegalArgumentException e) {
          return createJsonError(400, String.valueOf(e.getMessage()));
        }
      }
      default -> {
        return createJsonError(
            404, "expected GET or PUT /_faults, GET or DELETE /_stats, or PUT or DELETE /_trace");
      }
    }
  }

  private static S3Response createJsonError(int status, String message) {
    return createJson(status, JsonMapper.shared().writeValueAsString(Map.of("error", message)));
  }

  private static S3Response createJson(int status, String json) {
    return S3Response.createText(status, "application/json", json + "\n");
  }
}
