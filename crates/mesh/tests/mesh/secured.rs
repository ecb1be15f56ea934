//! Mutual TLS: only holders of a certificate from the ledger's authority are peers.

use ledgerline_engine::Input;
use ledgerline_protocol::Message;
use ledgerline_security::{TestFiles, TlsFiles};
use tempfile::TempDir;

use crate::harness::*;

fn authority(host: &str) -> (TestFiles, TempDir) {
    let folder = TempDir::new().unwrap();
    (TestFiles::create(folder.path(), &[host.into()]).unwrap(), folder)
}

#[test]
fn peers_with_certificates_exchange_messages_of_every_size() {
    let ((files, _folder), mut site) = (authority("localhost"), Site::new(2));
    site.tls = Some(files.node());
    let (a, b) = site.pair();
    for (epoch, bytes) in (1..).zip([0, 1, 600, 16 << 10, 70_000, 9 << 20]) {
        a.send(1, Message::Payload(payload(epoch, bytes)));
        assert!(b.next_message() == (id(0), Message::Payload(payload(epoch, bytes))));
    }
}

#[test]
fn nobody_without_a_node_s_certificate_is_heard() {
    let ((ours, _folder), (foreign, _other)) = (authority("localhost"), authority("localhost"));
    let mut site = Site::new(2);
    site.tls = Some(ours.node());
    let listener = site.start(1);
    let foreigner = TlsFiles { ca: ours.node().ca, ..foreign.node() };
    for (tls, reason) in [(Some(foreigner), "TLS failed"), (None, "")] {
        site.tls = tls;
        let stranger = site.start(0);
        eventually("the stranger is refused", || {
            let problem = stranger.problem_with(1).expect("it is never connected");
            problem.contains(reason) && !problem.contains("not connected yet")
        });
    }
    let heard = |input| matches!(input, Ok(Input::Connected(_) | Input::Peer(..)));
    assert!(!listener.inputs.try_iter().any(heard));
}

#[test]
fn nothing_is_sent_to_a_listener_whose_certificate_names_another_host() {
    let ((files, _folder), mut site) = (authority("elsewhere.example"), Site::new(2));
    site.tls = Some(files.node());
    let (a, _b) = (site.start(0), site.start(1));
    eventually("the name is refused", || {
        a.problem_with(1).expect("it is never connected").contains("not valid for name")
    });
}

#[test]
fn a_probe_succeeds_only_with_the_right_node_and_certificates_whether_it_runs_or_stands_by() {
    let ((ours, _folder), (foreign, _other)) = (authority("localhost"), authority("localhost"));
    let mut site = Site::new(3);
    site.tls = Some(ours.node());
    let _running = site.start(1);
    site.stand_by(2);
    let all_fail = |site: &Site, reason: &str| {
        let fails = |to| site.probe(0, to).expect("it never succeeds").contains(reason);
        eventually(reason, || fails(1) && fails(2));
    };
    eventually("both answer", || site.probe(0, 1).or(site.probe(0, 2)).is_none());
    site.tls = Some(TlsFiles { ca: ours.node().ca, ..foreign.node() });
    all_fail(&site, "TLS failed");
    site.tls = Some(ours.node());
    site.addresses.swap(1, 2);
    all_fail(&site, "another node");
    site.identity.ledger += 1;
    all_fail(&site, "different ledgers");
}
