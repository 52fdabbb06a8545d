package dev.tenure.cli.model;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A write as {@code tenure salvage} lists it. */
record SalvageItem(Write write, String status, String position) {
  static List<SalvageItem> parseListing(CommandProcess.Result result, ReferenceModel model) {
    var items = new ArrayList<SalvageItem>();
    for (JsonNode item : result.parseOutput()) {
      // A restore puts markers back, whereas a handler appends its own.
      for (JsonNode operation : item.at("/write/operations")) {
        if (operation.get("kind").asString().equals("append")) {
          Write write =
              model.parseState(Cut.findPayloads(operation).getFirst()).writes().getFirst();
          items.add(
              new SalvageItem(
                  write, item.get("status").asString(), item.at("/write/position").asString()));
        }
      }
    }
    return items;
  }

  boolean isKept() {
    return status.equals("KEPT");
  }
}
