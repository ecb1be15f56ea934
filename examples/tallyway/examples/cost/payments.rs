//! Tallyway's standard mix, with rows that let each event be applied.

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::{Case, spread, uuid};

pub fn case(random: &mut SmallRng) -> Case {
    let (id, payment) = (uuid(random), uuid(random));
    let (payer, payee) = (random.random_range(0..1_u64 << 53), random.random_range(0..1_u64 << 53));
    let (stream, parties) = match random.random_range(0..100) {
        0..60 => ("payments", format!(r#""wallet":{payer},"merchant":{payee}"#)),
        60..95 => ("transfers", format!(r#""from":{payer},"to":{payee}"#)),
        _ => ("refunds", format!(r#""payment":"{payment}","merchant":{payer},"wallet":{payee}"#)),
    };
    let amount = spread(random, 5..15);
    let (fx, credited) = match random.random_range(0..10) {
        0 => (r#","fx":{"currency":"EUR","amount":460}"#, "EUR"),
        _ => ("", "USD"),
    };
    let json = format!(
        r#"{{"id":"{id}","time":1798761600000,{parties},"amount":{amount},"currency":"USD"{fx}}}"#
    );
    let [funds, balance] = [(); 2].map(|()| spread(random, 16..24));
    let spent = spread(random, 0..16);
    let row = Box::new(move |table: &crate::TableSchema, key: &str| {
        Some(match table.name() {
            _ if key == id => return None,
            "wallets" | "merchants" if key == payer.to_string() => format!("0,USD,{funds}"),
            "wallets" | "merchants" => format!("0,{credited},{balance}"),
            "limits" => format!("0,1000000,20819,{spent}"),
            "entries" => format!("p,payment,applied,{payee},{payer},40000,40000,0"),
            _ => "USD,1000000000,0".to_owned(),
        })
    });
    Case { stream, json, row }
}
