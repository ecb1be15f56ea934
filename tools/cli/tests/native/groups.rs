//! The room for consumer groups.

use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

use crate::stage::{CONFIG, Site};

/// Whether the group has room for a long note in each of 60 partitions.
fn commits(config: &ClientConfig, group: &str) -> bool {
    let consumer: BaseConsumer = config.clone().set("group.id", group).create().unwrap();
    let mut offsets = TopicPartitionList::new();
    for (topic, partitions) in [("transfers", 24), ("payments", 36)] {
        for index in 0..partitions {
            let mut entry = offsets.add_partition(topic, index);
            entry.set_offset(Offset::Offset(0)).unwrap();
            entry.set_metadata("x".repeat(4096));
        }
    }
    consumer.commit(&offsets, CommitMode::Sync).is_ok()
}

#[test]
fn status_says_when_groups_have_no_room_and_deleting_some_frees_it() {
    let site = Site::embedded();
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", site.bootstrap());
    let warns = || {
        let status = site.run(&format!("status --config {CONFIG}")).unwrap_or_else(|said| said);
        status.contains("of their room")
    };
    assert!(commits(&config, "kept") && !warns());
    let names = (0..100).map(|number| format!("job-{number}"));
    let jobs = Vec::from_iter(names.take_while(|job| commits(&config, job)));
    assert_eq!(jobs.len(), 24);
    assert!(warns());

    let admin: AdminClient<DefaultClientContext> = config.create().unwrap();
    let jobs = Vec::from_iter(jobs.iter().map(String::as_str));
    let deleted = futures::executor::block_on(admin.delete_groups(&jobs, &AdminOptions::new()));
    assert_eq!(deleted.unwrap().iter().flatten().count(), jobs.len());
    assert!(commits(&config, "newcomer") && !warns());
}
