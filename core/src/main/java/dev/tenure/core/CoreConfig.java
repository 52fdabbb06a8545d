package dev.tenure.core;

import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.session.routing.RoutingConfig;

/** The settings of every layer of a node. */
public record CoreConfig(
    ClusterConfig cluster, ActivationConfig activation, ActorConfig actor, RoutingConfig routing) {}
