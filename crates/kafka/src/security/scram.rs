//! The client's side of SCRAM (RFC 5802), as Kafka speaks it: no channel binding, no SASLprep.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::{digest, hmac, pbkdf2};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ledgerline_security::Secret;

/// What Kafka allows. Fewer would make the proof cheap to crack, and more would hold up a thread.
const ITERATIONS: RangeInclusive<u32> = 4096..=16_384;
const NO_CHANNEL_BINDING: &str = "n,,";

#[derive(Clone, Copy)]
pub enum Hash {
    Sha256,
    Sha512,
}

pub struct Scram {
    hash: Hash,
    nonce: String,
    introduction: String,
}

/// What only a broker that knows the password can send.
pub struct ExpectedSignature(Secret);

impl Scram {
    pub fn new(hash: Hash, username: &str) -> Result<Scram> {
        let mut nonce = [0; 24];
        aws_lc_rs::rand::fill(&mut nonce).map_err(|_| anyhow!("there are no random bytes"))?;
        Ok(Scram::with_nonce(hash, username, BASE64.encode(nonce)))
    }

    fn with_nonce(hash: Hash, username: &str, nonce: String) -> Scram {
        let name = username.replace('=', "=3D").replace(',', "=2C");
        Scram { hash, introduction: format!("n={name},r={nonce}"), nonce }
    }

    pub fn greeting(&self) -> String {
        format!("{NO_CHANNEL_BINDING}{}", self.introduction)
    }

    /// The message that proves the password, and the broker's answer to it.
    pub fn answer(
        &self,
        challenge: &[u8],
        password: &Secret,
    ) -> Result<(String, ExpectedSignature)> {
        let challenge = str::from_utf8(challenge).context("the broker's challenge is not text")?;
        let (nonce, salt, iterations) =
            parse(challenge).context("the broker's challenge is malformed or too weak")?;
        ensure!(nonce.starts_with(&self.nonce), "the broker's challenge is for another client");

        let (stretch, mac) = match self.hash {
            Hash::Sha256 => (pbkdf2::PBKDF2_HMAC_SHA256, hmac::HMAC_SHA256),
            Hash::Sha512 => (pbkdf2::PBKDF2_HMAC_SHA512, hmac::HMAC_SHA512),
        };
        let sign = |key: &[u8], text: &str| hmac::sign(&hmac::Key::new(mac, key), text.as_bytes());
        let mut salted = vec![0; mac.digest_algorithm().output_len()];
        pbkdf2::derive(stretch, iterations, &salt, password.expose().as_bytes(), &mut salted);

        let reply = format!("c={},r={nonce}", BASE64.encode(NO_CHANNEL_BINDING));
        let transcript = format!("{},{challenge},{reply}", self.introduction);
        let client_key = sign(&salted, "Client Key");
        let stored_key = digest::digest(mac.digest_algorithm(), client_key.as_ref());
        let mask = sign(stored_key.as_ref(), &transcript);
        let proof = client_key.as_ref().iter().zip(mask.as_ref()).map(|(key, mask)| key ^ mask);
        let proof = BASE64.encode(proof.collect::<Vec<u8>>());
        let signature = BASE64.encode(sign(sign(&salted, "Server Key").as_ref(), &transcript));
        Ok((format!("{reply},p={proof}"), ExpectedSignature(format!("v={signature}")[..].into())))
    }
}

impl ExpectedSignature {
    pub fn check(&self, message: &[u8]) -> Result<()> {
        let signature = message.split(|&byte| byte == b',').next().unwrap_or_default();
        ensure!(self.0.matches(signature), "the broker does not know the password");
        Ok(())
    }
}

fn parse(challenge: &str) -> Option<(&str, Vec<u8>, NonZeroU32)> {
    let mut attributes = challenge.split(',');
    let mut next = |name| attributes.next()?.strip_prefix(name);
    let (nonce, salt) = (next("r=")?, BASE64.decode(next("s=")?).ok()?);
    let iterations = next("i=")?.parse().ok().filter(|count| ITERATIONS.contains(count))?;
    Some((nonce, salt, NonZeroU32::new(iterations)?))
}

/// A real broker cannot be made to lie, so these play one.
#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn answer(challenge: &[u8]) -> Result<(String, ExpectedSignature)> {
        Scram::with_nonce(Hash::Sha256, "user", "ours".into()).answer(challenge, &"word".into())
    }

    #[test]
    fn a_broker_that_cheats_is_refused() {
        for challenge in ["r=other,s=c2FsdA==,i=4096", "r=ours1,s=c2FsdA==,i=1"] {
            assert!(answer(challenge.as_bytes()).is_err(), "{challenge}");
        }
        let (_, expected) = answer(b"r=ours1,s=c2FsdA==,i=4096").unwrap();
        assert!(expected.check(b"v=Z3Vlc3M=").is_err() && expected.check(b"").is_err());
    }

    proptest! {
        #[test]
        fn no_challenge_panics(challenge in "(r=ours.{0,4},)?(s=[a-z=]{0,8},)?(i=[0-9]{0,11})?.{0,8}") {
            let _ = answer(challenge.as_bytes());
        }
    }
}
