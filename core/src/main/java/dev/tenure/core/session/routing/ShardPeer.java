package dev.tenure.core.session.routing;

import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.output.OutputContext;

/**
 * One shard as a {@link ShardLink} sees it. The directory and the output are used on its loop only.
 */
record ShardPeer(Scheduler scheduler, EndpointDirectory directory, OutputContext output) {}
