import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Kafka's own client, with default settings, for native.py: `produce|group ADDRESSES NAME`. */
public class Java {
    static final PrintStream OUT = new PrintStream(new BufferedOutputStream(System.out));
    static final BufferedReader IN = new BufferedReader(new InputStreamReader(System.in));

    static void tell(String what, Object... words) {
        var line = new StringBuilder(what + " " + System.currentTimeMillis());
        for (var word : words) line.append(' ').append(word);
        OUT.println(line);
    }

    static void produce(Map<String, Object> settings) {
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            IN.lines().map(line -> line.split(" ", -1)).forEach(words -> {
                var record = new ProducerRecord<>(words[0], null, Long.valueOf(words[2]), words[1], HexFormat.of().parseHex(words[3]));
                record.headers().add("key", words[1].getBytes());
                producer.send(record, (at, error) -> {
                    if (error == null) tell("acked", at.topic(), at.partition(), at.offset(), words[1]);
                    else tell("failed", words[1], error);
                });
            });
        }
    }

    static void consume(Map<String, Object> settings) {
        var input = CompletableFuture.runAsync(() -> IN.lines().count());
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var topics = List.of("transfers", "payments", "refunds", "transfers.results", "payments.results", "refunds.results");
            consumer.subscribe(topics, new ConsumerRebalanceListener() {
                public void onPartitionsRevoked(Collection<TopicPartition> taken) {}

                public void onPartitionsAssigned(Collection<TopicPartition> given) {
                    given.forEach(at -> tell("assigned", at.topic(), at.partition()));
                }
            });
            while (!input.isDone()) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    var sum = new CRC32();
                    if (record.value() != null) sum.update(record.value());
                    tell("read", record.topic(), record.partition(), record.offset(), sum.getValue());
                }
            }
        }
    }

    public static void main(String[] words) {
        var flusher = Executors.newSingleThreadScheduledExecutor();
        flusher.scheduleWithFixedDelay(OUT::flush, 0, 50, TimeUnit.MILLISECONDS);
        try {
            if (words[0].equals("produce")) produce(Map.of("bootstrap.servers", words[1]));
            else consume(Map.of("bootstrap.servers", words[1], "group.id", words[2], "auto.offset.reset", "earliest"));
        } catch (KafkaException error) {
            tell("failed", error, error.getCause());
        }
        flusher.shutdown();
        OUT.flush();
    }
}
