//! Messages as bytes.

use bytes::Bytes;

use super::{Bundle, Hop, Message, Name, Payload, Progress, Read, Reply, Step};
use crate::codec::{Malformed, Put, Reader};
use crate::mark::Published;
use crate::posted::Seal;
use crate::{
    Build, Candidacy, Claim, Epoch, Inquiry, LaneId, Post, PostReply, Proposal, Standing, spilled,
};

/// A message's first byte.
mod kind {
    pub const PAYLOAD: u8 = 0;
    pub const DIGESTS: u8 = 1;
    pub const WANT: u8 = 2;
    pub const PROGRESS: u8 = 3;
    pub const BEGUN: u8 = 4;
    pub const APPENDING: u8 = 5;
    pub const PUBLISHED: u8 = 6;
    pub const READ: u8 = 7;
    pub const WANT_CHECKPOINT: u8 = 8;
    pub const REPLIES: u8 = 9;
    pub const DIVERGED: u8 = 10;
    pub const BUNDLE: u8 = 11;
    pub const OFFER: u8 = 12;
    pub const END_CONFIGURATION: u8 = 13;
    pub const COVER: u8 = 15;
    pub const PROPOSE: u8 = 16;
    pub const BULLETIN: u8 = 24;
    pub const POST: u8 = 32;
    pub const INQUIRIES: u8 = 33;
    pub const POST_REPLIES: u8 = 34;
    pub const SEAL: u8 = 35;
}

impl Message {
    /// Appends the message's head to `out`, and returns the bytes that follow it, so that a large
    /// body is not copied. The transport adds the length and a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) -> Bytes {
        match self {
            Message::Payload(payload) => {
                out.push(kind::PAYLOAD);
                payload.name.write(out);
                out.put_fixed(payload.digest);
                spilled::check(&payload.body);
                return payload.body.clone();
            }
            Message::Digests(digests) => {
                put_list(out, kind::DIGESTS, digests, |out, (name, digest)| {
                    name.write(out);
                    out.put_fixed(*digest);
                })
            }
            Message::Offer(name, digest, bytes) => {
                out.push(kind::OFFER);
                name.write(out);
                out.put_fixed(*digest);
                out.put_number((*bytes).into());
            }
            Message::Want(names) => put_list(out, kind::WANT, names, |out, name| name.write(out)),
            Message::Progress(progress) => {
                let Progress {
                    done,
                    begun,
                    complete,
                    unsaved_bytes,
                    unsaved_limit_bytes,
                    candidacy,
                } = *progress;
                let numbers = [done.0, begun.0, complete.0, unsaved_bytes, unsaved_limit_bytes];
                put_numbers(out, kind::PROGRESS, numbers);
                candidacy.write(out);
            }
            Message::Begun(epoch) => put_numbers(out, kind::BEGUN, [epoch.0]),
            Message::Appending(lane, epoch) => {
                put_numbers(out, kind::APPENDING, [lane.0.into(), epoch.0])
            }
            Message::Published(all) => put_list(out, kind::PUBLISHED, all, |out, it| it.write(out)),
            Message::Read(read) => {
                out.push(kind::READ);
                read.write(out);
            }
            Message::Post(post) => {
                out.push(kind::POST);
                post.write(out);
            }
            Message::Inquiries(all) => put_list(out, kind::INQUIRIES, all, |out, it| it.write(out)),
            Message::PostReplies(replies) => {
                put_list(out, kind::POST_REPLIES, replies, |out, reply| reply.write(out))
            }
            Message::Seal(seal) => {
                out.push(kind::SEAL);
                seal.write(out);
            }
            Message::Propose(proposal) => {
                out.push(kind::PROPOSE);
                proposal.write(out);
            }
            Message::WantCheckpoint(epoch) => put_numbers(out, kind::WANT_CHECKPOINT, [epoch.0]),
            Message::EndConfiguration => out.push(kind::END_CONFIGURATION),
            Message::Cover => out.push(kind::COVER),
            Message::Replies(replies) => put_list(out, kind::REPLIES, replies, |out, reply| {
                out.put_fixed(reply.number);
                out.put_bytes(&reply.body);
                spilled::check(&reply.body);
            }),
            Message::Bundle(Bundle { epoch, hop, payloads }) => {
                put_numbers(out, kind::BUNDLE, [epoch.0, *hop as u64]);
                out.put_list(payloads, |out, payload| {
                    payload.name.write(out);
                    out.put_fixed(payload.digest);
                    out.put_bytes(&payload.body);
                    spilled::check(&payload.body);
                });
            }
            Message::Bulletin(bulletin) => {
                out.push(kind::BULLETIN);
                out.put_bytes(bulletin);
            }
            Message::Diverged(reason) => {
                out.push(kind::DIVERGED);
                out.put_bytes(reason.as_bytes());
            }
        }
        Bytes::new()
    }

    /// Reads a head and the bytes that follow it.
    pub fn decode(bytes: &Bytes) -> Result<Message, Malformed> {
        let reader = &mut Reader(bytes);
        let message = match reader.byte()? {
            kind::PAYLOAD => {
                let (name, digest) = (Name::read(reader)?, reader.fixed()?);
                let payload = Payload { name, digest, body: bytes.slice_ref(reader.0) };
                return Ok(Message::Payload(payload));
            }
            kind::DIGESTS => {
                Message::Digests(reader.list(|item| Ok((Name::read(item)?, item.fixed()?)))?)
            }
            kind::WANT => Message::Want(reader.list(Name::read)?),
            kind::PROGRESS => Message::Progress(Progress {
                done: Epoch(reader.number()?),
                begun: Epoch(reader.number()?),
                complete: Epoch(reader.number()?),
                unsaved_bytes: reader.number()?,
                unsaved_limit_bytes: reader.number()?,
                candidacy: Candidacy::read(reader)?,
            }),
            kind::BEGUN => Message::Begun(Epoch(reader.number()?)),
            kind::APPENDING => {
                Message::Appending(LaneId(reader.number()?), Epoch(reader.number()?))
            }
            kind::PUBLISHED => Message::Published(reader.list(Published::read)?),
            kind::READ => Message::Read(Read::decode(reader)?),
            kind::POST => Message::Post(Post::read(reader)?),
            kind::INQUIRIES => Message::Inquiries(reader.list(Inquiry::read)?),
            kind::POST_REPLIES => {
                Message::PostReplies(reader.list(|item| PostReply::read(item, bytes))?)
            }
            kind::SEAL => Message::Seal(Seal::read(reader)?),
            kind::PROPOSE => Message::Propose(Proposal::read(reader)?),
            kind::WANT_CHECKPOINT => Message::WantCheckpoint(Epoch(reader.number()?)),
            kind::REPLIES => Message::Replies(reader.list(|item| {
                Ok(Reply { number: item.fixed()?, body: bytes.slice_ref(item.bytes()?) })
            })?),
            kind::DIVERGED => {
                Message::Diverged(String::from_utf8_lossy(reader.bytes()?).into_owned())
            }
            kind::BUNDLE => Message::Bundle(Bundle {
                epoch: Epoch(reader.number()?),
                hop: reader.one_of([Hop::Spread, Hop::Collect, Hop::Deliver])?,
                payloads: reader.list(|item| {
                    let (name, digest) = (Name::read(item)?, item.fixed()?);
                    Ok(Payload { name, digest, body: bytes.slice_ref(item.bytes()?) })
                })?,
            }),
            kind::OFFER => Message::Offer(Name::read(reader)?, reader.fixed()?, reader.number()?),
            kind::END_CONFIGURATION => Message::EndConfiguration,
            kind::BULLETIN => Message::Bulletin(bytes.slice_ref(reader.bytes()?)),
            kind::COVER => Message::Cover,
            _ => return Err(Malformed("unknown kind of message")),
        };
        if reader.is_empty() { Ok(message) } else { Err(Malformed("bytes follow its end")) }
    }
}

fn put_list<T>(out: &mut Vec<u8>, kind: u8, items: &[T], put: impl FnMut(&mut Vec<u8>, &T)) {
    out.push(kind);
    out.put_list(items, put);
}

fn put_numbers<const N: usize>(out: &mut Vec<u8>, kind: u8, numbers: [u64; N]) {
    out.push(kind);
    numbers.into_iter().for_each(|number| out.put_number(number));
}

impl Candidacy {
    fn write(&self, out: &mut Vec<u8>) {
        let Candidacy { claim, standing, wants_name, is_contested, agreed } = *self;
        out.put_fixed(claim.build.0);
        out.put_number(claim.term);
        out.extend([standing as u8, wants_name.into(), is_contested.into()]);
        out.put_number(agreed.0.0);
        out.put_number(agreed.1.0);
    }

    fn read(reader: &mut Reader) -> Result<Candidacy, Malformed> {
        use Standing::*;
        Ok(Candidacy {
            claim: Claim { build: Build(reader.fixed()?), term: reader.number()? },
            standing: reader.one_of([Shadowing, Trying, Cleared, Named])?,
            wants_name: reader.flag()?,
            is_contested: reader.flag()?,
            agreed: (Epoch(reader.number()?), Epoch(reader.number()?)),
        })
    }
}

impl Step {
    const ALL: [Step; 8] = {
        use Step::*;
        [Declare, Plan, Events, Lend, Redirect, Forward, Return, Outcomes]
    };
}

impl Name {
    fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.epoch.0);
        out.put_number(self.slice.into());
        out.push(self.step as u8);
        out.put_number(self.from.into());
        out.put_number(self.to.into());
    }

    fn read(reader: &mut Reader) -> Result<Name, Malformed> {
        Ok(Name {
            epoch: Epoch(reader.number()?),
            slice: reader.number()?,
            step: reader.one_of(Step::ALL)?,
            from: reader.number()?,
            to: reader.number()?,
        })
    }
}
