import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends one Tallyway transfer through Kafka, and prints its result. Needs `kafka-clients`.
 *
 * <pre>java -cp 'JARS/*' Transfer.java BROKERS ID FROM TO AMOUNT</pre>
 */
public class Transfer {
    private static final String RESULTS = "transfers.results";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        String id = arguments[1], payer = arguments[2], payee = arguments[3], amount = arguments[4];
        String event = """
            {"id":"%s","time":%s,"from":%s,"to":%s,"amount":%s,"currency":"USD"}"""
            .formatted(id, System.currentTimeMillis(), payer, payee, amount);

        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
             var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            // A result goes to the partition with its event's number. Note where they all end before sending.
            var ends = consumer.endOffsets(consumer.partitionsFor(RESULTS).stream()
                .map(info -> new TopicPartition(RESULTS, info.partition())).toList());

            // Events with one key share a partition, and so take effect in the order in which they are sent.
            var sent = producer.send(new ProducerRecord<>("transfers", payer, event)).get();

            var results = new TopicPartition(RESULTS, sent.partition());
            consumer.assign(List.of(results));
            consumer.seek(results, ends.get(results));
            for (var deadline = Instant.now().plus(PATIENCE); Instant.now().isBefore(deadline); ) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    if (id.equals(record.key())) {
                        System.out.println(record.value());
                        return;
                    }
                }
            }
        }
        System.err.println("No result yet. Sending the same id again is safe: it takes effect at most once.");
        System.exit(1);
    }
}
