package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.storage.history.ExportedEpochs;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;
import java.util.Set;

/**
 * The content of one line of an export.
 *
 * @param beforeDeletion what the deleted objects of this name have applied
 * @param omittedOutboxIds the outbox entries of {@code state} that the line does not have
 */
record ExportedObject(
    ObjectId id,
    StateView state,
    AppliedWork beforeDeletion,
    Set<Long> omittedOutboxIds,
    ExportedEpochs epochs) {}
