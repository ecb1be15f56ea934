import java.io.File;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import kafka.cluster.DelayedOperations;
import kafka.cluster.Partition;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.MetadataCache;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.partition.AlterPartitionListener;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import scala.Option;

/**
 * Drives one leader of Kafka 4.2, broker 0, into each of two bugs. It prints how many records the leader
 * has committed that a replica lacks although the controller counts that replica as in sync.
 *
 * <p>Usage: java -cp 'LIBS/*' LeaderBugs.java EMPTY_FOLDER
 */
public class LeaderBugs {
    static final long BROKER_EPOCH = 7;
    static final int LAG_TIME_MS = 2000;
    final Partition partition;
    final UnifiedLog log;

    public static void main(String[] words) throws Exception {
        System.out.println("a joining replica lacks " + new LeaderBugs(new File(words[0], "joining-0")).forgetJoiningReplica());
        System.out.println("after a missed term a replica lacks " + new LeaderBugs(new File(words[0], "term-0")).missTerm());
        System.exit(0);
    }

    long forgetJoiningReplica() throws Exception {
        // The leader has had this state from the controller's answer to its own previous request.
        hear(1, 5, 0, 1);
        append(10);
        fetch(1, 10);
        // Broker 2 catches up, so the leader asks to add it. The controller agrees, but its answer is slow.
        fetch(2, 10);
        // The metadata record of the previous request arrives.
        hear(1, 5, 0, 1);
        append(10);
        Thread.sleep(LAG_TIME_MS + 100);
        fetch(1, 20);
        return log.highWatermark() - 10;
    }

    long missTerm() throws Exception {
        hear(1, 1, 0, 1, 2);
        append(10);
        fetch(1, 10);
        fetch(2, 10);
        append(10);
        fetch(2, 20);
        // Broker 1 leads in epoch 2, and broker 2 cuts its log back to 10. Then broker 1 is fenced,
        // and broker 0 hears of both changes at once.
        hear(3, 3, 0, 2);
        return log.highWatermark() - 10;
    }

    void hear(int leaderEpoch, int partitionEpoch, int... inSync) {
        var state = new PartitionRegistration.Builder().setReplicas(new int[] {0, 1, 2}).setDirectories(DirectoryId.unassignedArray(3))
            .setIsr(inSync).setLeader(0).setLeaderRecoveryState(LeaderRecoveryState.RECOVERED)
            .setLeaderEpoch(leaderEpoch).setPartitionEpoch(partitionEpoch).build();
        partition.makeLeader(state, false, null, Option.empty(), Option.empty());
    }

    void append(int count) throws Exception {
        for (int n = 0; n < count; n++) {
            log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), partition.getLeaderEpoch());
        }
    }

    void fetch(int broker, long offset) {
        var replica = partition.getReplica(broker).get();
        var position = offset == log.logEndOffset() ? log.logEndOffsetMetadata() : new LogOffsetMetadata(offset);
        partition.updateFollowerFetchState(replica, position, 0, System.currentTimeMillis(), log.logEndOffset(), BROKER_EPOCH);
    }

    LeaderBugs(File folder) throws Exception {
        var scheduler = new KafkaScheduler(1);
        scheduler.startup();
        log = UnifiedLog.create(folder, new LogConfig(Map.of("min.insync.replicas", "2")), 0, 0, scheduler, new BrokerTopicStats(),
            Time.SYSTEM, 60000, new ProducerStateManagerConfig(60000, false), 60000, new LogDirFailureChannel(1), true, Optional.of(Uuid.randomUuid()));
        var name = new TopicPartition("topic", 0);
        var nothingWaits = new DelayedOperations(Option.empty(), name, null, null, null, null) {
            @Override
            public void checkAndCompleteAll() {}

            @Override
            public int numDelayedDelete() {
                return 0;
            }
        };
        var allAreAlive = fake(MetadataCache.class, Map.of(
            "getAliveBrokerEpoch", Optional.of(BROKER_EPOCH), "isBrokerFenced", false, "isBrokerShuttingDown", false));
        partition = new Partition(name, LAG_TIME_MS, 0, () -> BROKER_EPOCH, Time.SYSTEM, fake(AlterPartitionListener.class, Map.of()),
            nothingWaits, allAreAlive, null, fake(kafka.server.AlterPartitionManager.class, Map.of("submit", new CompletableFuture<>())), Option.empty());
        partition.setLog(log, false);
    }

    static <T> T fake(Class<T> type, Map<String, Object> answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (it, method, arguments) -> answers.get(method.getName())));
    }
}
