//! A made-up release after this one. Its format gives other bytes to every message of the mesh and of the
//! order log, every batch, and the parts and manifests of checkpoints.
//!
//! Only programs that link this crate hold these encodings. So if one of them uses its format too early, the
//! real binary cannot read what it gets, just as with a real successor.

use ledgerline_release::rehearsal::{Medium, Successor, pose_as};

/// Makes this process that release. Call it before anything else.
pub fn become_next_release() {
    pose_as(Successor { encode: recode, decode: recode });
}

/// Each change is its own inverse.
fn recode(medium: Medium, bytes: &mut [u8]) {
    match medium {
        Medium::Mesh | Medium::OrderLog => bytes.iter_mut().for_each(|byte| *byte = !*byte),
        Medium::Batch => bytes.reverse(),
        Medium::Document => swap_case_in_strings(bytes),
    }
}

/// That renames every member.
fn swap_case_in_strings(json: &mut [u8]) {
    let (mut is_in_string, mut is_escaped) = (false, false);
    for byte in json {
        match *byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            letter if is_in_string && letter.is_ascii_alphabetic() => *byte ^= b'a' ^ b'A',
            _ => {}
        }
    }
}
