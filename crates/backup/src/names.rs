//! The names of a series' objects. They are a stored format.

use crate::BackupId;

pub(crate) const MANIFESTS: &str = "manifests";
pub(crate) const PIECES: &str = "pieces";

/// An object in a back-up's own directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Piece(u64),
    Confirmed,
    Deleting,
}

impl Part {
    /// Takes only what [`part`] writes.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let piece = text.parse().ok().map(Self::Piece);
        let mut all = [Self::Confirmed, Self::Deleting].into_iter().chain(piece);
        all.find(|it| it.name() == text)
    }

    fn name(self) -> String {
        match self {
            Self::Piece(index) => index.to_string(),
            Self::Confirmed => "confirmed".into(),
            Self::Deleting => "deleting".into(),
        }
    }
}

pub(crate) fn manifest(series: &str, id: BackupId) -> String {
    format!("{MANIFESTS}/{series}/{id}")
}

pub(crate) fn directory(series: &str, id: BackupId) -> String {
    format!("{PIECES}/{series}/{id}")
}

pub(crate) fn part(series: &str, id: BackupId, part: Part) -> String {
    format!("{}/{}", directory(series, id), part.name())
}
