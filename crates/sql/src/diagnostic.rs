//! Why a file was refused.

/// A mistake in a file. It prints as `LINE: CODE: what to change`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{line}: {}: {message}", code.name())]
pub struct Diagnostic {
    /// A line of the innermost offending statement, from 1.
    pub line: usize,
    /// The kind of mistake.
    pub code: DiagnosticCode,
    /// What to change.
    pub message: String,
}

/// The kinds of mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiagnosticCode {
    /// PostgreSQL cannot parse or load it.
    Syntax,
    /// It is outside the subset.
    Unsupported,
    /// A name has not been defined.
    UnknownName,
    /// A name has two meanings.
    AmbiguousName,
    /// A value does not convert to the type that is needed.
    WrongType,
    /// A table has no primary key, or a statement names no key.
    NoKey,
    /// A scan's `ORDER BY` is missing or different.
    NoOrder,
    /// It cannot take over from the version that runs.
    Incompatible,
}

impl DiagnosticCode {
    /// The code as it is printed.
    pub fn name(self) -> &'static str {
        match self {
            Self::Syntax => "syntax",
            Self::Unsupported => "unsupported",
            Self::UnknownName => "unknown_name",
            Self::AmbiguousName => "ambiguous_name",
            Self::WrongType => "wrong_type",
            Self::NoKey => "no_key",
            Self::NoOrder => "no_order",
            Self::Incompatible => "incompatible",
        }
    }
}

impl Diagnostic {
    /// Gives it this line, unless a statement further in has given it one.
    pub(crate) fn at(mut self, line: usize) -> Diagnostic {
        if self.line == 0 {
            self.line = line;
        }
        self
    }
}

pub(crate) type Compiled<T> = Result<T, Diagnostic>;

/// A diagnostic that has no line yet.
macro_rules! mistake {
    ($code:ident, $($message:tt)*) => {
        $crate::Diagnostic {
            line: 0,
            code: $crate::DiagnosticCode::$code,
            message: format!($($message)*),
        }
    };
}

/// Returns a diagnostic from the function.
macro_rules! refuse {
    ($($mistake:tt)*) => { return Err($crate::diagnostic::mistake!($($mistake)*)) };
}

pub(crate) use {mistake, refuse};
