import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Java's Kafka client for `ledgerline bench --client-program`. Its argument is the folder with the settings. */
public class BenchClient {
    record Source(String topic, int partition, Producer<String, String> producer) {}

    /** How many consumers share a group. */
    static final int MEMBERS = 2;

    static final PrintStream OUT =
            new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> fail(error));
        // Libraries may log to the standard output, which is for `bench` alone.
        System.setOut(System.err);
        var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8), 1 << 16);
        String brokers = in.readLine();
        Properties producing = settings(arguments, "producer", brokers);
        var producers = new HashMap<String, Producer<String, String>>();
        var sources = new HashMap<String, Source>();
        var routes = new HashMap<TopicPartition, String>();
        var starts = new HashMap<TopicPartition, Long>();
        var groups = new HashMap<String, String>();
        for (String line; !(line = in.readLine()).isEmpty(); ) {
            String[] words = line.split(" ");
            var results = new TopicPartition(words[2], Integer.parseInt(words[3]));
            var producer = producers.computeIfAbsent(
                    words[5], number -> new KafkaProducer<>(producing, new StringSerializer(), new StringSerializer()));
            sources.put(words[0], new Source(words[1], results.partition(), producer));
            routes.put(results, words[0]);
            starts.put(results, Long.parseLong(words[4]));
            if (words.length > 6) groups.put(results.topic(), words[6]);
        }

        Properties consuming = settings(arguments, "consumer", brokers);
        if (groups.isEmpty()) {
            var consumer = new KafkaConsumer<>(consuming, new StringDeserializer(), new StringDeserializer());
            consumer.assign(starts.keySet());
            starts.forEach(consumer::seek);
            new Thread(() -> consume(consumer, routes)).start();
        }
        groups.forEach((topic, group) -> {
            consuming.put("group.id", group);
            for (int member = 0; member < MEMBERS; member++) join(consuming, topic, routes);
        });
        new Timer().schedule(new TimerTask() {
            public void run() {
                OUT.flush();
            }
        }, 0, 1);

        for (String line; (line = in.readLine()) != null; ) {
            int space = line.indexOf(' ');
            String route = line.substring(0, space);
            Source source = sources.get(route);
            var record = new ProducerRecord<String, String>(
                    source.topic(), source.partition(), null, line.substring(space + 1));
            source.producer().send(record, (place, error) -> {
                if (error != null) fail(error);
                say(route + "\n");
            });
        }
        System.exit(0);
    }

    static void join(Properties settings, String topic, Map<TopicPartition, String> routes) {
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
            // A member leaves the partitions of the run's other parts to their own programs.
            public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
                System.err.println("a member was assigned " + assigned.size() + " partitions of " + topic);
                consumer.pause(assigned.stream().filter(it -> !routes.containsKey(it)).toList());
            }

            public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}
        });
        new Thread(() -> consume(consumer, routes)).start();
    }

    static void consume(KafkaConsumer<String, String> consumer, Map<TopicPartition, String> routes) {
        while (true) {
            ConsumerRecords<String, String> polled;
            try {
                polled = consumer.poll(Duration.ofMillis(20));
            } catch (OffsetOutOfRangeException lostInPowerCut) {
                // The position stays, and Ledgerline writes the results before it again.
                java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
                continue;
            }
            var lines = new StringBuilder();
            for (TopicPartition results : polled.partitions()) {
                String route = routes.get(results);
                polled.records(results).forEach(it -> lines.append(route).append(' ').append(it.value()).append('\n'));
            }
            say(lines.toString());
            OUT.flush();
        }
    }

    static Properties settings(String[] arguments, String role, String brokers) throws IOException {
        var settings = new Properties();
        String folder = List.of(arguments).contains("--native") ? "native" : "";
        try (var file = Files.newBufferedReader(Path.of(arguments[0], folder, "java-" + role + ".properties"))) {
            if (!List.of(arguments).contains("--untuned")) settings.load(file);
        }
        settings.put("bootstrap.servers", brokers);
        return settings;
    }

    static void say(String lines) {
        OUT.writeBytes(lines.getBytes(StandardCharsets.UTF_8));
    }

    static void fail(Throwable error) {
        error.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
