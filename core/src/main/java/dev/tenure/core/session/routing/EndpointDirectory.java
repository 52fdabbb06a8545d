package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Member;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.wire.HostError;
import org.jspecify.annotations.Nullable;

/** Finds the endpoints of one shard's objects. Thread: the caller's shard. */
interface EndpointDirectory {
  /** Receives one of the three results of a lookup. */
  interface Callback {
    void handleLocal(ObjectEndpoint endpoint);

    void handleRedirect(Member member);

    void handleLookupFailure(HostError error);
  }

  @Nullable ObjectEndpoint findResident(ObjectId objectId);

  /** Locates or activates an object. {@code callback} may run inside this call. */
  Cancellable locate(ObjectId objectId, Hints hints, Callback callback);

  void expedite(ObjectId objectId);

  default Cancellable findOrLocate(ObjectId objectId, Hints hints, Callback callback) {
    ObjectEndpoint resident = findResident(objectId);
    if (resident == null) {
      return locate(objectId, hints, callback);
    }
    callback.handleLocal(resident);
    return Cancellable.NONE;
  }

  /** The objects of the caller's own shard. */
  record Local<R extends ObjectEndpoint>(ObjectDirectory<R> directory)
      implements EndpointDirectory {
    @Override
    public @Nullable ObjectEndpoint findResident(ObjectId objectId) {
      return directory.findResident(objectId);
    }

    @Override
    public Cancellable locate(ObjectId objectId, Hints hints, Callback callback) {
      return directory.locate(
          objectId,
          hints,
          location -> {
            switch (location) {
              case ObjectDirectory.Local<R> local -> callback.handleLocal(local.resident());
              case ObjectDirectory.Remote<R> remote -> callback.handleRedirect(remote.member());
              case ObjectDirectory.Failed<R> failed -> callback.handleLookupFailure(failed.error());
            }
          });
    }

    @Override
    public void expedite(ObjectId objectId) {
      directory.expedite(objectId);
    }
  }
}
