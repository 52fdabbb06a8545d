package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;

/** The content of one line of an export. */
sealed interface ExportLine {
  /** Returns what the deleted objects of this name have applied. */
  AppliedWork beforeDeletion();

  record LiveObject(
      ObjectId id,
      StateView state,
      AppliedWork beforeDeletion,
      ExportedEpochs epochs,
      boolean hasDistinctIds)
      implements ExportLine {}

  record DeletedName(ObjectKey key, long lastEpoch, AppliedWork beforeDeletion)
      implements ExportLine {}
}
