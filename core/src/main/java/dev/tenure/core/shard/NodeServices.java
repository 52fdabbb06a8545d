package dev.tenure.core.shard;

import dev.tenure.core.bucket.RequestLimiter;
import dev.tenure.core.cluster.BucketGuard;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.ClusterServices;
import dev.tenure.core.cluster.EnabledFormat;
import dev.tenure.core.cluster.placement.LoadBalancer;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.model.Peer;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.peer.LocalMessengers;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.session.routing.RoutingConfig;

/** What the shards of a node have in common. */
public record NodeServices(
    ClusterIdentity identity,
    EnabledFormat enabledFormat,
    Peer localPeer,
    ActivationConfig activationConfig,
    ActorConfig actorConfig,
    RoutingConfig routingConfig,
    Application application,
    EventRecorder events,
    MemoryBudget memory,
    BucketGuard bucketGuard,
    RequestLimiter bucketLimiter,
    LocalMessengers messengers,
    LoopBound<ClusterServices> cluster,
    LoadBalancer balancer,
    ShardSet shards) {}
