package ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import ledgerline.client.LedgerlineException.NotApplied;
import ledgerline.client.LedgerlineException.OutcomeUnknown;

/**
 * Posts events to Ledgerline in batches, with idempotency keys, retries and hedging. Threads may share it.
 *
 * <p>It queues each stream's events, and sends whatever has gathered whenever a sender is free. Events are text or
 * bytes, and results are JSON text, so that any JSON library will do.
 */
public final class Client implements AutoCloseable {
    private static final int MAX_EVENT_BYTES = 1 << 20;
    /** About what a waiting event costs beside its text. */
    private static final int EVENT_OVERHEAD_BYTES = 128;

    private record Pending(byte[] event, long deadline, CompletableFuture<String> future) {}

    private final Gateways gateways;
    private final Duration timeout;
    private final int batchesInFlight;
    private final long bufferBytes;
    /** It guards the fields below, and is notified whenever they change. */
    private final Object lock = new Object();
    private final Map<String, Queue<Pending>> queues = new HashMap<>();
    private final List<Thread> senders = new ArrayList<>();
    private long usedBytes;
    private boolean isClosed;

    private Client(Builder settings) {
        gateways = new Gateways(settings.urls, settings.token, settings.sslContext, settings.hedgeAfter);
        timeout = settings.timeout;
        batchesInFlight = settings.batchesInFlight;
        bufferBytes = settings.bufferBytes;
    }

    /** Begins a client of the nodes at these HTTP addresses. Give all of them, or at least three. */
    public static Builder builder(List<String> urls) {
        return new Builder(urls);
    }

    /**
     * Queues an event, such as a JSON object, and returns the future of its result.
     *
     * <p>The future fails with {@link NotApplied} or {@link OutcomeUnknown}. Cancelling it does not withdraw the
     * event. Its callbacks run on the thread that sends the stream's batches, so they must not block.
     *
     * @throws NotApplied if the buffer stays full for the timeout, or the client is closed
     * @throws InterruptedException while it waits for room, in which case the event is not sent
     */
    public CompletableFuture<String> send(String stream, String event) throws InterruptedException {
        return enqueue(stream, event.getBytes(UTF_8));
    }

    /** As {@link #send(String, String)}, for an event of any bytes. They are copied. */
    public CompletableFuture<String> send(String stream, byte[] event) throws InterruptedException {
        return enqueue(stream, event.clone());
    }

    private CompletableFuture<String> enqueue(String stream, byte[] event) throws InterruptedException {
        if (event.length > MAX_EVENT_BYTES) {
            throw new IllegalArgumentException("an event has at most 1 MiB");
        }
        long cost = event.length + EVENT_OVERHEAD_BYTES, giveUpAt = deadline();
        var future = new CompletableFuture<String>();
        synchronized (lock) {
            while (!isClosed && usedBytes > 0 && usedBytes + cost > bufferBytes) {
                long left = giveUpAt - System.nanoTime();
                if (left <= 0) {
                    throw new NotApplied("the buffer stayed full for " + timeout + "; the ledger is slow or unreachable");
                }
                NANOSECONDS.timedWait(lock, left);
            }
            if (isClosed) {
                throw new NotApplied("the client is closed");
            }
            queues.computeIfAbsent(stream, this::startSenders).add(new Pending(event, deadline(), future));
            usedBytes += cost;
            lock.notifyAll();
        }
        return future;
    }

    /**
     * Reads rows at one point of the serial order. It takes and returns the JSON of {@code POST /v1/reads}.
     *
     * @throws NotApplied if there is no answer
     */
    public String read(String request) throws InterruptedException {
        return new String(gateways.post("/v1/reads", Map.of(), request.getBytes(UTF_8), deadline()), UTF_8);
    }

    /**
     * Reads a page of an ordered table, at one point of the serial order.
     *
     * @throws NotApplied if there is no answer
     */
    public Page page(Scan scan) throws InterruptedException {
        return new Page(scan, new String(gateways.post(scan.path(), Map.of(), null, deadline()), UTF_8).strip());
    }

    /**
     * The first result of an id, in a stream that runs each id once. It is empty if no event has run under that id.
     *
     * @throws NotApplied if there is no answer
     */
    public Optional<String> outcome(String stream, String id) throws InterruptedException {
        String path = "/v1/streams/" + URLEncoder.encode(stream, UTF_8) + "/outcomes/"
            + URLEncoder.encode(id, UTF_8).replace("+", "%20");
        String answer = new String(gateways.post(path, Map.of(), null, deadline()), UTF_8);
        return Optional.of(answer.strip()).filter(it -> !it.isEmpty());
    }

    /** Takes no more events, and waits until every future is done, or this thread is interrupted. */
    @Override
    public void close() {
        synchronized (lock) {
            isClosed = true;
            lock.notifyAll();
        }
        try {
            for (Thread sender : senders) {
                sender.join();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private long deadline() {
        return System.nanoTime() + timeout.toNanos();
    }

    private Queue<Pending> startSenders(String stream) {
        String path = "/v1/streams/" + URLEncoder.encode(stream, UTF_8);
        var queue = new ArrayDeque<Pending>();
        for (int index = 0; index < batchesInFlight; index++) {
            var sender = new Thread(() -> sendBatches(path, queue), "ledgerline-" + stream);
            sender.setDaemon(true);
            sender.start();
            senders.add(sender);
        }
        return queue;
    }

    private void sendBatches(String path, Queue<Pending> queue) {
        for (List<Pending> taken = take(queue); !taken.isEmpty(); taken = take(queue)) {
            long now = System.nanoTime();
            // Deadlines rise along the queue, so the late events are the first ones.
            List<Pending> batch = taken.stream().dropWhile(it -> it.deadline - now <= 0).toList();
            List<String> results = List.of();
            LedgerlineException failure = null;
            try {
                results = batch.isEmpty() ? results : post(path, batch);
            } catch (LedgerlineException error) {
                failure = error;
            } catch (InterruptedException | RuntimeException error) {
                failure = new OutcomeUnknown(path + " may or may not take effect (" + error + ")");
            }
            synchronized (lock) {
                usedBytes -= taken.stream().mapToLong(it -> it.event.length + EVENT_OVERHEAD_BYTES).sum();
                lock.notifyAll();
            }
            for (Pending late : taken.subList(0, taken.size() - batch.size())) {
                String reason = "the event waited " + timeout + " behind others, and was never sent";
                late.future.completeExceptionally(new NotApplied(reason));
            }
            for (int index = 0; index < batch.size(); index++) {
                if (failure == null) {
                    batch.get(index).future.complete(results.get(index));
                } else {
                    batch.get(index).future.completeExceptionally(failure);
                }
            }
        }
    }

    /** The next batch, which is empty only once the client is closed and nothing is left. */
    private List<Pending> take(Queue<Pending> queue) {
        synchronized (lock) {
            while (queue.isEmpty() && !isClosed) {
                try {
                    lock.wait();
                } catch (InterruptedException ignored) {
                    // Only closing ends a sender, or queued events would never get their results.
                }
            }
            var batch = new ArrayList<Pending>();
            int size = 0;
            while (!queue.isEmpty() && batch.size() < Form.MAX_EVENTS) {
                size += queue.peek().event.length + Form.LENGTH_BYTES;
                if (!batch.isEmpty() && size > Form.MAX_BYTES) {
                    break;
                }
                batch.add(queue.remove());
            }
            return batch;
        }
    }

    private List<String> post(String path, List<Pending> batch) throws InterruptedException {
        List<byte[]> events = batch.stream().map(Pending::event).toList();
        Form form = Form.of(events);
        var headers = Map.of(
            "Content-Type", form.contentType,
            "Idempotency-Key", UUID.randomUUID().toString(),
            "Idempotency-Time", Long.toString(System.currentTimeMillis()));
        long deadline = batch.get(batch.size() - 1).deadline;
        List<String> results = form.split(gateways.post(path + "/" + form.route, headers, form.join(events), deadline));
        if (results.size() != batch.size()) {
            throw new IllegalStateException("there are " + results.size() + " results for " + batch.size() + " events");
        }
        return results;
    }

    /** A client's settings. */
    public static final class Builder {
        private final List<String> urls;
        private String token;
        private SSLContext sslContext;
        private Duration timeout = Duration.ofSeconds(60);
        private Duration hedgeAfter = Duration.ofMillis(25);
        private int batchesInFlight = 1;
        private long bufferBytes = 32 << 20;

        private Builder(List<String> urls) {
            this.urls = List.copyOf(urls);
        }

        /** A token with the role {@code write}, or {@code read} if the client only reads. */
        public Builder token(String token) {
            this.token = token;
            return this;
        }

        /** By default, the client trusts the system's authorities. */
        public Builder sslContext(SSLContext sslContext) {
            this.sslContext = sslContext;
            return this;
        }

        /** Trusts only the authorities in this PEM file. */
        public Builder trust(Path authorities) throws IOException, GeneralSecurityException {
            var store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            try (var file = Files.newInputStream(authorities)) {
                for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
                    store.setCertificateEntry("authority-" + store.size(), certificate);
                }
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            var context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return sslContext(context);
        }

        /** How long to keep trying: 60 s by default. Keep it under the ledger's idempotency window. */
        public Builder timeout(Duration timeout) {
            this.timeout = timeout;
            return this;
        }

        /** The least time before a further node gets a copy of a slow request: 25 ms by default, or null for never. */
        public Builder hedgeAfter(Duration hedgeAfter) {
            this.hedgeAfter = hedgeAfter;
            return this;
        }

        /** For each stream. Only with 1, the default, do a stream's events run in the order of sending. */
        public Builder batchesInFlight(int batchesInFlight) {
            this.batchesInFlight = batchesInFlight;
            return this;
        }

        /** {@link Client#send} waits while events without a result take this much memory: 32 MiB by default. */
        public Builder bufferBytes(long bufferBytes) {
            this.bufferBytes = bufferBytes;
            return this;
        }

        /** Makes the client. It connects when it is first used. */
        public Client build() {
            if (timeout.isNegative() || timeout.isZero() || batchesInFlight < 1 || bufferBytes < 1) {
                throw new IllegalArgumentException("timeout, batchesInFlight and bufferBytes must be positive");
            }
            return new Client(this);
        }
    }
}
