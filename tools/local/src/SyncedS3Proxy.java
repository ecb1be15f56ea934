// S3Proxy on a folder, made to keep what it has acknowledged through a power cut.
//
// S3Proxy itself never syncs. Here it writes each upload into a bucket of its own. The file is
// synced there, then linked or renamed to its key in one step, and the folders above it are synced.
// Only then is the upload answered, and any other request that may have seen it.
//
// It has no credentials, so it also keeps out the web pages that a browser on this machine shows.

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Supplier;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;
import org.gaul.shaded.org.eclipse.jetty.server.Handler;
import org.gaul.shaded.org.eclipse.jetty.server.Request;
import org.gaul.shaded.org.eclipse.jetty.server.Response;
import org.gaul.shaded.org.eclipse.jetty.server.Server;
import org.gaul.shaded.org.eclipse.jetty.util.Callback;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.*;

public final class SyncedS3Proxy extends ForwardingBlobStore {
    private static final String INCOMING = "incoming-uploads";

    private final Path root;
    /** Changes that other requests can see, and that are not synced yet. */
    private final Set<CompletableFuture<Void>> unsynced = ConcurrentHashMap.newKeySet();

    /** Takes `--properties FILE`, as S3Proxy does. */
    public static void main(String[] arguments) throws Exception {
        var properties = new Properties();
        try (var file = Files.newInputStream(Path.of(arguments[1]))) {
            properties.load(file);
        }
        var store = new SyncedS3Proxy(Path.of(properties.getProperty("jclouds.filesystem.basedir")));
        var proxy = S3Proxy.Builder.fromProperties(properties).blobStore(store).build();
        // S3Proxy offers no other way to see a request's headers.
        var field = S3Proxy.class.getDeclaredField("server");
        field.setAccessible(true);
        var server = (Server) field.get(proxy);
        var host = URI.create(properties.getProperty("s3proxy.endpoint")).getHost();
        server.setHandler(new NoWebPages(server.getHandler(), host.equals("127.0.0.1")));
        proxy.start();
    }

    /**
     * A browser names the page in `Origin` with every request that can change anything. A page that
     * points its own name at loopback can read without one, but that name is then the `Host`.
     */
    private static final class NoWebPages extends Handler.Wrapper {
        /** An IP address, or a name that no public web site can have. */
        private static final String LOCAL_HOST =
                "(?i)(\\[[0-9a-f:.]+]|[0-9.]+|[^.:]*|.*\\.localhost)(:[0-9]*)?";

        /** Otherwise it trusts a network, whose names for it are unknown. */
        private final boolean isOnLoopback;

        NoWebPages(Handler s3, boolean isOnLoopback) {
            super(s3);
            this.isOnLoopback = isOnLoopback;
        }

        @Override
        public boolean handle(Request request, Response response, Callback done) throws Exception {
            var host = request.getHeaders().get("Host");
            var isStrangeHost = isOnLoopback && host != null && !host.matches(LOCAL_HOST);
            if (!isStrangeHost && !request.getHeaders().contains("Origin")) {
                return super.handle(request, response, done);
            }
            Response.writeError(request, response, done, 403, "This S3 server does not serve web pages.");
            return true;
        }
    }

    private SyncedS3Proxy(Path root) throws IOException {
        super(new FilesystemNio2BlobStore(root.toString()));
        this.root = root;
        try (var abandoned = Files.list(Files.createDirectories(root.resolve(INCOMING)))) {
            abandoned.forEach(upload -> upload.toFile().delete());
        }
        // The last process may have been killed between a rename and its sync.
        try (var paths = Files.walk(root)) {
            paths.filter(Files::isDirectory).forEach(SyncedS3Proxy::sync);
        }
        for (var above = root.getParent(); above != null; above = above.getParent()) {
            if (Files.isWritable(above)) sync(above);
        }
    }

    @Override
    public PutObjectResponse putBlob(PutObjectRequest request, InputStream body) {
        var target = pathOf(request.bucket(), request.key());
        var creates = "*".equals(request.ifNoneMatch());
        if (request.key().endsWith("/") || request.ifMatch() != null
                || (request.ifNoneMatch() != null && !creates)) {
            return change(target, () -> super.putBlob(request, body));
        }
        if (!containerExists(request.bucket())) throw refusal(404, "NoSuchBucket");
        var name = UUID.randomUUID().toString();
        var upload = root.resolve(INCOMING).resolve(name);
        try {
            var aside = request.toBuilder().bucket(INCOMING).key(name).ifNoneMatch(null).build();
            var response = super.putBlob(aside, new SyncedInPieces(body, upload));
            sync(upload);
            return change(target, () -> {
                publish(upload, target, creates);
                return response;
            });
        } finally {
            upload.toFile().delete();
        }
    }

    /**
     * An upload's body, which syncs what S3Proxy has written of it so far. The order log's fsyncs wait
     * for whatever the same disk was given before them, so it gets one small piece at a time.
     */
    private static final class SyncedInPieces extends FilterInputStream {
        private static final int PIECE_BYTES = 1 << 20;
        /** On a slow disk pieces grow, so that uploads keep up this rate. */
        private static final long LEAST_BYTES_PER_SECOND = 128 << 20;

        private final Path upload;
        private long leftBytes = PIECE_BYTES;

        SyncedInPieces(InputStream body, Path upload) {
            super(body);
            this.upload = upload;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            if (leftBytes <= 0) syncPiece();
            int count = super.read(buffer, offset, length);
            leftBytes -= count;
            return count;
        }

        private void syncPiece() throws IOException {
            // Until it is whole, S3Proxy adds a suffix to the file's name.
            try (var drafts = Files.newDirectoryStream(upload.getParent(), upload.getFileName() + "*")) {
                synchronized (SyncedInPieces.class) {
                    long began = System.nanoTime();
                    drafts.forEach(SyncedS3Proxy::sync);
                    double seconds = (System.nanoTime() - began) / 1e9;
                    leftBytes = Math.max(PIECE_BYTES, (long) (seconds * LEAST_BYTES_PER_SECOND));
                }
            }
        }
    }

    private static void publish(Path upload, Path target, boolean creates) {
        for (int attempt = 0; ; attempt++) {
            try {
                Files.createDirectories(target.getParent());
                // Of several links to one name, the kernel lets one succeed.
                if (creates) Files.createLink(target, upload);
                else Files.move(upload, target, StandardCopyOption.ATOMIC_MOVE);
                return;
            } catch (IOException error) {
                if (creates && error instanceof FileAlreadyExistsException taken
                        && target.toString().equals(taken.getFile())) {
                    throw refusal(412, "PreconditionFailed");
                }
                // Deleting a folder's last object deletes the folder, perhaps just now.
                if (attempt == 10) throw new UncheckedIOException(error);
            }
        }
    }

    @Override
    public DeleteObjectResponse removeBlob(DeleteObjectRequest request) {
        return change(pathOf(request.bucket(), request.key()), () -> super.removeBlob(request));
    }

    // Ledgerline makes none of the next three requests. They are synced before their answer too,
    // but a power cut before that answer may leave their object torn.

    @Override
    public CreateBucketResponse createContainer(CreateBucketRequest request) {
        return change(root.resolve(request.bucket()), () -> super.createContainer(request));
    }

    @Override
    public CopyObjectResponse copyBlob(CopyObjectRequest request) {
        var target = pathOf(request.destinationBucket(), request.destinationKey());
        return change(target, () -> super.copyBlob(request));
    }

    @Override
    public CompleteMultipartUploadResponse completeMultipartUpload(
            MultipartUpload upload, CompleteMultipartUploadRequest request) {
        var target = pathOf(request.bucket(), request.key());
        return change(target, () -> super.completeMultipartUpload(upload, request));
    }

    @Override
    public ResponseInputStream<GetObjectResponse> getBlob(GetObjectRequest request) {
        return read(() -> super.getBlob(request));
    }

    @Override
    public HeadObjectResponse blobMetadata(HeadObjectRequest request) {
        return read(() -> super.blobMetadata(request));
    }

    @Override
    public ListObjectsV2Response list(ListObjectsV2Request request) {
        return read(() -> super.list(request));
    }

    /** A node acts on what it reads, such as a manifest, so that must not be lost afterwards. */
    private <T> T read(Supplier<T> request) {
        try {
            return request.get();
        } finally {
            List.copyOf(unsynced).forEach(CompletableFuture::join);
        }
    }

    /** A refused create syncs too, since it tells its client that the object exists. */
    private <T> T change(Path target, Supplier<T> request) {
        var synced = new CompletableFuture<Void>();
        unsynced.add(synced);
        try {
            return request.get();
        } finally {
            for (var path = target; path.startsWith(root); path = path.getParent()) sync(path);
            unsynced.remove(synced);
            synced.complete(null);
        }
    }

    private Path pathOf(String bucket, String key) {
        var folder = root.resolve(bucket).normalize();
        var path = folder.resolve(key).normalize();
        if (!root.equals(folder.getParent()) || !path.startsWith(folder)) throw refusal(400, "InvalidArgument");
        return path;
    }

    /** After a failed fsync the kernel may have dropped the data, so the server must not go on. */
    private static void sync(Path path) {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        } catch (NoSuchFileException deleted) {
            // Syncing the folder above it makes that durable.
        } catch (IOException error) {
            if (!Files.exists(path)) return;
            System.err.println("Can't sync " + path + ", so the S3 server stops: " + error);
            Runtime.getRuntime().halt(1);
        }
    }

    private static RuntimeException refusal(int status, String code) {
        var details = AwsErrorDetails.builder().errorCode(code).errorMessage(code).build();
        return S3Exception.builder().statusCode(status).awsErrorDetails(details).build();
    }
}
