package kafka.server;

import java.util.concurrent.TimeUnit;

/**
 * Runs in a broker that is starting, just before it takes connections.
 *
 * <p>A broker names itself as a partition's leader first, and takes the lead afterwards, with an fsync for each.
 * Whoever waited for it to come back would be refused in between.
 */
public final class Opening {
    /** A broker with a very slow disk opens even so, and serves the partitions that it has come to. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long PAUSE_MS = 5;

    /** Returns once the broker has carried out the metadata that unfenced it, which gives it the partitions that waited for it. */
    static void awaitLeaderships(BrokerServer broker) throws InterruptedException {
        long began = System.nanoTime(), unfencedBy = Long.MAX_VALUE;
        while (broker.sharedServer().loader().lastAppliedOffset() < unfencedBy && System.nanoTime() - began < PATIENCE_NS) {
            var image = broker.metadataCache().currentImage();
            var own = image.cluster().broker(broker.config().brokerId());
            boolean isUnfenced = own != null && own.epoch() == broker.lifecycleManager().brokerEpoch() && !own.fenced();
            if (isUnfenced) unfencedBy = Math.min(unfencedBy, image.offset());
            Thread.sleep(PAUSE_MS);
        }
    }
}
