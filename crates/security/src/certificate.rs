//! The fields of an X.509 certificate that rustls checks, but does not tell.

use std::net::IpAddr;

use anyhow::{Context, Result};
use rustls::pki_types::ServerName;
use yasna::tags::TAG_UTCTIME;
use yasna::{ASN1Result, BERReader, BERReaderSeq, Tag, TagClass};

const SUBJECT_ALT_NAME: [u64; 4] = [2, 5, 29, 17];
const VERSION: Tag = context(0);
const EXTENSIONS: Tag = context(3);
const DNS_NAME: Tag = context(2);
const IP_ADDRESS: Tag = context(7);

const fn context(tag_number: u64) -> Tag {
    Tag { tag_class: TagClass::ContextSpecific, tag_number }
}

pub(crate) struct Facts {
    /// In seconds since 1970.
    pub not_before: i64,
    pub not_after: i64,
    /// The hosts that it names, but for wildcards.
    pub hosts: Vec<ServerName<'static>>,
}

impl Facts {
    pub fn of(der: &[u8]) -> Result<Facts> {
        let signed_part = |it: BERReader| {
            it.read_sequence(|parts| {
                let facts = parts.next().read_sequence(read_fields)?;
                skip(parts, 2).map(|()| facts)
            })
        };
        yasna::parse_ber(der, signed_part).context("a certificate cannot be parsed")
    }
}

fn read_fields(fields: &mut BERReaderSeq) -> ASN1Result<Facts> {
    fields.read_optional(|it| it.read_tagged(VERSION, |it| it.read_der()))?;
    // The serial number, the algorithm and the issuer.
    skip(fields, 3)?;
    let validity = |it: &mut BERReaderSeq| Ok((read_time(it.next())?, read_time(it.next())?));
    let (not_before, not_after) = fields.next().read_sequence(validity)?;
    let mut hosts = Vec::new();
    while let Some(field) = fields.read_optional(|it| it.read_tagged_der())? {
        if field.tag() == EXTENSIONS {
            yasna::parse_ber(field.value(), |all| {
                all.read_sequence_of(|one| one.read_sequence(|it| read_extension(it, &mut hosts)))
            })?;
        }
    }
    Ok(Facts { not_before, not_after, hosts })
}

fn read_extension(parts: &mut BERReaderSeq, hosts: &mut Vec<ServerName>) -> ASN1Result<()> {
    let id = parts.next().read_oid()?;
    let _is_critical = parts.read_optional(|it| it.read_bool())?;
    let value = parts.next().read_bytes()?;
    if id.components()[..] != SUBJECT_ALT_NAME {
        return Ok(());
    }
    yasna::parse_ber(&value, |names| {
        names.read_sequence_of(|name| {
            let name = name.read_tagged_der()?;
            hosts.extend(host(name.tag(), name.value()));
            Ok(())
        })
    })
}

fn host(tag: Tag, bytes: &[u8]) -> Option<ServerName<'static>> {
    match (tag, bytes.len()) {
        (DNS_NAME, _) => Some(ServerName::try_from(bytes).ok()?.to_owned()),
        (IP_ADDRESS, 4) => Some(IpAddr::from(<[u8; 4]>::try_from(bytes).ok()?).into()),
        (IP_ADDRESS, _) => Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).into()),
        _ => None,
    }
}

fn read_time(time: BERReader) -> ASN1Result<i64> {
    Ok(match time.lookahead_tag()? {
        TAG_UTCTIME => time.read_utctime()?.datetime().unix_timestamp(),
        _ => time.read_generalized_time()?.datetime().unix_timestamp(),
    })
}

fn skip(fields: &mut BERReaderSeq, count: usize) -> ASN1Result<()> {
    (0..count).try_for_each(|_| fields.next().read_der().map(drop))
}
