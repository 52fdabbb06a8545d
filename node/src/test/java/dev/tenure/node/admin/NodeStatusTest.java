package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeStatusTest {
  /** A new field that can contain an object's name belongs in {@code OBJECT_NAME_FIELDS}. */
  @Test
  void showsTheMetricsTokenOnlyTextThatNamesNoObject() {
    assertThat(listTextFields(NodeStatus.class, "").distinct())
        .containsExactlyInAnyOrder(
            "/name",
            "/zone",
            "/version",
            "/applicationVersion",
            "/readiness",
            "/bucket/url",
            "/bucket/readFailure",
            "/bucket/writeFailure",
            "/bucket/deleteFailure",
            "/gateway/refusalReason",
            "/memory/usedBytes",
            "/core/cluster/log/ensemble",
            "/core/cluster/recoveries/ownerName",
            "/core/cluster/recoveries/missingDisks/name",
            "/core/cluster/recoveries/missingDisks/zone",
            "/core/cluster/recoveries/missingDisks/address",
            "/core/cluster/recoveries/missingDisks/fingerprint",
            "/core/cluster/recoveries/damage",
            "/core/cluster/withdrawnPeers/name");
  }

  private static Stream<String> listTextFields(Type type, String path) {
    return switch (type) {
      case ParameterizedType generic ->
          Arrays.stream(generic.getActualTypeArguments())
              .flatMap(argument -> listTextFields(argument, path));
      case Class<?> record when record.isRecord() ->
          Arrays.stream(record.getRecordComponents())
              .filter(field -> !NodeStatus.OBJECT_NAME_FIELDS.contains(field.getName()))
              .filter(field -> !field.getAccessor().isAnnotationPresent(JsonIgnore.class))
              .flatMap(
                  field -> listTextFields(field.getGenericType(), path + "/" + field.getName()));
      default -> type.equals(String.class) ? Stream.of(path) : Stream.empty();
    };
  }
}
