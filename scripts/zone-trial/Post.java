import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import ledgerline.client.Client;

/** As post.py, through the Java library, which must be on the class path. */
public class Post {
    static final int RATE = 200, WARMUP_SECONDS = 5;

    public static void main(String[] arguments) throws Exception {
        long[] waits = new long[Integer.parseInt(arguments[0]) * RATE];
        var results = new CompletableFuture<?>[waits.length];
        try (Client client = Client.builder(List.of(arguments).subList(1, arguments.length)).build()) {
            long start = System.nanoTime();
            for (int number = 0; number < waits.length; number++) {
                int place = number;
                long due = start + number * 1_000_000_000L / RATE;
                LockSupport.parkNanos(due - System.nanoTime());
                String event = """
                    {"id":"%s","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}""".formatted(UUID.randomUUID());
                results[place] = client.send("transfers", event)
                        .thenRun(() -> waits[place] = (System.nanoTime() - due) / 1_000_000);
            }
            CompletableFuture.allOf(results).join();
        }
        long[] sorted = Arrays.stream(waits).skip(WARMUP_SECONDS * RATE).sorted().toArray();
        System.out.printf(
                "posted client=java p99_ms=%d max_ms=%d%n", sorted[sorted.length * 99 / 100], sorted[sorted.length - 1]);
    }
}
