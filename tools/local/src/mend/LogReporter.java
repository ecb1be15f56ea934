package kafka.server;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import kafka.cluster.Partition;
import org.apache.kafka.common.message.AlterPartitionRequestData.BrokerState;
import org.apache.kafka.controller.BestLogElection;
import org.apache.kafka.metadata.LeaderAndIsr;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.server.common.TopicIdPartition;
import org.slf4j.LoggerFactory;

/** Runs in a broker, and tells the controller what it holds of each partition that has no leader. See {@link BestLogElection}. */
public final class LogReporter {
    /** Reports are repeated, since a controller keeps them only in memory. */
    private static final long PAUSE_MS = 250;
    private static final int MOST_EPOCHS = 100;
    /** An empty file in a log's folder, which tells a log that never had a record from one that has lost them all. */
    private static final String NEVER_WRITTEN = "never-written";

    public static void start(ReplicaManager replicas) {
        Thread thread = new Thread(() -> run(replicas), "log-reporter");
        thread.setDaemon(true);
        thread.start();
    }

    private static void run(ReplicaManager replicas) {
        while (true) {
            for (var name : replicas.allPartitions().keySet()) {
                try {
                    var partition = replicas.onlinePartition(name);
                    if (partition.isDefined()) report(replicas, partition.get());
                } catch (IOException | RuntimeException error) {
                    LoggerFactory.getLogger(LogReporter.class).warn("Could not report the log of {}", name, error);
                }
            }
            try {
                Thread.sleep(PAUSE_MS);
            } catch (InterruptedException stopped) {
                return;
            }
        }
    }

    private static void report(ReplicaManager replicas, Partition partition) throws IOException {
        // The epoch is read first, so that what follows is no older. The controller ignores a report of any other epoch.
        int leaderEpoch = partition.getLeaderEpoch();
        var held = partition.log();
        var leader = partition.leaderReplicaIdOpt();
        if (leader.isEmpty() || held.isEmpty()) return;
        var log = held.get();
        long end = log.logEndOffset();
        File mark = new File(log.dir(), NEVER_WRITTEN);
        if (end > 0 && mark.exists()) mark.delete();
        if (!leader.contains(LeaderAndIsr.NO_LEADER)) {
            if (end == 0 && !mark.exists() && isInSync(replicas, partition)) mark.createNewFile();
            return;
        }
        var epochs = log.leaderEpochCache().epochEntries().stream().filter(it -> it.startOffset() < end).toList();
        List<BrokerState> pairs = new ArrayList<>();
        pairs.add(pair(BestLogElection.NO_EPOCH, log.logStartOffset()));
        for (var epoch : epochs.subList(Math.max(0, epochs.size() - MOST_EPOCHS), epochs.size())) {
            pairs.add(pair(epoch.epoch(), epoch.startOffset()));
        }
        pairs.add(pair(BestLogElection.NO_EPOCH, end));
        var name = new TopicIdPartition(partition.topicId().get(), partition.partitionId());
        var report = new LeaderAndIsr(LeaderAndIsr.NO_LEADER, leaderEpoch, LeaderRecoveryState.RECOVERED, pairs,
            mark.exists() ? BestLogElection.NEVER_WRITTEN : 0);
        replicas.alterPartitionManager().submit(name, report);
    }

    private static boolean isInSync(ReplicaManager replicas, Partition partition) {
        var state = replicas.metadataCache().getLeaderAndIsr(partition.topic(), partition.partitionId());
        return state.isPresent() && state.get().isr().contains(replicas.config().brokerId());
    }

    private static BrokerState pair(int epoch, long offset) {
        return new BrokerState().setBrokerId(epoch).setBrokerEpoch(offset);
    }
}
