import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.expr.ExprEditor;
import javassist.expr.MethodCall;
import javax.tools.ToolProvider;

/**
 * Writes copies of Kafka's jars that do not lose acknowledged records. docs/how-to/patch-kafka.md says how the originals do.
 *
 * <p>Usage, in an empty folder beside the other sources: java -cp 'LIBS/*' Mend.java LIBS OUT
 */
public class Mend {
    /** The edits rely on the exact code of these jars, so no other may get them. */
    static final Map<String, String> SHA_256 = Map.of(
        "kafka_2.13-3.9.1.jar", "5631c61356d55611c158291a69ad028f3c4fed5d0a610c62a0853c65c89d10f6",
        "kafka_2.13-4.2.2.jar", "9cb5c9e3851ec3892bfbf0541e11f703ebde01d4360fbd183d1712eecedf2af0",
        "kafka_2.13-4.4.0.jar", "76d3314f873571677ff98620ab9a431e508e3687f921a3df4f70d692a970475e",
        "kafka-metadata-4.2.2.jar", "6f0d379786284d95b5f940ade40b643a2b002b745aa63da19af1f5c05ef0e27c",
        "kafka-metadata-4.4.0.jar", "6c52de74ecd670332e1e1324f5d40311275ac49b22699b6722e5fb07dd266fcb",
        "kafka-raft-4.2.2.jar", "4e16228752bee90bd74c9fffc97ec7dbfbd35a9306c1794b2ed6470d37eb75e5",
        "kafka-raft-4.4.0.jar", "687f278ce5d82b7f53644643e21e1a7452530f202826108990f0fe4f3d334d4f");
    static final Path CLASSES = Path.of("classes");
    static final ClassPool POOL = ClassPool.getDefault();

    public static void main(String[] words) throws Exception {
        Path libs = Path.of(words[0]), out = Path.of(words[1]);
        Path broker = knownJar(libs, "kafka_2\\.\\d+-[\\d.]+\\.jar");
        boolean isKafka3 = broker.getFileName().toString().contains("-3.");
        mendLeaders(isKafka3);
        announce();
        // Kafka 3 does not record which replicas had every acknowledged record.
        if (!isKafka3) {
            Path raft = knownJar(libs, "kafka-raft-[\\d.]+\\.jar");
            Path controller = knownJar(libs, "kafka-metadata-[\\d.]+\\.jar");
            compileAdditions();
            boolean isKafka42 = controller.getFileName().toString().contains("-4.2.");
            mendElections(isKafka42);
            mendVotes();
            mendOpening();
            mendEarlyBatches();
            if (!isKafka42) mendMarkers();
            copyWith("org/apache/kafka/controller", controller, out);
            copyWith("org/apache/kafka/raft", raft, out);
        }
        copyWith("kafka", broker, out);
    }

    static void mendLeaders(boolean isKafka3) throws Exception {
        CtClass partition = POOL.get("kafka.cluster.Partition");
        String isNoNews = isKafka3
            ? "partitionState$1.partitionEpoch() == $0.getPartitionEpoch() && partitionState$1.leaderEpoch() == $0.getLeaderEpoch()"
            : "partitionRegistration$1.partitionEpoch == $0.getPartitionEpoch() && partitionRegistration$1.leaderEpoch == $0.getLeaderEpoch()";
        String state = partition.getDeclaredMethod("partitionState").getReturnType().getName();
        // The record of a leader's previous change to the in-sync set must not wipe the change that it has asked for since.
        partition.getDeclaredMethod("$anonfun$makeLeader$1").instrument(replacing("updateAssignmentAndIsr",
            "{ " + state + " before = $0.partitionState();"
                + " boolean isKept = $0.isLeader() && before.isInflight() && " + isNoNews + ";"
                + " $proceed($$);"
                + " if (isKept) $0.partitionState_$eq(before); }"));
        // Another broker may have led between two of this one's terms, and its followers may have cut their logs.
        partition.instrument(replacing("resetReplicaState", "{ $proceed($1, $2, true, $4); }"));
        partition.writeFile(CLASSES.toString());
    }

    /** Clients ignore a feature that they do not know, and the controllers never hear of it. `doctor` looks for it. */
    static void announce() throws Exception {
        CtClass apis = POOL.get("kafka.server.KafkaApis");
        String feature = "org.apache.kafka.common.message.ApiVersionsResponseData$SupportedFeatureKey";
        apis.instrument(replacing("apiVersionResponse",
            "{ $_ = $proceed($$); java.util.Collection features = $_.data().supportedFeatures();"
                + " features.add(new " + feature + "().setName(\"ledgerline.mend\").setMinVersion((short) 1).setMaxVersion((short) 1)); }"));
        apis.writeFile(CLASSES.toString());
    }

    static void compileAdditions() throws Exception {
        var compiler = ToolProvider.getSystemJavaCompiler();
        // `--release` needs a file that a runtime without the development kit may lack.
        String[] arguments = {"-proc:none", "-Xlint:-options", "-source", "17", "-target", "17", "-d", CLASSES.toString(),
            "LogReporter.java", "BestLogElection.java", "EmptyVoter.java", "Opening.java", "EarlyBatches.java"};
        if (compiler.run(null, null, null, arguments) != 0) refuse("the additions to Kafka do not compile");
        POOL.appendClassPath(CLASSES.toString());
    }

    static void mendElections(boolean isKafka42) throws Exception {
        CtClass replicas = POOL.get("kafka.server.ReplicaManager");
        replicas.getDeclaredMethod("startup").insertAfter("kafka.server.LogReporter.start(this);");

        // With this off, Kafka lists the replicas that were complete until they stopped, and elects none of them.
        CtClass builder = POOL.get("org.apache.kafka.controller.PartitionChangeBuilder");
        builder.getDeclaredConstructors()[0].insertAfter("useLastKnownLeaderInBalancedRecovery = $1.replicas.length == 1;");

        String election = "org.apache.kafka.controller.BestLogElection";
        CtClass controller = POOL.get("org.apache.kafka.controller.ReplicationControlManager");
        // A broker that stopped cleanly can have lost files since, so its logs are compared too.
        controller.getDeclaredMethod("handleBrokerShutdown").insertBefore("$2 = false;");
        // Kafka 4.2 forgets which replicas are complete when a broker with a new disk says where it keeps its logs.
        if (isKafka42) {
            controller.getDeclaredMethod("handleAssignReplicasToDirs").instrument(replacing("setDirectory",
                "$_ = $proceed($$).setEligibleLeaderReplicasEnabled(featureControl.isElrFeatureEnabled());"));
        }
        controller.getDeclaredMethod("validateAlterPartitionData").insertBefore(
            "if (" + election + ".isReport($args[$args.length - 1])) return org.apache.kafka.common.protocol.Errors.OPERATION_NOT_ATTEMPTED;");
        controller.getDeclaredMethod("alterPartition").insertAfter(
            "$_ = " + election + ".addElections($_, $2, this, clusterControl, featureControl);");
        for (CtClass mended : List.of(replicas, builder, controller)) mended.writeFile(CLASSES.toString());
    }

    static void mendVotes() throws Exception {
        CtClass raft = POOL.get("org.apache.kafka.raft.KafkaRaftClient");
        // The second argument says whether the candidate's log is good enough, and the others are variables of that method.
        raft.getDeclaredMethod("handleVoteRequest").instrument(replacing("canGrantVote",
            "$_ = $proceed($1, $2 && org.apache.kafka.raft.EmptyVoter.mayVoteFor(replicaId, lastEpochEndOffsetAndEpoch,"
                + " $0.localIdOrSentinel(), endOffset(), partitionState.lastVoterSet().voterIds()), $3);"));
        // A leader that has lost its disk is told by the others that it leads, and Kafka would exit.
        raft.getDeclaredMethod("maybeHandleCommonResponse").insertBefore(
            "if ($2.isPresent() && $2.getAsInt() == quorum.localIdOrSentinel()"
                + " && ($3 > quorum.epoch() || $3 == quorum.epoch() && !quorum.hasLeader())) {"
                + " transitionToUnattached($3 + 1, java.util.OptionalInt.empty());"
                + " return java.util.Optional.of(Boolean.TRUE); }");
        raft.writeFile(CLASSES.toString());
    }

    static void mendOpening() throws Exception {
        CtClass broker = POOL.get("kafka.server.BrokerServer");
        broker.getDeclaredMethod("startup").instrument(replacing("enableRequestProcessing",
            "{ kafka.server.Opening.awaitLeaderships(this); $_ = $proceed($$); }"));
        broker.writeFile(CLASSES.toString());
    }

    static void mendEarlyBatches() throws Exception {
        CtClass apis = POOL.get("kafka.server.KafkaApis"), partition = POOL.get("kafka.cluster.Partition");
        apis.defrost();
        partition.defrost();
        var produce = apis.getDeclaredMethod("handleProduceRequest");
        produce.insertBefore("kafka.server.EarlyBatches.serve($1.context().clientInformation.softwareName());");
        produce.insertAfter("kafka.server.EarlyBatches.serve(\"\");", true);
        // A transaction fails as a whole if one of its batches is out of order.
        partition.instrument(replacing("appendAsLeader",
            "{ if ($1.firstBatch() != null && !$1.firstBatch().isTransactional()) kafka.server.EarlyBatches.check($0,"
                + " $1.firstBatch().producerId(), $1.firstBatch().producerEpoch(), $1.firstBatch().baseSequence());"
                + " $_ = $proceed($$); }"));
        for (CtClass mended : List.of(apis, partition)) mended.writeFile(CLASSES.toString());
    }

    /** Kafka 4.4 takes a partition without a leader for a deleted one, and skips its marker. For `noNode` it waits. */
    static void mendMarkers() throws Exception {
        CtClass markers = POOL.get("kafka.coordinator.transaction.TransactionMarkerChannelManager");
        markers.instrument(replacing("getPartitionLeaderEndpoint",
            "{ $_ = $proceed($$); if ($_.isEmpty() && $0.contains(new org.apache.kafka.common.TopicPartition($1, $2)))"
                + " $_ = java.util.Optional.of(org.apache.kafka.common.Node.noNode()); }"));
        markers.writeFile(CLASSES.toString());
    }

    static ExprEditor replacing(String method, String code) {
        return new ExprEditor() {
            @Override
            public void edit(MethodCall call) throws CannotCompileException {
                if (call.getMethodName().equals(method)) call.replace(code);
            }
        };
    }

    static Path knownJar(Path libs, String pattern) throws Exception {
        List<Path> found;
        try (var files = Files.list(libs)) {
            found = files.filter(it -> it.getFileName().toString().matches(pattern)).toList();
        }
        if (found.size() != 1) refuse("that folder must hold the jars of exactly one Kafka, as Kafka's `libs` does");
        Path jar = found.get(0);
        String sum = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(jar)));
        if (!sum.equals(SHA_256.get(jar.getFileName().toString()))) {
            refuse(jar + " has the SHA-256 checksum " + sum + ", which is not a known one. Only the unchanged jars of"
                + " Apache Kafka 3.9.1, 4.2.2 and 4.4.0, as published for Maven, can be mended");
        }
        return jar;
    }

    /** Copies a jar, with the mended classes of one package and those below it in place of its own. */
    static void copyWith(String folder, Path jar, Path out) throws Exception {
        Path copy = Files.write(out.resolve(jar.getFileName()), Files.readAllBytes(jar));
        try (var entries = FileSystems.newFileSystem(copy); var files = Files.walk(CLASSES.resolve(folder))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(entries.getPath(CLASSES.relativize(file).toString()), Files.readAllBytes(file));
            }
        }
    }

    static void refuse(String reason) {
        System.err.println(reason);
        System.exit(1);
    }
}
