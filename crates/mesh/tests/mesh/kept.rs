//! Payloads that are kept for peers that ask again.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::time::Duration;

use ledgerline_engine::MeshCommand;
use ledgerline_protocol::{Epoch, Message, Payload};

use crate::harness::{Node, Site, id, name, payload};

const BODY_BYTES: usize = 100_000;
const MEMORY_BYTES: u64 = 1 << 20;

fn small_site() -> Site {
    let mut site = Site::new(2);
    site.limits.kept_memory_bytes = MEMORY_BYTES;
    site
}

fn keep(node: &Node, epochs: RangeInclusive<u64>) {
    epochs.for_each(|epoch| node.mesh.handle(MeshCommand::Keep(payload(epoch, BODY_BYTES))));
}

fn wait_for_spill(node: &Node) {
    node.wait_for_report("memory is within its bound", |report| report.kept_bytes <= MEMORY_BYTES);
}

/// Asks for epochs 1 to 100, and expects these.
fn assert_resends(from: &Node, to: &Node, epochs: RangeInclusive<u64>) {
    from.mesh.handle(MeshCommand::Resend(id(1), (1..=100).map(name).collect()));
    let mut expected: BTreeMap<_, _> = epochs.map(|n| (name(n), payload(n, BODY_BYTES))).collect();
    while !expected.is_empty() {
        let (_, Message::Payload(got)) = to.next_message() else {
            panic!("only payloads are resent")
        };
        assert!(expected.remove(&got.name).is_some_and(|payload| payload == got), "{}", got.name);
    }
}

#[test]
fn kept_payloads_are_resent_from_memory_and_from_disk() {
    let site = small_site();
    let (a, b) = site.pair();
    keep(&a, 1..=90);
    keep(&a, 1..=90);
    wait_for_spill(&a);
    let report = a.mesh.report();
    assert_eq!(report.kept_bytes + report.spilled_bytes, 90 * BODY_BYTES as u64);
    assert_resends(&a, &b, 1..=90);
}

/// Keeping a payload costs the sender nothing, so it is far quicker than any disk.
#[test]
fn a_sender_that_waits_for_room_never_outruns_the_disk_and_does_not_wait_for_a_broken_one() {
    let site = small_site();
    let (a, b) = site.pair();
    fs::write(b.dir.path().join("kept"), "a file where the folder belongs").unwrap();
    let (template, patience) = (payload(0, BODY_BYTES), Duration::from_secs(120));
    for epoch in 1..=500 {
        for node in [&a, &b] {
            assert!(node.mesh.has_room_within(patience));
            node.mesh.handle(MeshCommand::Keep(Payload { name: name(epoch), ..template.clone() }));
        }
        let kept_bytes = a.mesh.report().kept_bytes;
        assert!(kept_bytes <= 2 * MEMORY_BYTES + BODY_BYTES as u64, "{kept_bytes} bytes");
    }
}

#[test]
fn retired_payloads_are_freed_and_later_ones_are_not() {
    let mut site = small_site();
    site.limits.retire_after = Duration::ZERO;
    let (a, b) = site.pair();
    keep(&a, 1..=90);
    wait_for_spill(&a);
    a.mesh.handle(MeshCommand::Retire(Epoch(60)));
    let left = 30 * BODY_BYTES as u64;
    a.wait_for_report("30 are left", |report| report.kept_bytes + report.spilled_bytes == left);
    assert_resends(&a, &b, 61..=90);
}

#[test]
fn retired_payloads_linger_for_a_peer_that_is_nearly_caught_up() {
    let mut site = small_site();
    site.limits.retire_after = Duration::from_secs(600);
    let (a, b) = site.pair();
    keep(&a, 1..=5);
    a.mesh.handle(MeshCommand::Retire(Epoch(5)));
    // The keeper retires before it spills, so after a spill it has seen the command.
    keep(&a, 6..=50);
    wait_for_spill(&a);
    assert_resends(&a, &b, 1..=50);
}

#[test]
fn a_disk_that_takes_no_writes_loses_nothing_and_is_tried_again() {
    let site = small_site();
    let (a, b) = site.pair();
    let obstacle = a.dir.path().join("kept");
    fs::write(&obstacle, "a file where the folder belongs").unwrap();
    keep(&a, 1..=90);
    assert_resends(&a, &b, 1..=90);
    assert_eq!(a.mesh.report().spilled_bytes, 0);

    fs::remove_file(obstacle).unwrap();
    wait_for_spill(&a);
    assert_resends(&a, &b, 1..=90);
}

#[cfg(target_os = "linux")]
#[test]
fn a_spilled_payload_that_the_disk_damaged_stops_the_node_and_is_not_sent() {
    use std::io::Write;

    let site = small_site();
    let (a, b) = site.pair();
    keep(&a, 1..=50);
    wait_for_spill(&a);
    let handles = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    for file in handles.filter(|fd| fs::read_link(fd).is_ok_and(|to| to.starts_with(&a.dir))) {
        fs::OpenOptions::new().write(true).open(file).unwrap().write_all(b"rot").unwrap();
    }

    a.mesh.handle(MeshCommand::Resend(id(1), vec![name(1), name(2)]));
    let error = std::iter::repeat_with(|| a.next_input()).find_map(Result::err).unwrap();
    assert!(error.to_string().contains("it is damaged"), "{error}");
    assert!(b.next_message() == (id(0), Message::Payload(payload(2, BODY_BYTES))));
}
