package org.apache.kafka.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.message.AlterPartitionRequestData;
import org.apache.kafka.common.message.AlterPartitionRequestData.BrokerState;
import org.apache.kafka.common.message.AlterPartitionRequestData.PartitionData;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.server.common.TopicIdPartition;
import org.slf4j.LoggerFactory;

/**
 * Runs in a controller, and elects a leader once every replica that was eligible has stopped and returned.
 *
 * <p>Kafka would elect the last leader, even with an empty, old or damaged disk, and the others would cut their logs
 * to match. Here the replicas report their logs first, and the best is elected, as KIP-966 proposes.
 *
 * <p>A report is an AlterPartition request, which an unmended controller refuses. In place of brokers and their epochs
 * it lists (NO_EPOCH, the log's start), then (leader epoch, its first offset) for the latest epochs, then (NO_EPOCH, the log's end).
 */
public final class BestLogElection {
    public static final int NO_EPOCH = -1;
    /** In place of a report's partition epoch, this says that the log was empty when it was last in sync. */
    public static final int NEVER_WRITTEN = 1;
    /** How long to wait for a replica that was out of sync. It matters only if all the others have bad disks. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(20);
    private static final Comparator<Log> BY_TIP = Comparator.comparingInt(Log::lastEpoch).thenComparingLong(Log::end);
    /** Only the controller's one thread uses this. */
    private static final Map<TopicIdPartition, Round> ROUNDS = new HashMap<>();

    private record Log(int broker, long brokerEpoch, long heardNs, List<BrokerState> pairs, boolean isNeverWritten) {
        long start() {
            return pairs.get(0).brokerEpoch();
        }

        long end() {
            return pairs.get(pairs.size() - 1).brokerEpoch();
        }

        int lastEpoch() {
            return pairs.get(pairs.size() - 2).brokerId();
        }

        /** Whether this log has every record of the other. */
        boolean contains(Log other) {
            if (other.lastEpoch() == NO_EPOCH) return end() >= other.end();
            for (int index = 1; index < pairs.size() - 1; index++) {
                if (pairs.get(index).brokerId() == other.lastEpoch()) return pairs.get(index + 1).brokerEpoch() >= other.end();
            }
            return start() >= other.end();
        }

        @Override
        public String toString() {
            return "broker " + broker + " ends at offset " + end() + " in epoch " + lastEpoch();
        }
    }

    /** The reports for one spell without a leader, by broker. */
    private record Round(int leaderEpoch, Map<Integer, Log> logs) {}

    public static boolean isReport(Object partitionData) {
        List<BrokerState> pairs = ((PartitionData) partitionData).newIsrWithEpochs();
        return pairs.size() >= 2 && pairs.get(0).brokerId() == NO_EPOCH;
    }

    /** Takes note of a request's reports, and adds the elections that they allow to its result. */
    static <T> ControllerResult<T> addElections(ControllerResult<T> result, AlterPartitionRequestData request,
            ReplicationControlManager partitions, ClusterControlManager brokers, FeatureControlManager features) {
        List<ApiMessageAndVersion> records = new ArrayList<>(result.records());
        for (var topic : request.topics()) {
            for (PartitionData report : topic.partitions()) {
                if (!isReport(report)) continue;
                var name = new TopicIdPartition(topic.topicId(), report.partitionIndex());
                PartitionRegistration partition = partitions.getPartition(name.topicId(), name.partitionId());
                if (partition == null || partition.hasLeader() || partition.leaderEpoch != report.leaderEpoch()) continue;
                // Kafka waits for a replica that is still eligible, and is right to.
                if (partition.isr.length > 0 || partition.elr.length > 0) continue;
                List<Log> logs = note(name, partition, request, report, brokers);
                // A broker with a new disk must first have said where it keeps the log, or Kafka deposes it and elects nobody.
                Predicate<Log> canLead = it -> brokers.isActive(it.broker) && brokers.hasOnlineDir(it.broker, partition.directory(it.broker));
                best(partition, logs).filter(canLead).ifPresent(best -> {
                    LoggerFactory.getLogger(BestLogElection.class).warn("Electing broker {} for {}, of which {}", best.broker, name, logs);
                    ROUNDS.remove(name);
                    // The others stay on record, in case the new leader fails before they are back in sync.
                    var change = new PartitionChangeRecord().setTopicId(name.topicId()).setPartitionId(name.partitionId())
                        .setLeader(best.broker).setIsr(List.of(best.broker))
                        .setLastKnownElr(Replicas.toList(Replicas.copyWithout(partition.lastKnownElr, best.broker)));
                    records.add(new ApiMessageAndVersion(change, features.metadataVersionOrThrow().partitionChangeRecordVersion()));
                });
            }
        }
        return records.size() == result.records().size() ? result : ControllerResult.of(records, result.response());
    }

    /** Returns the reports of the brokers that have not restarted since, in the order of the replicas. */
    private static List<Log> note(TopicIdPartition name, PartitionRegistration partition, AlterPartitionRequestData request,
            PartitionData report, ClusterControlManager brokers) {
        Map<Integer, Log> logs = ROUNDS.compute(name, (unused, round) ->
            round != null && round.leaderEpoch == partition.leaderEpoch ? round : new Round(partition.leaderEpoch, new HashMap<>())).logs;
        logs.values().removeIf(it -> {
            var registration = brokers.brokerRegistrations().get(it.broker);
            return registration == null || registration.epoch() != it.brokerEpoch;
        });
        long heardNs = logs.containsKey(request.brokerId()) ? logs.get(request.brokerId()).heardNs : System.nanoTime();
        logs.put(request.brokerId(), new Log(request.brokerId(), request.brokerEpoch(), heardNs, report.newIsrWithEpochs(),
            report.partitionEpoch() == NEVER_WRITTEN));
        return Replicas.toList(partition.replicas).stream().filter(logs::containsKey).map(logs::get).toList();
    }

    /** The log to go on from, unless a report is missing that could be better. */
    private static Optional<Log> best(PartitionRegistration partition, List<Log> logs) {
        List<Integer> replicas = Replicas.toList(partition.replicas);
        // Each of these had every acknowledged record when it stopped.
        List<Integer> listed = replicas.stream().filter(it -> Replicas.contains(partition.lastKnownElr, it)).toList();
        List<Integer> complete = listed.isEmpty() ? replicas : listed;
        if (!logs.stream().map(Log::broker).toList().containsAll(complete)) return Optional.empty();
        if (logs.size() < partition.replicas.length) {
            boolean isEarly = logs.stream().anyMatch(it -> System.nanoTime() - it.heardNs < PATIENCE_NS);
            boolean isNeverWritten = logs.stream().allMatch(it -> it.isNeverWritten || !complete.contains(it.broker));
            if (isEarly || !isNeverWritten && logs.stream().allMatch(it -> it.end() == 0)) return Optional.empty();
        }
        // Only acknowledged records are ever deleted, so a log that ends before another starts has lost some.
        long trimmed = logs.stream().mapToLong(Log::start).max().orElseThrow();
        // No checksum covers a leader epoch. A log that ends in one that has not begun is damaged, and counts only for its length.
        Predicate<Log> isSound = it -> it.lastEpoch() < partition.leaderEpoch;
        long soundEnd = logs.stream().filter(isSound).filter(it -> complete.contains(it.broker)).mapToLong(Log::end).max().orElse(-1);
        List<Log> fit = logs.stream().filter(it -> it.end() >= trimmed && (isSound.test(it) || it.end() > soundEnd)).toList();
        // A replica that was out of sync may have a later epoch and yet lack acknowledged records.
        Optional<Log> known = fit.stream().filter(it -> complete.contains(it.broker)).max(BY_TIP);
        return fit.stream().filter(it -> known.isEmpty() || it.contains(known.get())).max(BY_TIP);
    }
}
