package org.apache.kafka.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.slf4j.LoggerFactory;

/**
 * Runs in a controller, and keeps one that has lost its disk from electing another that is behind.
 *
 * <p>An empty log is no measure of a candidate's. So such a voter waits until every other has asked for its vote, as all do
 * while there is no leader, and then votes only for the best of their logs.
 */
public final class EmptyVoter {
    /** Where each candidate's log ended when it last asked. Only the one thread of Raft uses this. */
    private static final Map<Integer, OffsetAndEpoch> ENDS = new HashMap<>();
    private static Set<Integer> lastUnheard = Set.of();

    static boolean mayVoteFor(int candidate, OffsetAndEpoch end, int ownId, OffsetAndEpoch ownEnd, Set<Integer> voters) {
        if (ownEnd.offset() > 0) return true;
        ENDS.put(candidate, end);
        Set<Integer> unheard = new TreeSet<>(voters);
        unheard.removeIf(it -> it == ownId || ENDS.containsKey(it));
        if (!unheard.isEmpty() && !unheard.equals(lastUnheard)) {
            LoggerFactory.getLogger(EmptyVoter.class).warn("This controller's log is empty, so it does not vote until it has heard from"
                + " controllers {}. Start them, on an empty disk if theirs is lost.", unheard);
        }
        lastUnheard = unheard;
        return unheard.isEmpty() && ENDS.values().stream().allMatch(it -> it.compareTo(end) <= 0);
    }
}
