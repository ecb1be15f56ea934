//! Logging in, roles, and tokens that are limited to some streams.

use ledgerline_config::security::{LimitedTokens, Role, Tokens};
use ledgerline_protocol::topics::GroupRecord;

use crate::fetch::{epoch_end, fetch, list};
use crate::groups::{commit, find, offsets_of};
use crate::metadata::metadata;
use crate::rig::*;

pub fn secured() -> Rig {
    let limits = |stream: &str, group: Option<&str>| {
        let groups = Vec::from_iter(group.map(String::from));
        LimitedTokens { streams: vec![stream.into()], groups, read: None, write: None }
    };
    let limited = vec![limits("refunds", None), limits(SOURCE, Some("billing"))];
    let all = Tokens { limited, read_groups: vec!["audit".into()], ..Tokens::default() };
    let tokens = [
        ("scraper", Role::Metrics, None),
        ("reader", Role::Read, None),
        ("writer", Role::Write, None),
        ("limited", Role::Write, Some(&all.limited[0])),
        ("biller", Role::Read, Some(&all.limited[1])),
    ];
    let tokens = tokens.map(|(token, role, limits)| (token, all.grant(role, limits)));
    Rig::with(|settings| settings.tokens = crate::memory_ledger::gatekeeper(tokens.clone()))
}

pub fn handshake(mechanism: &str) -> SaslHandshakeRequest {
    SaslHandshakeRequest::default().with_mechanism(text(mechanism))
}

pub fn password(token: &str) -> SaslAuthenticateRequest {
    SaslAuthenticateRequest::default().with_auth_bytes(format!("\0anybody\0{token}").into())
}

fn log_in<'r>(rig: &'r Rig, node: u16, token: &str) -> Client<'r> {
    let mut client = rig.connect(node);
    assert_eq!(client.ask(1, &handshake("PLAIN")).error_code, 0);
    assert_eq!(client.ask(2, &password(token)).error_code, 0);
    client
}

#[test]
fn a_stranger_learns_only_the_versions_and_gets_one_guess() {
    let rig = secured();
    let mut client = rig.connect(0);
    assert_eq!(client.ask(3, &ApiVersionsRequest::default()).error_code, 0);
    client.send(12, &metadata(&[SOURCE]));
    assert_eq!(client.next().unwrap_err(), Close::Unauthenticated);

    let mut client = rig.connect(0);
    client.send(9, &produce(SOURCE, 0, plain(&"x".repeat(5000))));
    assert!(matches!(client.next(), Err(Close::TooLarge(_))));

    for guess in ["", "write", "writer\0", "scraper"] {
        let mut client = rig.connect(0);
        client.ask(1, &handshake("PLAIN"));
        assert_eq!(
            outcome(client.ask(2, &password(guess)).error_code),
            Err(SaslAuthenticationFailed)
        );
        assert_eq!(client.next().unwrap_err(), Close::Unauthenticated);
    }
    let offer = rig.connect(0).ask(1, &handshake("SCRAM-SHA-256"));
    assert_eq!(
        (outcome(offer.error_code), &*offer.mechanisms[0]),
        (Err(UnsupportedSaslMechanism), "PLAIN")
    );
    assert_eq!(
        outcome(rig.connect(0).ask(2, &password("writer")).error_code),
        Err(IllegalSaslState)
    );
}

#[test]
fn the_old_handshake_takes_the_password_in_a_bare_frame() {
    let rig = secured();
    for (token, is_right) in [("writer", true), ("wrong", false)] {
        let mut client = rig.connect(0);
        client.ask(0, &handshake("PLAIN"));
        client.send_frame(password(token).auth_bytes);
        assert_eq!((client.next().is_ok(), client.connection.is_logged_in()), (is_right, is_right));
    }
}

#[test]
fn a_reader_consumes_and_cannot_produce() {
    let rig = secured();
    assert_eq!(log_in(&rig, 0, "writer").produce(SOURCE, 0, plain("a")), Ok(0));
    let mut reader = log_in(&rig, 0, "reader");
    assert_eq!(reader.produce(SOURCE, 0, plain("b")), Err(TopicAuthorizationFailed));
    let refusal = reader.ask(4, &InitProducerIdRequest::default()).error_code;
    assert_eq!(outcome(refusal), Err(ClusterAuthorizationFailed));
    assert_eq!(reader.ask(12, &fetch(RESULTS, 0, 0)).responses[0].partitions[0].high_watermark, 1);
}

#[test]
fn a_limited_token_reaches_only_its_streams_topics_and_groups() {
    let rig = secured();
    let mut client = log_in(&rig, 0, "limited");
    assert_eq!(client.produce("refunds", 0, plain("a")), Ok(0));
    let all = client.ask(12, &MetadataRequest::default().with_topics(None)).topics;
    assert_eq!(
        Vec::from_iter(all.iter().map(|it| it.name.as_ref().unwrap().as_str())),
        ["refunds", "refunds.results"]
    );
    assert_eq!(client.produce(SOURCE, 0, plain("a")), Err(TopicAuthorizationFailed));
    let node = (client.ask(3, &find("refunds.audit")).node_id.0 / 10) as u16;
    let mut client = log_in(&rig, node, "limited");
    let codes = [
        client.ask(12, &metadata(&[SOURCE])).topics[0].error_code,
        client.ask(12, &metadata(&["other"])).topics[0].error_code,
        client.ask(12, &fetch(RESULTS, 0, 0)).responses[0].partitions[0].error_code,
        client.ask(6, &list(-1)).topics[0].partitions[0].error_code,
        client.ask(4, &epoch_end(0)).topics[0].partitions[0].error_code,
        client.ask(8, &commit("refunds.audit", "", -1, 5)).topics[0].partitions[0].error_code,
    ];
    assert_eq!(codes.map(outcome), [Err(TopicAuthorizationFailed); 6]);
    let codes = [
        client.ask(3, &find("refundsaudit")).error_code,
        client.ask(7, &offsets_of("audit")).error_code,
        client.ask(4, &HeartbeatRequest::default().with_group_id(text("audit"))).error_code,
    ];
    assert_eq!(codes.map(outcome), [Err(GroupAuthorizationFailed); 3]);
    rig.ledger.state.lock().groups = ["a", "b", "c", "d", "e", "f", "g", "h"]
        .map(|it| (it.into(), GroupRecord::default()))
        .into();
    assert_eq!(client.ask(5, &ListGroupsRequest::default()).groups, []);
    assert_ne!(log_in(&rig, node, "reader").ask(5, &ListGroupsRequest::default()).groups, []);
}

#[test]
fn a_reader_moves_no_offsets_from_outside_a_group_and_joins_only_listed_groups() {
    let rig = secured();
    for (token, group, allowed) in [
        ("reader", "audit", [true, true, false]),
        ("reader", "unlisted", [true, false, false]),
        ("reader", "refunds.audit", [true, false, false]),
        ("reader", "billing", [true, false, false]),
        ("writer", "audit", [true; 3]),
        ("writer", "billing", [true, false, false]),
        ("biller", "billing", [true; 3]),
        ("biller", &format!("{SOURCE}.changes"), [true; 3]),
        ("biller", &format!("{SOURCE}.changes.sink"), [false; 3]),
        ("biller", "refunds.audit", [false; 3]),
    ] {
        let node = log_in(&rig, 0, "writer").ask(3, &find(group)).node_id.0 / 10;
        let mut client = log_in(&rig, node as u16, token);
        let heartbeat = HeartbeatRequest::default().with_group_id(text(group));
        let codes = [
            client.ask(7, &offsets_of(group)).error_code,
            client.ask(4, &heartbeat).error_code,
            client.ask(8, &commit(group, "", -1, 5)).topics[0].partitions[0].error_code,
        ];
        let found = codes.map(|code| outcome(code) != Err(GroupAuthorizationFailed));
        assert_eq!(found, allowed, "{token} in {group}");
        let deletion = DeleteGroupsRequest::default().with_groups_names(vec![text(group)]);
        let deleted = outcome(client.ask(2, &deletion).results[0].error_code);
        assert_eq!(deleted != Err(GroupAuthorizationFailed), allowed[2], "{token} in {group}");
    }
}
