import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Kafka's own clients, with their default settings. Each record that is acknowledged or consumed is
 * printed as "PARTITION OFFSET VALUE".
 *
 * <pre>
 * produce ADDRESS LABEL COUNT CODEC...   one producer for each codec, or for "default"
 * send ADDRESS                           each line "TOPIC KEY HEX" of its input; prints the key for the value
 * consume ADDRESS GROUP [TOPIC,...]      from the beginning, until its input ends; prints "assigned" too
 * </pre>
 */
public class Clients {
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("consume")) {
            consume(arguments[1], arguments[2], arguments.length > 3 ? arguments[3] : "payments.results");
            return;
        }
        if (arguments[0].equals("send")) {
            send(arguments[1]);
            return;
        }
        for (String codec : Arrays.copyOfRange(arguments, 4, arguments.length)) {
            produce(arguments[1], codec, arguments[2] + codec, Integer.parseInt(arguments[3]));
        }
    }

    static void produce(String address, String codec, String label, int count) throws Exception {
        var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", address));
        if (!codec.equals("default")) settings.put("compression.type", codec);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int number = 0; number < count; number++) {
                String value = String.format("%s:%0100d", label, number);
                producer.send(new ProducerRecord<>("payments", "" + number, value), (sent, failure) ->
                    System.out.println(failure != null ? failure : sent.partition() + " " + sent.offset() + " " + value));
                if (number % 50 == 49) Thread.sleep(10);
            }
        }
    }

    static void send(String address) {
        var settings = Map.<String, Object>of("bootstrap.servers", address);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            for (var input = new Scanner(System.in); input.hasNextLine(); ) {
                String[] words = input.nextLine().split(" ", -1);
                byte[] value = words[2].equals("null") ? null : HexFormat.of().parseHex(words[2]);
                producer.send(new ProducerRecord<>(words[0], words[1], value), (sent, failure) ->
                    System.out.println(failure != null ? failure : sent.partition() + " " + sent.offset() + " " + words[1]));
            }
        }
    }

    static void consume(String address, String group, String topics) {
        var input = new Thread(() -> new Scanner(System.in).hasNext());
        input.start();
        var settings = Map.<String, Object>of("bootstrap.servers", address, "group.id", group, "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topics.split(",")), new ConsumerRebalanceListener() {
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    if (!partitions.isEmpty()) System.out.println("assigned");
                }
            });
            while (input.isAlive()) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    System.out.println(record.partition() + " " + record.offset() + " " + record.value());
                }
            }
        }
    }
}
