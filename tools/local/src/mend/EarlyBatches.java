package kafka.server;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Runs in a broker, and asks librdkafka to send a batch again if it has overtaken an earlier one.
 *
 * <p>Kafka takes such a batch from a producer that it does not know, and librdkafka then reports the earlier one as delivered.
 * From a known producer Kafka calls it out of order, and librdkafka then repeats other batches under a new epoch.
 * A client that keeps coming back with the same batch has no earlier one, and gets Kafka's own answer.
 */
public final class EarlyBatches {
    private static final int LEAST_REFUSALS = 3;
    private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
    /** A batch that has not come back for this long has been taken by another leader. */
    private static final long STALE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int MOST_GAPS = 100_000;

    private record Flow(TopicPartition partition, long producer, short epoch) {}

    /** The lowest batch of a flow that has been refused. */
    private record Gap(int sequence, int refusals, long firstNanos, long lastNanos) {}

    private static final ThreadLocal<Boolean> IS_LIBRDKAFKA = ThreadLocal.withInitial(() -> false);
    private static final Field LOG_LOCK;
    private static final Method LAST_SEQUENCE;
    private static final Map<Flow, Gap> GAPS = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Flow, Gap> eldest) {
            return size() > MOST_GAPS;
        }
    };

    static {
        try {
            LOG_LOCK = UnifiedLog.class.getDeclaredField("lock");
            LAST_SEQUENCE = ProducerStateEntry.class.getDeclaredMethod("lastSeq");
        } catch (ReflectiveOperationException missing) {
            throw new IllegalStateException(missing);
        }
        LOG_LOCK.setAccessible(true);
        LAST_SEQUENCE.setAccessible(true);
    }

    /** Notes which client's produce request this thread handles. */
    public static void serve(String software) {
        IS_LIBRDKAFKA.set(software.contains("rdkafka") || software.startsWith("confluent-kafka-"));
    }

    public static void check(UnifiedLog log, long producer, short epoch, int sequence) throws ReflectiveOperationException {
        if (producer < 0 || !IS_LIBRDKAFKA.get()) return;
        int next;
        synchronized (LOG_LOCK.get(log)) {
            var known = log.producerStateManager().lastEntry(producer).filter(entry -> entry.producerEpoch() >= epoch);
            if (known.isPresent() && known.get().producerEpoch() > epoch) return;
            next = known.isPresent() ? (int) LAST_SEQUENCE.invoke(known.get()) + 1 : 0;
        }
        boolean isEarly = next == 0 ? sequence != 0 : follows(sequence, next);
        if (mustWait(new Flow(log.topicPartition(), producer, epoch), sequence, isEarly)) {
            throw new NotEnoughReplicasException("An earlier batch of this producer has yet to arrive.");
        }
    }

    private static synchronized boolean mustWait(Flow flow, int sequence, boolean isEarly) {
        Gap gap = GAPS.remove(flow);
        if (!isEarly) return false;
        long now = System.nanoTime();
        if (gap != null && gap.sequence == sequence) {
            if (gap.refusals >= LEAST_REFUSALS && now - gap.firstNanos >= PATIENCE_NANOS) return false;
            gap = new Gap(sequence, gap.refusals + 1, gap.firstNanos, now);
        } else if (gap == null || follows(gap.sequence, sequence) || now - gap.lastNanos >= STALE_NANOS) {
            gap = new Gap(sequence, 1, now, now);
        }
        GAPS.put(flow, gap);
        return true;
    }

    /** Sequence numbers have 31 bits, and wrap. */
    private static boolean follows(int sequence, int other) {
        return (sequence - other) << 1 > 0;
    }
}
