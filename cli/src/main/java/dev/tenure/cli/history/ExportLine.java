package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.node.script.IdScheme;
import org.jspecify.annotations.Nullable;

/** The content of one line of an export. */
sealed interface ExportLine {
  /** Returns what the deleted objects of this name have applied. */
  AppliedWork beforeDeletion();

  record LiveObject(
      ObjectId id,
      StateView state,
      AppliedWork beforeDeletion,
      ExportedEpochs epochs,
      @Nullable IdScheme idScheme)
      implements ExportLine {}

  record DeletedName(ObjectKey key, long lastEpoch, AppliedWork beforeDeletion)
      implements ExportLine {}
}
