package dev.tenure.core.session.routing;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.port.Scheduler;

/**
 * One shard as a {@link ShardLink} sees it. The directory and the account are used on its loop
 * only.
 */
record ShardPeer(Scheduler scheduler, EndpointDirectory directory, MemoryAccount memory) {}
