//! Where an output's records go.

use ledgerline_protocol::{OutputId, OutputTopic};

#[test]
fn a_key_goes_to_the_partition_that_javas_producer_chooses() {
    let output = OutputTopic::new(OutputId::named(0), "notices", 1000);
    // From `BuiltInPartitioner.partitionForKey(key, 1000)` in Kafka's own jar.
    for (key, partition) in [
        ("", 681),
        ("7", 99),
        ("21", 340),
        ("abc", 107),
        ("four", 654),
        ("é", 271),
        ("café €", 702),
        ("{\"id\":12345}", 36),
        ("a-little-bit-longer-string", 819),
    ] {
        assert_eq!(output.partition_for(key.as_bytes()).index, partition, "{key:?}");
    }
}
