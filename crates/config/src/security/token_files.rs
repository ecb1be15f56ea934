//! A file of tokens, which may be emptied to revoke them, and is not believed if it seems cut short.
//!
//! Only a line break shows that a token is whole, and many tools write none. So a last line without
//! one counts only if it is no weaker than the tokens that it follows. Across a restart, only their
//! [lengths](super::token_lengths) are known.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use ledgerline_security::{Renewed, Secret, SecretSource};

use super::Role;
use super::token_lengths::TokenLengths;

const LEAST_TOKEN_BYTES: usize = 16;

pub(super) struct TokenFile {
    /// The last tokens that it had, by which the next are judged.
    last: Vec<Secret>,
    is_empty: bool,
    /// The length of its last token, if no line break ends that.
    unended_bytes: Option<usize>,
    /// Shared by all of the file's renewals.
    remembered: Arc<OnceLock<TokenLengths>>,
}

impl TokenFile {
    pub fn renewed(role: Role, source: &SecretSource) -> Result<Renewed<TokenFile>> {
        let (purpose, source) = (format!("tokens from {source}"), source.clone());
        Renewed::successive(&purpose, Vec::from_iter(source.file()), move |before| {
            let text = source.read_whole();
            let text = text.with_context(|| format!("cannot get the `{}` token", role.name()))?;
            let file = TokenFile::parse(text.expose(), &source, before)?;
            file.check_and_remember(&source).map(|()| file)
        })
    }

    /// Judges it by the lengths that `folder` has, and keeps those current from now on.
    pub fn remember_in(&self, folder: &Path, source: &SecretSource) -> Result<()> {
        let Some(path) = source.file() else { return Ok(()) };
        self.remembered.get_or_init(|| TokenLengths::new(folder, path));
        self.check_and_remember(source)
    }

    fn check_and_remember(&self, source: &SecretSource) -> Result<()> {
        let Some(remembered) = self.remembered.get() else { return Ok(()) };
        let before = remembered.get();
        let new_bytes = self.unended_bytes.filter(|bytes| !before.contains(bytes));
        check_whole(source, new_bytes, before.iter().copied())?;
        let now = BTreeSet::from_iter(lengths(&self.last));
        if !self.is_empty && now != before {
            remembered.set(now);
        }
        Ok(())
    }

    /// Those in force.
    pub fn tokens(&self) -> &[Secret] {
        if self.is_empty { &[] } else { &self.last }
    }

    fn parse(text: &str, source: &SecretSource, before: Option<&TokenFile>) -> Result<TokenFile> {
        let remembered = before.map(|file| file.remembered.clone()).unwrap_or_default();
        let before = before.map_or(&[][..], |file| &file.last);
        let tokens = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
        let Some(&last) = tokens.last() else {
            ensure!(source.file().is_some(), "{source} is empty");
            tracing::warn!("{source} is empty, so it lets nobody in");
            let last = before.to_vec();
            return Ok(TokenFile { last, is_empty: true, unended_bytes: None, remembered });
        };
        let is_sound = |token: &&str| {
            token.len() >= LEAST_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic())
        };
        ensure!(
            tokens.iter().all(is_sound),
            "each line of {source} must be a token of at least {LEAST_TOKEN_BYTES} ASCII characters \
             without spaces; `openssl rand -hex 24` makes one"
        );
        let is_new = |token: &str| before.iter().all(|known| known.expose() != token);
        let is_part = |token: &str| before.iter().any(|known| known.goes_on_after(token));
        ensure!(
            !tokens.iter().any(|token| is_new(token) && is_part(token)),
            "{source} is cut short, as it has only the beginning of an earlier token"
        );
        let unended_bytes = text.ends_with(last).then_some(last.len());
        check_whole(source, unended_bytes.filter(|_| is_new(last)), lengths(before))?;
        let last = tokens.into_iter().map(Secret::from).collect();
        Ok(TokenFile { last, is_empty: false, unended_bytes, remembered })
    }
}

fn lengths(tokens: &[Secret]) -> impl Iterator<Item = usize> {
    tokens.iter().map(|token| token.expose().len())
}

/// Takes the length of a new token that no line break ends, if there is one.
fn check_whole(
    source: &SecretSource,
    new_bytes: Option<usize>,
    mut earlier_bytes: impl Iterator<Item = usize>,
) -> Result<()> {
    ensure!(
        new_bytes.is_none_or(|new| earlier_bytes.all(|earlier| earlier <= new)),
        "{source} seems cut short, as its last token is shorter than an earlier one; if it is \
         whole, end it with a line break"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: &str = "the-old-token-0123456789abcdef";
    const NEW: &str = "the-new-token-fedcba9876543210";

    /// The tokens in force once a file has had each of these texts in turn.
    fn after(texts: &[&str]) -> Vec<String> {
        let source = SecretSource::File("tokens".into());
        let take = |file: Option<_>, text: &&str| {
            TokenFile::parse(text, &source, file.as_ref()).ok().or(file)
        };
        let file = texts.iter().fold(None, take).unwrap();
        file.tokens().iter().map(|token| token.expose().to_owned()).collect()
    }

    #[test]
    fn no_cut_of_a_renewal_puts_part_of_a_token_in_force() {
        for next in [format!("{OLD}\n"), format!("{NEW}\n"), format!("{OLD}\r\n{NEW}\r\n")] {
            for cut in (0..=next.len()).map(|length| &next[..length]) {
                for tokens in [after(&[OLD, cut]), after(&[OLD, "", cut])] {
                    assert!(tokens.iter().all(|token| token == OLD || token == NEW), "{cut}");
                }
            }
        }
        assert_eq!(after(&[OLD, &format!("{}\n", &OLD[..20])]), [OLD]);
    }

    #[test]
    fn an_emptied_file_revokes_its_tokens_until_it_has_some_again() {
        assert!(after(&[OLD, ""]).is_empty() && after(&[OLD, " \n"]).is_empty());
        assert_eq!(after(&[OLD, "", NEW]), [NEW]);
    }

    #[test]
    fn a_shorter_token_counts_once_a_line_break_has_shown_it_whole() {
        let short = &NEW[..20];
        assert_eq!(after(&[OLD, &format!("{OLD}\n{short}\n"), short]), [short]);
    }
}
