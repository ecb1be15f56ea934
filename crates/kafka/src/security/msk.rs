//! Amazon MSK's token: a URL for the action `kafka-cluster:Connect`, presigned with AWS Signature 4.

use std::time::SystemTime;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use chrono::{DateTime, Utc};
use object_store::aws::AwsCredential;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

pub fn escape(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, RESERVED)
}

pub fn token(region: &str, credential: &AwsCredential) -> String {
    let now = DateTime::<Utc>::from(SystemTime::now()).format("%Y%m%dT%H%M%SZ").to_string();
    BASE64_URL_SAFE_NO_PAD.encode(presign(region, credential, &now) + "&User-Agent=ledgerline")
}

fn presign(region: &str, credential: &AwsCredential, time: &str) -> String {
    let host = format!("kafka.{region}.amazonaws.com");
    let scope = format!("{}/{region}/kafka-cluster/aws4_request", &time[..8]);
    let session =
        credential.token.as_ref().map(|it| format!("&X-Amz-Security-Token={}", escape(it)));
    // The parameters are signed in the order of their names.
    let query = format!(
        "Action=kafka-cluster%3AConnect&X-Amz-Algorithm={ALGORITHM}&X-Amz-Credential={}\
         &X-Amz-Date={time}&X-Amz-Expires=900{}&X-Amz-SignedHeaders=host",
        escape(&format!("{}/{scope}", credential.key_id)),
        session.unwrap_or_default(),
    );
    let hash = |text: &str| hex(digest(&SHA256, text.as_bytes()).as_ref());
    let request = format!("GET\n/\n{query}\nhost:{host}\n\nhost\n{}", hash(""));
    let signed = format!("{ALGORITHM}\n{time}\n{scope}\n{}", hash(&request));
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let secret = format!("AWS4{}", credential.secret_key).into_bytes();
    let signature = scope.split('/').chain([&*signed]).fold(secret, sign);
    format!("https://{host}/?{query}&X-Amz-Signature={}", hex(&signature))
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The signature is from aws-msk-iam-sasl-signer-python, for the same made-up key.
    #[test]
    fn a_token_is_signed_as_amazons_own_signer_does_it() {
        let (key_id, secret_key) = ("AKIDEXAMPLE".into(), "secret/key+".into());
        let credential = AwsCredential { key_id, secret_key, token: Some("a/b+c=".into()) };
        let url = presign("eu-west-1", &credential, "20270108T151915Z");
        let expected = "af41c5869d0ee4e40a22eca44baf7e834475b6a90610edac1f868fbe7eae1ab0";
        assert_eq!(url.split_once("X-Amz-Signature=").unwrap().1, expected);
    }
}
