package io.meridel.wire.peer;

import io.meridel.wire.Tag;
import java.util.List;

/**
 * What a server tells its neighbours for their status. No decision depends on it.
 *
 * @param deliveryP99Millis an upper bound of the sender's delivery latency, or 0 if it is idle
 * @param backlogCount the messages that the sender knows and lacks, apart from live traffic
 * @param catchUpSeconds the estimate for those, or 0 if they are not shrinking
 * @param linkedSites the other sites to which the sender has a direct link
 */
@Tag(150)
public record StatusReport(
    long deliveryP99Millis, long backlogCount, long catchUpSeconds, List<String> linkedSites)
    implements PeerFrame {}
