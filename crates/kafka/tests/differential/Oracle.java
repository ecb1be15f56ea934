import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Says what Java reads of a batch. The arguments are the brokers and a topic.
 *
 * Each question is a batch with its length before it, and then a byte that says whether partition 0
 * of the topic holds it. The answer is two lines: what the consumer's decoder makes of the bytes, and
 * what a real consumer returns from the broker. A record is written as offset:key:value, and a
 * failure as "fault". A size that only a larger heap could settle is "too-large".
 */
public class Oracle {
    static final int MOST_KEPT_BYTES = 16 << 20;

    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of(
            "bootstrap.servers", arguments[0],
            "isolation.level", "read_committed",
            "auto.offset.reset", "none",
            // So that each poll returns exactly one batch.
            "max.partition.fetch.bytes", 1,
            "max.poll.records", Integer.MAX_VALUE,
            "fetch.max.wait.ms", 0);
        var bytes = new ByteBufferDeserializer();
        var partition = new TopicPartition(arguments[1], 0);
        var questions = new DataInputStream(new BufferedInputStream(System.in));
        try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
            consumer.assign(List.of(partition));
            for (int length; (length = questions.readInt()) > 0; ) {
                var batch = ByteBuffer.wrap(questions.readNBytes(length));
                boolean isStored = questions.readBoolean();
                String consumed = isStored ? consume(consumer, partition, batch.getLong(0)) : "";
                System.out.println(decode(batch) + "\n" + consumed);
            }
        }
    }

    static String decode(ByteBuffer bytes) {
        var answer = new StringBuilder();
        var batch = MemoryRecords.readableRecords(bytes).batches().iterator().next();
        batch.ensureValid();
        // The test judges the offsets of a batch without gaps, so it must see all of its records.
        boolean isDense = batch.magic() == 2 && batch.countOrNull() == batch.nextOffset() - batch.baseOffset();
        long next = batch.magic() == 2 ? batch.baseOffset() : 0;
        try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (records.hasNext()) {
                var record = records.next();
                if (isDense || record.offset() >= next) {
                    record.ensureValid();
                    answer.append(describe(record.offset(), record.key(), record.value()));
                    next = record.offset() + 1;
                }
            }
        } catch (OutOfMemoryError failure) {
            return "too-large";
        } catch (RuntimeException | Error failure) {
            answer.append("fault");
        }
        return answer.toString();
    }

    static String consume(KafkaConsumer<ByteBuffer, ByteBuffer> consumer, TopicPartition partition, long offset) {
        var answer = new StringBuilder();
        // Dropping the partition also drops whatever was fetched ahead, or failed.
        consumer.unsubscribe();
        consumer.assign(List.of(partition));
        consumer.seek(partition, offset);
        try {
            while (answer.isEmpty() && consumer.position(partition) == offset) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    answer.append(describe(record.offset(), record.key(), record.value()));
                }
            }
        } catch (RuntimeException | Error failure) {
            answer.append("fault");
        }
        return answer.toString();
    }

    static String describe(long offset, ByteBuffer key, ByteBuffer value) {
        boolean isKeyKept = key != null && key.remaining() <= MOST_KEPT_BYTES;
        return offset + ":" + digest(isKeyKept ? key : null) + ":" + digest(value) + " ";
    }

    static String digest(ByteBuffer bytes) {
        if (bytes == null) {
            return "null";
        } else if (bytes.remaining() > MOST_KEPT_BYTES) {
            return "giant" + bytes.remaining();
        }
        var checksum = new CRC32();
        checksum.update(bytes.duplicate());
        return bytes.remaining() + "/" + checksum.getValue();
    }
}
